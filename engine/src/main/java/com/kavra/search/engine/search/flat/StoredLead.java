package com.kavra.search.engine.search.flat;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.forward.RowSource;
import com.kavra.search.engine.postings.cooccurrence.CooccurrenceIndex;
import com.kavra.search.engine.postings.cooccurrence.PositionSet;
import com.kavra.search.engine.postings.cooccurrence.ScoreClass;
import com.kavra.search.engine.postings.set.DocumentSet;
import java.util.Arrays;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** A lead that is read from a segment's co-occurrence file, which numbers terms by their ids. */
final class StoredLead extends Lead {
  private static final int OVERHEAD_BYTES = 160;
  private static final float GAP_NANOS = 2.5f;
  private static final float WORD_NANOS = 3;

  private final CooccurrenceIndex index;
  private final int leadId;
  private final @Nullable UnboundedRuns unboundedRuns;

  private record StoredFilter(PositionSet set, int leadSize) implements PositionFilter {
    @Override
    public int getSize() {
      return set.getSize();
    }

    @Override
    public float estimateReadNanos() {
      return set.getSize() > leadSize / 8
          ? WORD_NANOS * (float) DocumentSet.countWords(leadSize)
          : GAP_NANOS * (float) set.getSize();
    }

    @Override
    public void fillWords(int start, int end, long[] words) {
      set.fillWords(start, end, words);
    }
  }

  StoredLead(CooccurrenceIndex index, int leadId, RowSource rows) {
    this(index, index.readRuns(), leadId, rows);
  }

  private StoredLead(
      CooccurrenceIndex index, CooccurrenceIndex.Runs runs, int leadId, RowSource rows) {
    super(
        index.getSize(),
        convertClasses(runs.scoreClasses()),
        Arrays.copyOfRange(runs.starts(), 1, runs.starts().length));
    this.index = index;
    this.leadId = leadId;
    unboundedRuns = UnboundedRuns.create(runClasses, runEnds, leadId, rows);
  }

  @Override
  boolean listsTerm(int termId) {
    return termId >= 0 && termId < leadId;
  }

  @Override
  PositionFilter openSet(int termId) {
    return new StoredFilter(index.openPositions(termId), size);
  }

  @Override
  @Nullable PositionFilter openSubset(int termId, PositionFilter termSet, TermRelation relation) {
    if (!index.hasSubsets(termSet.getSize())) {
      return null;
    }
    return wrapSet(
        relation == TermRelation.REPEATS
            ? index.openRepeatPositions(termId)
            : index.openAdjacentPositions(termId, relation == TermRelation.FOLLOWS_LEAD));
  }

  @Override
  @Nullable PositionFilter openKeywordSet(int fieldOrdinal, BytesRef value) {
    return wrapSet(index.openKeywordPositions(fieldOrdinal, value));
  }

  @Override
  boolean hasExactSets() {
    return true;
  }

  @Override
  void convertToDocuments(int[] positions, int count, Scratch scratch) {
    index.getDocuments().gather(positions, count, positions, scratch);
  }

  @Override
  void copyDocuments(int firstPosition, int count, int[] target) {
    index.getDocuments().copyTo(firstPosition, target, 0, count);
  }

  @Override
  @Nullable UnboundedRuns findUnboundedRuns() {
    return unboundedRuns;
  }

  @Override
  long getMemoryBytes() {
    return OVERHEAD_BYTES
        + 2L * runEnds.length * Integer.BYTES
        + (unboundedRuns == null ? 0 : unboundedRuns.getMemoryBytes());
  }

  private @Nullable PositionFilter wrapSet(@Nullable PositionSet set) {
    return set == null ? null : new StoredFilter(set, size);
  }

  private static int[] convertClasses(int[] storedClasses) {
    int[] classes = new int[storedClasses.length];
    for (int run = 0; run < classes.length; run++) {
      int scoreClass = storedClasses[run];
      classes[run] =
          packClass(
                  (int) ScoreClass.getMaxLeadFrequency(scoreClass),
                  (int) ScoreClass.getMaxOtherFrequency(scoreClass),
                  ScoreClass.getMinNorm(scoreClass))
              | (ScoreClass.isExact(scoreClass) ? EXACT_FLAG : 0);
    }
    return classes;
  }
}
