package com.kavra.search.engine.search.postings;

import com.kavra.search.engine.FieldLengths;

/** What BM25 needs about each document of some {@link Postings}, by rank. Immutable. */
public sealed interface Impacts {
  /** The highest frequency that fits a byte. */
  int MAX_PACKED_FREQUENCY = 255;

  /**
   * Sets {@code saturations[i]} for {@code documents[i]} of {@code ranks[i]}; overwrites documents.
   */
  void computeSaturations(int[] documents, int[] ranks, int count, Bm25 bm25, float[] saturations);

  /** Returns the heap size. As it reads the array's length, it also loads the array's start. */
  long getMemoryBytes();

  /** The frequency in the high byte and the length code in the low byte: one load a document. */
  record Packed(char[] values) implements Impacts {
    @Override
    public void computeSaturations(
        int[] documents, int[] ranks, int count, Bm25 bm25, float[] saturations) {
      for (int i = 0; i < count; i++) {
        int impact = values[ranks[i]];
        saturations[i] = bm25.computeSaturation(impact >>> 8, impact & 0xFF);
      }
    }

    @Override
    public long getMemoryBytes() {
      return (long) values.length * Character.BYTES;
    }
  }

  /** Frequencies alone, which are half the size and need no lengths to be loaded. */
  record Frequencies(byte[] values, FieldLengths lengths) implements Impacts {
    @Override
    public void computeSaturations(
        int[] documents, int[] ranks, int count, Bm25 bm25, float[] saturations) {
      readLengths(lengths, documents, count);
      for (int i = 0; i < count; i++) {
        saturations[i] =
            bm25.computeSaturation(
                Byte.toUnsignedInt(values[ranks[i]]), Bm25.encodeLength(documents[i]));
      }
    }

    @Override
    public long getMemoryBytes() {
      return values.length;
    }
  }

  /** Frequencies of which some are fractional or exceed a byte. */
  record ExactFrequencies(float[] values, FieldLengths lengths) implements Impacts {
    @Override
    public void computeSaturations(
        int[] documents, int[] ranks, int count, Bm25 bm25, float[] saturations) {
      readLengths(lengths, documents, count);
      for (int i = 0; i < count; i++) {
        saturations[i] = bm25.computeSaturation(values[ranks[i]], Bm25.encodeLength(documents[i]));
      }
    }

    @Override
    public long getMemoryBytes() {
      return (long) values.length * Float.BYTES;
    }
  }

  /** Replaces each document by its length, in a loop of its own so that cache misses overlap. */
  private static void readLengths(FieldLengths lengths, int[] documents, int count) {
    for (int i = 0; i < count; i++) {
      documents[i] = lengths.get(documents[i]);
    }
  }
}
