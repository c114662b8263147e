package com.kavra.search.engine.clustering;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/** The ranks of a clustered segment's live documents, run-length encoded. Immutable. */
final class RankRuns {
  private final IntArrayList ranks = new IntArrayList();
  private final IntArrayList runEnds = new IntArrayList();

  /** Encodes the ranks of the documents below {@code documentCount}. */
  RankRuns(int documentCount, IntUnaryOperator rankByDocument) {
    for (int document = 0; document < documentCount; document++) {
      int rank = rankByDocument.applyAsInt(document);
      if (document + 1 == documentCount || rankByDocument.applyAsInt(document + 1) != rank) {
        ranks.add(rank);
        runEnds.add(document + 1);
      }
    }
  }

  /** Sets {@code target[offset + document]} for every encoded document. */
  void copyRanks(int[] target, int offset) {
    for (int run = 0, start = 0; run < ranks.size(); start = runEnds.getInt(run++)) {
      Arrays.fill(target, offset + start, offset + runEnds.getInt(run), ranks.getInt(run));
    }
  }
}
