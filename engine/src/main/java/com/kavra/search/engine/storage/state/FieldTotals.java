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
  /** An entry has a field's ordinal above its signed document count, and then its token count. */
  private static final int ENTRY_LENGTH = 2;

  private static final int COUNT_BITS = 40;

  /** Sorted by field ordinal. Those from {@link #usedLength} on are unused. */
  private long[] entries;

  private int usedLength;

  /** Whether a {@link #copy} has {@link #entries} too, so that a change must replace them. */
  private boolean isShared;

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
        ? new FieldStatistics(getDocumentCount(offset), entries[offset + 1])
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
          other.getOrdinal(offset),
          sign * other.getDocumentCount(offset),
          sign * other.entries[offset + 1]);
    }
  }

  long getMemoryBytes() {
    return (long) entries.length * Long.BYTES;
  }

  FieldTotals copy() {
    if (usedLength < entries.length) {
      entries = Arrays.copyOf(entries, usedLength);
    }
    FieldTotals copy = new FieldTotals(entries);
    copy.isShared = true;
    isShared = true;
    return copy;
  }

  /** Writes two counts for every ordinal up to the highest that has an entry. */
  void writeTo(DataOutput output) throws IOException {
    int fieldCount = usedLength == 0 ? 0 : getOrdinal(usedLength - ENTRY_LENGTH) + 1;
    output.writeVInt(2 * fieldCount);
    int offset = 0;
    for (int fieldOrdinal = 0; fieldOrdinal < fieldCount; fieldOrdinal++) {
      boolean hasEntry = hasEntry(offset, fieldOrdinal);
      output.writeVLong(hasEntry ? getDocumentCount(offset) : 0);
      output.writeVLong(hasEntry ? entries[offset + 1] : 0);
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
    if (isShared) {
      entries = entries.clone();
      isShared = false;
    }
    int offset = findOffset(fieldOrdinal);
    if (!hasEntry(offset, fieldOrdinal)) {
      insertEntry(offset, fieldOrdinal);
    }
    entries[offset] += documentCount;
    entries[offset + 1] += tokenCount;
    if (getDocumentCount(offset) == 0 && entries[offset + 1] == 0) {
      removeEntry(offset);
    }
  }

  /** Returns the offset of the first entry whose ordinal is at least {@code fieldOrdinal}. */
  private int findOffset(int fieldOrdinal) {
    int low = 0;
    int high = usedLength / ENTRY_LENGTH;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (getOrdinal(middle * ENTRY_LENGTH) < fieldOrdinal) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low * ENTRY_LENGTH;
  }

  private int getOrdinal(int offset) {
    return (int) ((entries[offset] - getDocumentCount(offset)) >> COUNT_BITS);
  }

  private long getDocumentCount(int offset) {
    return entries[offset] << (Long.SIZE - COUNT_BITS) >> (Long.SIZE - COUNT_BITS);
  }

  private boolean hasEntry(int offset, int fieldOrdinal) {
    return offset < usedLength && getOrdinal(offset) == fieldOrdinal;
  }

  private void insertEntry(int offset, int fieldOrdinal) {
    entries = ArrayUtil.grow(entries, usedLength + ENTRY_LENGTH);
    System.arraycopy(entries, offset, entries, offset + ENTRY_LENGTH, usedLength - offset);
    usedLength += ENTRY_LENGTH;
    entries[offset] = (long) fieldOrdinal << COUNT_BITS;
    entries[offset + 1] = 0;
  }

  private void removeEntry(int offset) {
    usedLength -= ENTRY_LENGTH;
    System.arraycopy(entries, offset + ENTRY_LENGTH, entries, offset, usedLength - offset);
    if (usedLength <= entries.length / 4 * 3) {
      entries = Arrays.copyOf(entries, usedLength);
    }
  }
}
