package com.kavra.search.engine.column;

import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;

/**
 * The values of a column that are not in its flat array, sorted by document. Those of one document
 * keep the order in which they were added.
 *
 * <p>An instance is an immutable view. {@link #append} extends the arrays that it shares with
 * earlier views, so it may be called only on the newest one.
 */
record OverflowValues(int[] documents, long[] values, int count) {
  static final OverflowValues EMPTY = new OverflowValues(new int[0], new long[0], 0);

  /** Returns a view that also holds the first {@code addedCount} of {@code added}. */
  OverflowValues append(int document, long[] added, int addedCount) {
    int newCount = count + addedCount;
    boolean fits = newCount <= documents.length;
    int capacity = newCount + (newCount >>> 1);
    int[] newDocuments = fits ? documents : Arrays.copyOf(documents, capacity);
    long[] newValues = fits ? values : Arrays.copyOf(values, capacity);
    Arrays.fill(newDocuments, count, newCount, document);
    System.arraycopy(added, 0, newValues, count, addedCount);

    return new OverflowValues(newDocuments, newValues, newCount);
  }

  /** Returns the index of the first value that belongs to {@code document} or to a later one. */
  int findStart(int document) {
    int low = 0;
    int high = count;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (documents[middle] < document) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Writes the values of the first {@code documentCount} documents. */
  void writeTo(DataOutput output, int documentCount) throws IOException {
    int valueCount = findStart(documentCount);
    output.writeVInt(valueCount);
    for (int i = 0; i < valueCount; i++) {
      output.writeVInt(documents[i] - (i == 0 ? 0 : documents[i - 1]));
      output.writeZLong(values[i]);
    }
  }

  static OverflowValues readFrom(DataInput input) throws IOException {
    int valueCount = input.readVInt();
    int[] documents = new int[valueCount];
    long[] values = new long[valueCount];
    for (int i = 0; i < valueCount; i++) {
      documents[i] = input.readVInt() + (i == 0 ? 0 : documents[i - 1]);
      values[i] = input.readZLong();
    }
    return new OverflowValues(documents, values, valueCount);
  }

  long getMemoryBytes() {
    return (long) documents.length * (Integer.BYTES + Long.BYTES);
  }
}
