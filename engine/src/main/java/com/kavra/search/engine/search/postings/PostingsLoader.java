package com.kavra.search.engine.search.postings;

import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.FieldStatistics;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.batch.StepwiseBuilder;
import com.kavra.search.engine.postings.Bm25;
import com.kavra.search.engine.postings.FieldLengths;
import com.kavra.search.engine.postings.ImpactTiers;
import com.kavra.search.engine.postings.ImpactTiersBuilder;
import com.kavra.search.engine.postings.set.DocumentSet;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.scheduler.CurrentTask;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/** Builds {@link ComputedPostings} from a reader, in resumable steps. Not thread-safe. */
final class PostingsLoader implements StepwiseBuilder<Postings> {
  /** Longer postings get no tiers, which are built in one step. */
  private static final int MAX_TIERED_SIZE = 1 << 17;

  /** Three arrays with their spare room, and the set. */
  private static final int POSTING_BYTES = 20;

  private final FrequencyReader reader;
  private final int maxDocument;
  private final FieldLengths lengths;
  private final float averageLength;
  private int[] documents = new int[0];
  private float[] frequencies = new float[0];
  private float[] saturations = new float[0];
  private int size;

  PostingsLoader(FrequencyReader reader, LeafContext context, String field) {
    FieldStatistics statistics = context.getSnapshot().getFieldStatistics(field);
    this.reader = reader;
    this.maxDocument = context.getLeaf().getMaxDocument();
    this.lengths = requireNonNull(context.getLeaf().getFieldLengths(field));
    // The shard's average is near the cluster's.
    this.averageLength =
        Bm25.computeAverageLength(statistics.documentCount(), statistics.tokenCount());
  }

  @Override
  public @Nullable Postings advance(Scratch scratch) {
    if (reader.readSome(
        (batch, batchFrequencies, count) -> appendBatch(batch, batchFrequencies, count, scratch),
        scratch)) {
      return null;
    }
    if (size == 0) {
      return Postings.EMPTY;
    }
    ImpactTiers tiers =
        size <= MAX_TIERED_SIZE
            ? ImpactTiersBuilder.buildTiers(documents, saturations, size, averageLength)
            : ImpactTiers.withBoundOnly(
                ImpactTiersBuilder.findMaximum(saturations, size), averageLength);
    return new ComputedPostings(
        DocumentSet.fromSortedArray(documents, size, maxDocument),
        frequencies,
        ImpactTiersBuilder.findMaximum(frequencies, size),
        tiers);
  }

  private void appendBatch(int[] batch, float[] batchFrequencies, int count, Scratch scratch) {
    CurrentTask.reserveMemory((long) count * POSTING_BYTES);
    documents = ArrayUtil.grow(documents, size + count);
    frequencies = ArrayUtil.grow(frequencies, size + count);
    saturations = ArrayUtil.grow(saturations, size + count);
    System.arraycopy(batch, 0, documents, size, count);
    System.arraycopy(batchFrequencies, 0, frequencies, size, count);
    int[] norms = scratch.borrowInts();
    lengths.gatherNorms(batch, count, norms, scratch);
    for (int i = 0; i < count; i++) {
      saturations[size + i] =
          batchFrequencies[i] * Bm25.computeInverseNorm(norms[i], averageLength);
    }
    scratch.release(norms);
    size += count;
  }
}
