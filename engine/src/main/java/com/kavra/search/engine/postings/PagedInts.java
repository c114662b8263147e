package com.kavra.search.engine.postings;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.file.IntSequence;
import java.util.List;

/**
 * Ints in {@code fullPages} of {@link #PAGE_LENGTH} elements each, and then in {@code lastPage}.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record PagedInts(List<int[]> fullPages, int[] lastPage) implements IntSequence {
  static final int PAGE_LENGTH = 1 << 16;

  @Override
  public int get(int index) {
    return getPage(index)[index % PAGE_LENGTH];
  }

  @Override
  public void copyTo(int start, int[] target, int offset, int count) {
    for (int index = start; index < start + count; ) {
      int length = Math.min(start + count - index, PAGE_LENGTH - index % PAGE_LENGTH);
      System.arraycopy(getPage(index), index % PAGE_LENGTH, target, offset + index - start, length);
      index += length;
    }
  }

  @Override
  public void gather(int[] indexes, int count, int[] values, Scratch scratch) {
    for (int i = 0; i < count; i++) {
      values[i] = get(indexes[i]);
    }
  }

  private int[] getPage(int index) {
    return index / PAGE_LENGTH < fullPages.size() ? fullPages.get(index / PAGE_LENGTH) : lastPage;
  }
}
