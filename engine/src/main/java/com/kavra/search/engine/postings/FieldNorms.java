package com.kavra.search.engine.postings;

import com.kavra.search.engine.postings.set.BlockSet;
import java.util.List;

/**
 * The length codes of one text field of a segment, on the heap, and the strata that they give.
 * Every scored document reads one for each term. Immutable.
 */
record FieldNorms(byte[] norms, List<LengthStratum> strata) {
  static FieldNorms load(FieldLengths lengths, int maxDocument) {
    byte[] norms = new byte[maxDocument];
    int[] minNorms = new int[Math.ceilDiv(maxDocument, BlockSet.BLOCK_DOCUMENTS)];
    int[] tokenCounts = new int[BlockSet.BLOCK_DOCUMENTS];
    for (int block = 0; block < minNorms.length; block++) {
      int firstDocument = block * BlockSet.BLOCK_DOCUMENTS;
      int count = Math.min(tokenCounts.length, maxDocument - firstDocument);
      lengths.copyLengths(firstDocument, tokenCounts, count);
      int minLength = FieldLengths.MAX_LENGTH;
      for (int i = 0; i < count; i++) {
        if (tokenCounts[i] != FieldLengths.MISSING) {
          norms[firstDocument + i] = (byte) Bm25.encodeLength(tokenCounts[i]);
          minLength = Math.min(minLength, tokenCounts[i]);
        }
      }
      minNorms[block] = Bm25.encodeLength(minLength);
    }
    return new FieldNorms(norms, LengthStratum.groupBlocks(minNorms));
  }

  void gatherNorms(int[] documents, int count, int[] target) {
    for (int i = 0; i < count; i++) {
      target[i] = Byte.toUnsignedInt(norms[documents[i]]);
    }
  }
}
