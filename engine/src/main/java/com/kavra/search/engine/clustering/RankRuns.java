package com.kavra.search.engine.clustering;

import com.kavra.search.engine.parallel.StepRunner;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** The ranks of a clustered segment's live documents, run-length encoded. Immutable. */
final class RankRuns {
  private final IntArrayList ranks = new IntArrayList();
  private final IntArrayList runEnds = new IntArrayList();

  /** Encodes documents in ascending order of rank, given how many have each rank. */
  RankRuns(int[] countsByRank) {
    for (int rank = 0, end = 0; rank < countsByRank.length; rank++) {
      if (countsByRank[rank] > 0) {
        end += countsByRank[rank];
        ranks.add(rank);
        runEnds.add(end);
      }
    }
  }

  /** Visits the documents of each rank whose last one is from {@code from} to {@code to - 1}. */
  void visitRunsEndingIn(int from, int to, StepRunner.RangeAction visitor) {
    int index = Arrays.binarySearch(runEnds.elements(), 0, runEnds.size(), from + 1);
    for (int run = index < 0 ? -index - 1 : index;
        run < runEnds.size() && runEnds.getInt(run) <= to;
        run++) {
      visitor.run(run == 0 ? 0 : runEnds.getInt(run - 1), runEnds.getInt(run));
    }
  }

  /** Sets {@code target[offset + document]} for every encoded document. */
  void copyRanks(int[] target, int offset) {
    for (int run = 0, start = 0; run < ranks.size(); start = runEnds.getInt(run++)) {
      Arrays.fill(target, offset + start, offset + runEnds.getInt(run), ranks.getInt(run));
    }
  }
}
