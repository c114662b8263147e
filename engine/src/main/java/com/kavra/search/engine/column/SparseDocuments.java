package com.kavra.search.engine.column;

import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;

/**
 * The few documents of a segment that have a field, in ascending order. The field's column has one
 * entry for each of them instead of one for every document. Immutable.
 */
record SparseDocuments(int[] documents) {
  /** Returns the entry of {@code document}, or one that is never set if it lacks the field. */
  int findEntry(int document) {
    int index = Arrays.binarySearch(documents, document);
    return index < 0 ? documents.length : index;
  }

  /** Returns the first entry that belongs to {@code document} or to a later one. */
  int findFirstEntry(int document) {
    int index = Arrays.binarySearch(documents, document);
    return index < 0 ? -index - 1 : index;
  }

  /** Returns the first document from {@code document} on, or {@link Integer#MAX_VALUE}. */
  int findNextDocument(int document) {
    int entry = findFirstEntry(document);
    return entry < documents.length ? documents[entry] : Integer.MAX_VALUE;
  }

  void writeTo(DataOutput output) throws IOException {
    output.writeVInt(documents.length);
    for (int i = 0; i < documents.length; i++) {
      output.writeVInt(documents[i] - (i == 0 ? 0 : documents[i - 1]));
    }
  }

  static SparseDocuments readFrom(DataInput input) throws IOException {
    int[] documents = new int[input.readVInt()];
    for (int i = 0; i < documents.length; i++) {
      documents[i] = input.readVInt() + (i == 0 ? 0 : documents[i - 1]);
    }
    return new SparseDocuments(documents);
  }
}
