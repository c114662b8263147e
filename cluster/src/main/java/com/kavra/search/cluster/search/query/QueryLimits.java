package com.kavra.search.cluster.search.query;

import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.engine.search.result.TermsSelection;
import com.kavra.search.model.codec.Codec;
import org.jspecify.annotations.Nullable;

/**
 * How much one query sub-request asks for.
 *
 * @param sharedDocumentCount the estimated size of all searched shards, of which each is asked for
 *     its {@linkplain com.kavra.search.engine.search.ShardLimits share}; 0 to ask each for
 *     everything
 * @param threshold hits that rank after it are not needed
 * @param bucketLimit the {@link TermsSelection#bucketLimit} of each shard
 * @param fetchMode which documents come with the reply
 * @param fetchThreshold candidates that rank after it come without their documents
 * @param samplesValues whether percentiles aggregations sample their values; needs feature version
 *     5
 * @param reportsCounts whether the statistics are a guess, so that the reply must have the true
 *     counts; needs feature version 6
 * @param maxCandidateCount the most documents of {@link FetchMode#CANDIDATES}, or 0 for no limit; a
 *     limit needs feature version 6
 */
public record QueryLimits(
    long sharedDocumentCount,
    @Nullable RankedHit threshold,
    int bucketLimit,
    FetchMode fetchMode,
    @Nullable RankedHit fetchThreshold,
    boolean samplesValues,
    boolean reportsCounts,
    int maxCandidateCount) {
  static final QueryLimits NONE =
      new QueryLimits(0, null, TermsSelection.ALL.bucketLimit(), FetchMode.NONE, null);

  static final QueryLimits COUNTS_ONLY = NONE.withFetchMode(FetchMode.COUNTS_ONLY).withCounts();

  private static final FetchMode[] FETCH_MODES = FetchMode.values();

  /** Shares one number with the ordinal of the fetch mode. */
  private static final int SAMPLES_FLAG = 0x40;

  private static final int COUNTS_FLAG = 0x20;
  private static final int CANDIDATE_COUNT_SHIFT = 7;

  static final Codec<QueryLimits> CODEC =
      Codec.of(
          (writer, limits) ->
              writer
                  .writeVarLong(limits.sharedDocumentCount)
                  .writeNullable(limits.threshold, RankedHit.CODEC::write)
                  .writeVarInt(limits.bucketLimit)
                  .writeVarInt(
                      limits.fetchMode.ordinal()
                          | (limits.samplesValues ? SAMPLES_FLAG : 0)
                          | (limits.reportsCounts ? COUNTS_FLAG : 0)
                          | limits.maxCandidateCount << CANDIDATE_COUNT_SHIFT)
                  .writeNullable(limits.fetchThreshold, RankedHit.CODEC::write),
          reader -> {
            long sharedDocumentCount = reader.readVarLong();
            RankedHit threshold = reader.readNullable(RankedHit.CODEC::read);
            int bucketLimit = reader.readVarInt();
            int mode = reader.readVarInt();
            return new QueryLimits(
                sharedDocumentCount,
                threshold,
                bucketLimit,
                FETCH_MODES[mode & (COUNTS_FLAG - 1)],
                reader.readNullable(RankedHit.CODEC::read),
                (mode & SAMPLES_FLAG) != 0,
                (mode & COUNTS_FLAG) != 0,
                mode >>> CANDIDATE_COUNT_SHIFT);
          });

  /** Creates limits without samples and counts. */
  public QueryLimits(
      long sharedDocumentCount,
      @Nullable RankedHit threshold,
      int bucketLimit,
      FetchMode fetchMode,
      @Nullable RankedHit fetchThreshold) {
    this(
        sharedDocumentCount,
        threshold,
        bucketLimit,
        fetchMode,
        fetchThreshold,
        /* samplesValues= */ false,
        /* reportsCounts= */ false,
        /* maxCandidateCount= */ 0);
  }

  public enum FetchMode {
    NONE,
    /** No other result will be merged with this one, so the node knows the page. */
    PAGE,
    /** Every hit that may be on the page, to save the round trip of a fetch. */
    CANDIDATES,
    /** The node does not search, and returns only its counts. Needs feature version 6. */
    COUNTS_ONLY
  }

  boolean isCountsOnly() {
    return fetchMode == FetchMode.COUNTS_ONLY;
  }

  QueryLimits withFetchMode(FetchMode newFetchMode) {
    return new QueryLimits(
        sharedDocumentCount,
        threshold,
        bucketLimit,
        newFetchMode,
        fetchThreshold,
        samplesValues,
        reportsCounts,
        maxCandidateCount);
  }

  /**
   * Returns these limits of a search with aggregations, whose shards then return the documents of
   * their share of {@code documentCount}. Needs feature version 6.
   */
  QueryLimits withCandidates(long documentCount) {
    return new QueryLimits(
        documentCount,
        threshold,
        bucketLimit,
        FetchMode.CANDIDATES,
        fetchThreshold,
        samplesValues,
        reportsCounts,
        maxCandidateCount);
  }

  /**
   * Returns these limits with at most {@code count} candidates in a reply. Needs feature version 6.
   */
  QueryLimits withMaxCandidates(int count) {
    return new QueryLimits(
        sharedDocumentCount,
        threshold,
        bucketLimit,
        count == 0 ? FetchMode.NONE : fetchMode,
        fetchThreshold,
        samplesValues,
        reportsCounts,
        count);
  }

  /** Returns these limits for a search whose statistics are a guess. */
  public QueryLimits withCounts() {
    return new QueryLimits(
        sharedDocumentCount,
        threshold,
        bucketLimit,
        fetchMode,
        fetchThreshold,
        samplesValues,
        /* reportsCounts= */ true,
        maxCandidateCount);
  }

  /** Returns the fraction of the searched documents that {@code documentCount} is taken to be. */
  double computeShare(long documentCount) {
    return documentCount >= sharedDocumentCount
        ? 1
        : (double) documentCount / (double) sharedDocumentCount;
  }
}
