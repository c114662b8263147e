package com.kavra.search.engine.postings.file;

import com.kavra.search.engine.batch.Scratch;

/** An immutable array of ints that are not negative. Thread-safe. */
public interface IntSequence {
  IntSequence EMPTY = wrap(new int[0]);

  int get(int index);

  /** Copies {@code count} elements from {@code start} to {@code target} at {@code offset}. */
  void copyTo(int start, int[] target, int offset, int count);

  /** Sets {@code values[i] = get(indexes[i])} for i below {@code count}. The arrays may be one. */
  void gather(int[] indexes, int count, int[] values, Scratch scratch);

  /** Returns a view of {@code elements}. */
  static IntSequence wrap(int[] elements) {
    return new IntSequence() {
      @Override
      public int get(int index) {
        return elements[index];
      }

      @Override
      public void copyTo(int start, int[] target, int offset, int count) {
        System.arraycopy(elements, start, target, offset, count);
      }

      @Override
      public void gather(int[] indexes, int count, int[] values, Scratch scratch) {
        for (int i = 0; i < count; i++) {
          values[i] = elements[indexes[i]];
        }
      }
    };
  }
}
