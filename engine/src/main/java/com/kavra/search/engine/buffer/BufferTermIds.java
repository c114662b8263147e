package com.kavra.search.engine.buffer;

import com.kavra.search.engine.TermIds;
import com.kavra.search.engine.io.ArraySizes;
import com.kavra.search.engine.leaf.ByteStringTable;
import java.util.Arrays;
import org.apache.lucene.util.BytesRef;

/** The term of each document of a keyword field. One thread adds, and any thread may read. */
final class BufferTermIds implements TermIds {
  private final ByteStringTable terms;

  /** By document, the term id plus 1. */
  private volatile int[] entries = new int[0];

  private volatile boolean isMultiValued;

  BufferTermIds(ByteStringTable terms) {
    this.terms = terms;
  }

  void addTerm(int document, int termId) {
    int[] current = entries;
    if (document >= current.length) {
      current = Arrays.copyOf(current, Math.max(document + 1, current.length * 2));
      entries = current;
    }
    if (current[document] == 0) {
      current[document] = termId + 1;
    } else if (current[document] != termId + 1) {
      isMultiValued = true;
    }
  }

  boolean isMultiValued() {
    return isMultiValued;
  }

  long getMemoryBytes() {
    return ArraySizes.estimateHeapBytes((long) entries.length * Integer.BYTES);
  }

  @Override
  public int getTermCount() {
    return terms.getCount();
  }

  @Override
  public BytesRef getTerm(int id, BytesRef result) {
    return terms.get(id, result);
  }

  @Override
  public void gatherIds(int[] documents, int count, int[] ids) {
    int[] current = entries;
    for (int i = 0; i < count; i++) {
      ids[i] = documents[i] < current.length ? current[documents[i]] - 1 : NONE;
    }
  }
}
