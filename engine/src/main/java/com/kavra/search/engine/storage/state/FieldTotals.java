package com.kavra.search.engine.storage.state;

import com.kavra.search.engine.FieldStatistics;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;

/** The {@link FieldStatistics} of every field over some live documents. Not thread-safe. */
final class FieldTotals {
  /** The document count of field f is at 2f, and its token count at 2f + 1. */
  private long[] totals;

  FieldTotals() {
    this(new long[0]);
  }

  private FieldTotals(long[] totals) {
    this.totals = totals;
  }

  FieldStatistics get(int fieldOrdinal) {
    int index = fieldOrdinal * 2;
    return index < totals.length
        ? new FieldStatistics(totals[index], totals[index + 1])
        : new FieldStatistics(0, 0);
  }

  /** Adds ({@code sign} 1) or subtracts (-1) one document's tokens. */
  void addDocument(int fieldOrdinal, int tokenCount, int sign) {
    ensureLength(fieldOrdinal * 2 + 2);
    totals[fieldOrdinal * 2] += sign;
    totals[fieldOrdinal * 2 + 1] += (long) sign * tokenCount;
  }

  /** Adds ({@code sign} 1) or subtracts (-1) all of {@code other}. */
  void addAll(FieldTotals other, int sign) {
    ensureLength(other.totals.length);
    for (int i = 0; i < other.totals.length; i++) {
      totals[i] += sign * other.totals[i];
    }
  }

  long getMemoryBytes() {
    return (long) totals.length * Long.BYTES;
  }

  FieldTotals copy() {
    return new FieldTotals(totals.clone());
  }

  void writeTo(DataOutput output) throws IOException {
    output.writeVInt(totals.length);
    for (long total : totals) {
      output.writeVLong(total);
    }
  }

  static FieldTotals readFrom(DataInput input) throws IOException {
    long[] totals = new long[input.readVInt()];
    for (int i = 0; i < totals.length; i++) {
      totals[i] = input.readVLong();
    }
    return new FieldTotals(totals);
  }

  private void ensureLength(int length) {
    if (length > totals.length) {
      totals = Arrays.copyOf(totals, length);
    }
  }
}
