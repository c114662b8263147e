package com.kavra.search.engine.storage.state;

import com.kavra.search.engine.FieldStatistics;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.ArrayUtil;

/**
 * The {@link FieldStatistics} of every field over some live documents. Only the fields that those
 * documents have take memory, so deleting them frees it. Not thread-safe.
 */
final class FieldTotals {
  /** An entry has a field's ordinal, its document count and its token count. */
  private static final int ENTRY_LENGTH = 3;

  /** Sorted by field ordinal. Those from {@link #usedLength} on are unused. */
  private long[] entries;

  private int usedLength;

  FieldTotals() {
    this(new long[0]);
  }

  private FieldTotals(long[] entries) {
    this.entries = entries;
    usedLength = entries.length;
  }

  FieldStatistics get(int fieldOrdinal) {
    int offset = findOffset(fieldOrdinal);
    return hasEntry(offset, fieldOrdinal)
        ? new FieldStatistics(entries[offset + 1], entries[offset + 2])
        : new FieldStatistics(0, 0);
  }

  /** Adds ({@code sign} 1) or subtracts (-1) one document's tokens. */
  void addDocument(int fieldOrdinal, int tokenCount, int sign) {
    addCounts(fieldOrdinal, sign, (long) sign * tokenCount);
  }

  /** Adds ({@code sign} 1) or subtracts (-1) all of {@code other}. */
  void addAll(FieldTotals other, int sign) {
    for (int offset = 0; offset < other.usedLength; offset += ENTRY_LENGTH) {
      addCounts(
          (int) other.entries[offset],
          sign * other.entries[offset + 1],
          sign * other.entries[offset + 2]);
    }
  }

  long getMemoryBytes() {
    return (long) entries.length * Long.BYTES;
  }

  FieldTotals copy() {
    return new FieldTotals(Arrays.copyOf(entries, usedLength));
  }

  /** Writes two counts for every ordinal up to the highest that has an entry. */
  void writeTo(DataOutput output) throws IOException {
    int fieldCount = usedLength == 0 ? 0 : (int) entries[usedLength - ENTRY_LENGTH] + 1;
    output.writeVInt(2 * fieldCount);
    int offset = 0;
    for (int fieldOrdinal = 0; fieldOrdinal < fieldCount; fieldOrdinal++) {
      boolean hasEntry = hasEntry(offset, fieldOrdinal);
      output.writeVLong(hasEntry ? entries[offset + 1] : 0);
      output.writeVLong(hasEntry ? entries[offset + 2] : 0);
      offset += hasEntry ? ENTRY_LENGTH : 0;
    }
  }

  static FieldTotals readFrom(DataInput input) throws IOException {
    FieldTotals totals = new FieldTotals();
    int fieldCount = input.readVInt() / 2;
    for (int fieldOrdinal = 0; fieldOrdinal < fieldCount; fieldOrdinal++) {
      totals.addCounts(fieldOrdinal, input.readVLong(), input.readVLong());
    }
    return totals;
  }

  private void addCounts(int fieldOrdinal, long documentCount, long tokenCount) {
    if (documentCount == 0 && tokenCount == 0) {
      return;
    }
    int offset = findOffset(fieldOrdinal);
    if (!hasEntry(offset, fieldOrdinal)) {
      insertEntry(offset, fieldOrdinal);
    }
    entries[offset + 1] += documentCount;
    entries[offset + 2] += tokenCount;
    if (entries[offset + 1] == 0 && entries[offset + 2] == 0) {
      removeEntry(offset);
    }
  }

  /** Returns the offset of the first entry whose ordinal is at least {@code fieldOrdinal}. */
  private int findOffset(int fieldOrdinal) {
    int low = 0;
    int high = usedLength / ENTRY_LENGTH;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (entries[middle * ENTRY_LENGTH] < fieldOrdinal) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low * ENTRY_LENGTH;
  }

  private boolean hasEntry(int offset, int fieldOrdinal) {
    return offset < usedLength && entries[offset] == fieldOrdinal;
  }

  private void insertEntry(int offset, int fieldOrdinal) {
    entries = ArrayUtil.grow(entries, usedLength + ENTRY_LENGTH);
    System.arraycopy(entries, offset, entries, offset + ENTRY_LENGTH, usedLength - offset);
    usedLength += ENTRY_LENGTH;
    entries[offset] = fieldOrdinal;
    entries[offset + 1] = 0;
    entries[offset + 2] = 0;
  }

  private void removeEntry(int offset) {
    usedLength -= ENTRY_LENGTH;
    System.arraycopy(entries, offset + ENTRY_LENGTH, entries, offset, usedLength - offset);
    if (usedLength <= entries.length / 4 * 3) {
      entries = Arrays.copyOf(entries, usedLength);
    }
  }
}
