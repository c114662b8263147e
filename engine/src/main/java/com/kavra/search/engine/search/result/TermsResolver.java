package com.kavra.search.engine.search.result;

import com.google.common.math.LongMath;
import com.kavra.search.engine.search.result.PartialAggregation.Buckets;
import com.kavra.search.engine.search.result.PartialAggregation.PartialBucket;
import com.kavra.search.model.search.Aggregation;
import java.math.RoundingMode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes terms aggregations with {@link MissingBuckets} exact, in bounded memory. Each further pass
 * reads the same snapshots.
 *
 * <ul>
 *   <li>If every bucket that can be among the first has its exact count, no pass is needed.
 *   <li>If no key that all shards left out can be among them, one pass counts the known candidates.
 *   <li>Otherwise the keys are split by hash, and each part is resolved in the same way.
 * </ul>
 *
 * <p>Not thread-safe. See journal/terms-aggregation.md.
 */
public final class TermsResolver {
  /** Bounds the buckets of all parts together. At 250,000 a pass, that allows 4,096 parts. */
  private static final long MAX_TOTAL_BUCKET_COUNT = 1L << 30;

  /** A shard that has stopped collecting does not know how many keys it has. */
  private static final int BIT_COUNT_AFTER_OVERFLOW = 3;

  private final List<Aggregation> definitions;
  private final int shardCount;
  private final int bucketLimit;
  private List<PartialAggregation> aggregations;

  /** The remaining passes of the aggregation that is being resolved. */
  private final Deque<Pass> passes = new ArrayDeque<>();

  /** The first buckets of its finished passes. */
  private Buckets resolved = createEmptyBuckets();

  /**
   * {@code docCount} is that of all keys with the pass's hash bits, if it selects only some of
   * them.
   */
  private record Pass(Aggregation.Terms definition, TermsSelection selection, long docCount) {}

  /** {@code merged} is the result of all {@code shardCount} shards for every key. */
  public TermsResolver(
      List<Aggregation> definitions,
      List<PartialAggregation> merged,
      int shardCount,
      int bucketLimit) {
    this.bucketLimit = bucketLimit;
    this.definitions = definitions;
    this.aggregations = merged;
    this.shardCount = shardCount;
  }

  /** Returns whether {@code aggregations} can be reduced without a resolver. */
  public static boolean isComplete(
      List<Aggregation> definitions, List<PartialAggregation> aggregations) {
    return findIncomplete(definitions, aggregations, List.of()) == null;
  }

  /** Returns what to ask every shard for, or null if {@link #getAggregations} is exact. */
  public @Nullable TermsSelection planNextPass() {
    while (passes.isEmpty()) {
      Incomplete next = findIncomplete(definitions, aggregations, List.of());
      if (next == null) {
        return null;
      }
      TermsSelection selection = new TermsSelection(bucketLimit, next.path(), 0, 0, List.of());
      finishPass(new Pass(next.definition(), selection, 0), next.buckets());
    }
    return passes.getFirst().selection();
  }

  /** Takes the merged result of the pass that {@link #planNextPass} returned. */
  public void addPassResult(List<PartialAggregation> result) {
    Pass pass = passes.removeFirst();
    Buckets buckets = (Buckets) result.getFirst();
    for (int depth = 1; depth < pass.selection().path().size(); depth++) {
      buckets = (Buckets) buckets.buckets().getFirst().subAggregations().getFirst();
    }
    finishPass(pass, buckets);
  }

  public List<PartialAggregation> getAggregations() {
    return aggregations;
  }

  private void finishPass(Pass pass, Buckets buckets) {
    TermsSelection selection = pass.selection();
    long docCount = selection.sortedHashes().isEmpty() ? buckets.sumDocCounts() : pass.docCount();
    List<PartialBucket> candidates =
        buckets.missing().bucketCount() == 0
            ? buckets.buckets()
            : findCandidates(pass.definition(), buckets);
    if (candidates != null
        && candidates.stream().allMatch(bucket -> bucket.maxMissingDocCount() == 0)) {
      Buckets merged =
          (Buckets)
              resolved.merge(
                  new Buckets(
                      buckets.format(), 0, selectFirstByKey(pass.definition(), candidates)));
      Buckets first =
          new Buckets(merged.format(), 0, selectFirstByKey(pass.definition(), merged.buckets()));
      resolved =
          new Buckets(
              first.format(),
              resolved.sumDocCounts() + docCount - first.sumDocCounts(),
              first.buckets());
    } else if (candidates != null && candidates.size() <= selection.bucketLimit()) {
      List<Long> hashes =
          candidates.stream()
              .map(bucket -> TermsSelection.computeHash(bucket.key()))
              .sorted()
              .toList();
      passes.addFirst(
          new Pass(
              pass.definition(),
              new TermsSelection(
                  BucketLimits.MAX_COLLECTED_BUCKETS,
                  selection.path(),
                  selection.hashBitCount(),
                  selection.hashBits(),
                  hashes),
              docCount));
    } else {
      splitPass(pass, buckets.missing().bucketCount());
    }
    if (passes.isEmpty()) {
      aggregations = replaceAtPath(aggregations, selection.path(), resolved);
      resolved = createEmptyBuckets();
    }
  }

  /** Returns the buckets that may be among the first, or null if a key without one may be. */
  private static @Nullable List<PartialBucket> findCandidates(
      Aggregation.Terms definition, Buckets buckets) {
    List<PartialBucket> first =
        AggregationReducer.selectFirstBuckets(definition, buckets.buckets());
    long minDocCount =
        first.size() < definition.size() ? definition.minDocCount() : first.getLast().docCount();
    return buckets.missing().maxDocCount() >= Math.min(minDocCount, MissingBuckets.UNBOUNDED)
        ? null
        : buckets.buckets().stream()
            .filter(bucket -> bucket.docCount() + bucket.maxMissingDocCount() >= minDocCount)
            .toList();
  }

  /** Splits the keys of {@code pass} into parts that are expected to fit the bucket limit. */
  private void splitPass(Pass pass, long missingCount) {
    TermsSelection selection = pass.selection();
    long missingCountPerShard = Math.ceilDiv(missingCount, shardCount);
    int maxHashBitCount =
        LongMath.log2(MAX_TOTAL_BUCKET_COUNT / bucketLimit / shardCount, RoundingMode.FLOOR);
    int bitCount =
        LongMath.log2(
            1 + Math.ceilDiv(missingCountPerShard, selection.bucketLimit()), RoundingMode.CEILING);
    bitCount =
        Math.min(
            missingCountPerShard >= BucketLimits.MAX_COLLECTED_BUCKETS
                ? BIT_COUNT_AFTER_OVERFLOW
                : bitCount,
            maxHashBitCount - selection.hashBitCount());
    if (bitCount == 0) {
      throw BucketLimits.createCollectedLimitException();
    }
    for (long part = 0; part < 1L << bitCount; part++) {
      passes.addFirst(
          new Pass(
              pass.definition(),
              new TermsSelection(
                  bucketLimit,
                  selection.path(),
                  selection.hashBitCount() + bitCount,
                  selection.hashBits() | (part << selection.hashBitCount()),
                  List.of()),
              0));
    }
  }

  private static List<PartialBucket> selectFirstByKey(
      Aggregation.Terms definition, List<PartialBucket> buckets) {
    return AggregationReducer.selectFirstBuckets(definition, buckets).stream()
        .sorted(Comparator.comparing(PartialBucket::key))
        .toList();
  }

  private static Buckets createEmptyBuckets() {
    return new Buckets(ValueFormat.UNMAPPED, 0, List.of());
  }

  private record Incomplete(Aggregation.Terms definition, List<Integer> path, Buckets buckets) {}

  private static @Nullable Incomplete findIncomplete(
      List<Aggregation> definitions,
      List<PartialAggregation> aggregations,
      List<Integer> parentPath) {
    Incomplete found = null;
    for (int i = 0; found == null && i < definitions.size(); i++) {
      if (aggregations.get(i) instanceof Buckets buckets) {
        List<Integer> path = new ArrayList<>(parentPath);
        path.add(i);
        if (definitions.get(i) instanceof Aggregation.Terms terms
            && buckets.missing().bucketCount() > 0) {
          found = new Incomplete(terms, path, buckets);
        } else if (definitions.get(i) instanceof Aggregation.SingleBucket
            && !buckets.buckets().isEmpty()) {
          found =
              findIncomplete(
                  definitions.get(i).subAggregations(),
                  buckets.buckets().getFirst().subAggregations(),
                  path);
        }
      }
    }
    return found;
  }

  private static List<PartialAggregation> replaceAtPath(
      List<PartialAggregation> aggregations, List<Integer> path, Buckets replacement) {
    Buckets element = replacement;
    if (path.size() > 1) {
      Buckets filter = (Buckets) aggregations.get(path.getFirst());
      PartialBucket bucket = filter.buckets().getFirst();
      List<PartialAggregation> children =
          replaceAtPath(bucket.subAggregations(), path.subList(1, path.size()), replacement);
      element =
          new Buckets(
              filter.format(),
              0,
              List.of(new PartialBucket(bucket.key(), bucket.docCount(), children)));
    }
    List<PartialAggregation> replaced = new ArrayList<>(aggregations);
    replaced.set(path.getFirst(), element);
    return replaced;
  }
}
