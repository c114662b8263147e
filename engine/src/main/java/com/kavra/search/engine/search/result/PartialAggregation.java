package com.kavra.search.engine.search.result;

import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.scheduler.CurrentTask;
import java.util.ArrayList;
import java.util.List;

/**
 * An aggregation over some partitions. It has every non-empty bucket, or describes the missing ones
 * for a {@link TermsResolver}, so that final counts are exact (I7).
 */
public sealed interface PartialAggregation
    permits PartialAggregation.Metric,
        PartialAggregation.Distinct,
        PartialAggregation.Buckets,
        BucketHits,
        ValueDistribution {
  Codec<PartialAggregation> CODEC = Codec.of(PartialAggregation::write, PartialAggregation::read);

  /** Returns how the values of the aggregated field are shown. */
  default ValueFormat format() {
    return ValueFormat.UNMAPPED;
  }

  /** Identifies the kind of state in a message. */
  enum Tag {
    BUCKETS,
    METRIC,
    DISTINCT,
    HITS,
    DISTRIBUTION;

    private static final Tag[] VALUES = values();
  }

  /** The state of a metric aggregation. */
  record Metric(ValueFormat format, ValueSummary summary) implements PartialAggregation {}

  /** The state of a cardinality aggregation. The counter is not changed any more. */
  record Distinct(DistinctCounter counter) implements PartialAggregation {}

  /**
   * The state of a bucket aggregation.
   *
   * @param omittedDocCount the sum of the counts of the buckets that are not listed
   * @param buckets in ascending order of key
   */
  record Buckets(
      ValueFormat format, long omittedDocCount, List<PartialBucket> buckets, MissingBuckets missing)
      implements PartialAggregation {
    public Buckets(ValueFormat format, long omittedDocCount, List<PartialBucket> buckets) {
      this(format, omittedDocCount, buckets, MissingBuckets.NONE);
    }

    /** Returns the sum of the counts of all buckets, listed or not. */
    long sumDocCounts() {
      long docCount = omittedDocCount;
      for (PartialBucket bucket : buckets) {
        docCount += bucket.docCount();
      }
      return docCount;
    }
  }

  /**
   * One bucket.
   *
   * @param key the term; for a histogram the number of intervals from the offset, as a double; for
   *     a range or filter aggregation the index of the range or filter. A histogram has a last
   *     bucket without a key and without documents, which is the template of its empty buckets
   * @param maxMissingDocCount the most documents that the key has on shards that left it out
   */
  record PartialBucket(
      SortValue key,
      long docCount,
      long maxMissingDocCount,
      List<PartialAggregation> subAggregations) {
    public PartialBucket(SortValue key, long docCount, List<PartialAggregation> subAggregations) {
      this(key, docCount, 0, subAggregations);
    }

    /** Returns this bucket merged with a result that lacks its key. */
    private PartialBucket addMissing(MissingBuckets missing) {
      return missing.maxDocCount() == 0
          ? this
          : new PartialBucket(
              key, docCount, maxMissingDocCount + missing.maxDocCount(), subAggregations);
    }
  }

  /** Returns the aggregation over this one's documents and the disjoint ones of {@code other}. */
  default PartialAggregation merge(PartialAggregation other) {
    ValueFormat mergedFormat = format().merge(other.format());
    return switch (this) {
      case Metric metric ->
          new Metric(mergedFormat, metric.summary().merge(((Metric) other).summary()));
      case Distinct distinct ->
          new Distinct(distinct.counter().merge(((Distinct) other).counter()));
      case ValueDistribution values -> values.mergeDistribution((ValueDistribution) other);
      case BucketHits hits -> hits.mergeHits((BucketHits) other);
      case Buckets left -> {
        Buckets right = (Buckets) other;
        yield new Buckets(
            mergedFormat,
            left.omittedDocCount() + right.omittedDocCount(),
            mergeBuckets(left, right),
            left.missing().add(right.missing()));
      }
    };
  }

  /** Returns about how much memory {@code aggregations} hold. */
  static long estimateMemoryBytes(List<PartialAggregation> aggregations) {
    long byteCount = aggregations.size() * BucketLimits.RESULT_BYTES;
    for (PartialAggregation aggregation : aggregations) {
      if (aggregation instanceof Distinct(DistinctCounter counter)) {
        byteCount += counter.getMemoryBytes();
      } else if (aggregation instanceof ValueDistribution values) {
        byteCount += values.getMemoryBytes();
      } else if (aggregation instanceof BucketHits state) {
        byteCount += state.hits().stream().mapToLong(RankedHit::estimateMemoryBytes).sum();
      } else if (aggregation instanceof Buckets parent) {
        for (PartialBucket bucket : parent.buckets()) {
          byteCount +=
              BucketLimits.RESULT_BYTES
                  + bucket.key().estimateMemoryBytes()
                  + estimateMemoryBytes(bucket.subAggregations());
        }
      }
    }
    return byteCount;
  }

  /** Merges two lists that belong to the same requested aggregations, element by element. */
  static List<PartialAggregation> mergeAll(
      List<PartialAggregation> left, List<PartialAggregation> right) {
    if (left.isEmpty()) {
      return left;
    }
    List<PartialAggregation> merged = new ArrayList<>(left.size());
    for (int i = 0; i < left.size(); i++) {
      merged.add(left.get(i).merge(right.get(i)));
    }
    return merged;
  }

  private static List<PartialBucket> mergeBuckets(Buckets leftSide, Buckets rightSide) {
    List<PartialBucket> left = leftSide.buckets();
    List<PartialBucket> right = rightSide.buckets();
    List<PartialBucket> merged = new ArrayList<>(Math.max(left.size(), right.size()));
    int leftIndex = 0;
    int rightIndex = 0;
    while (leftIndex < left.size() && rightIndex < right.size()) {
      CurrentTask.pollPreemption();
      PartialBucket leftBucket = left.get(leftIndex);
      PartialBucket rightBucket = right.get(rightIndex);
      int order = leftBucket.key().compareTo(rightBucket.key());
      if (order == 0) {
        merged.add(
            new PartialBucket(
                leftBucket.key(),
                leftBucket.docCount() + rightBucket.docCount(),
                leftBucket.maxMissingDocCount() + rightBucket.maxMissingDocCount(),
                mergeAll(leftBucket.subAggregations(), rightBucket.subAggregations())));
      } else {
        merged.add(
            order < 0
                ? leftBucket.addMissing(rightSide.missing())
                : rightBucket.addMissing(leftSide.missing()));
      }
      leftIndex += order <= 0 ? 1 : 0;
      rightIndex += order >= 0 ? 1 : 0;
    }
    left.subList(leftIndex, left.size())
        .forEach(bucket -> merged.add(bucket.addMissing(rightSide.missing())));
    right
        .subList(rightIndex, right.size())
        .forEach(bucket -> merged.add(bucket.addMissing(leftSide.missing())));
    BucketLimits.checkCollectedCount(merged.size());
    return merged;
  }

  private static void write(BinaryWriter writer, PartialAggregation aggregation) {
    ValueFormat.CODEC.write(writer, aggregation.format());
    switch (aggregation) {
      case Metric(_, ValueSummary summary) ->
          writer
              .writeEnum(Tag.METRIC)
              .writeVarLong(summary.count())
              .writeDouble(summary.sum().rounded())
              .writeDouble(summary.sum().error())
              .writeDouble(summary.sumOfSquares().rounded())
              .writeDouble(summary.sumOfSquares().error())
              .writeDouble(summary.minimum())
              .writeDouble(summary.maximum());
      case ValueDistribution values ->
          ValueDistribution.CODEC.write(writer.writeEnum(Tag.DISTRIBUTION), values);
      case BucketHits hits -> BucketHits.CODEC.write(writer.writeEnum(Tag.HITS), hits);
      case Distinct(DistinctCounter counter) ->
          DistinctCounter.CODEC.write(writer.writeEnum(Tag.DISTINCT), counter);
      case Buckets(_, long omittedDocCount, List<PartialBucket> buckets, MissingBuckets missing) ->
          writer
              .writeEnum(Tag.BUCKETS)
              .writeVarLong(omittedDocCount)
              .writeList(buckets, PartialAggregation::writeBucket)
              .writeVarLong(missing.bucketCount())
              .writeVarLong(missing.maxDocCount());
    }
  }

  private static void writeBucket(BinaryWriter writer, PartialBucket bucket) {
    SortValue.CODEC.write(writer, bucket.key());
    writer
        .writeVarLong(bucket.docCount())
        .writeVarLong(bucket.maxMissingDocCount())
        .writeList(bucket.subAggregations(), PartialAggregation::write);
  }

  private static PartialAggregation read(BinaryReader reader) {
    ValueFormat format = ValueFormat.CODEC.read(reader);
    return switch (reader.readEnum(Tag.VALUES)) {
      case BUCKETS ->
          new Buckets(
              format,
              reader.readVarLong(),
              reader.readList(PartialAggregation::readBucket),
              new MissingBuckets(reader.readVarLong(), reader.readVarLong()));
      case DISTRIBUTION -> ValueDistribution.CODEC.read(reader);
      case HITS -> BucketHits.CODEC.read(reader);
      case DISTINCT -> new Distinct(DistinctCounter.CODEC.read(reader));
      case METRIC ->
          new Metric(
              format,
              new ValueSummary(
                  reader.readVarLong(),
                  PreciseSum.read(reader),
                  PreciseSum.read(reader),
                  reader.readDouble(),
                  reader.readDouble()));
    };
  }

  private static PartialBucket readBucket(BinaryReader reader) {
    return new PartialBucket(
        SortValue.CODEC.read(reader),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readList(PartialAggregation::read));
  }
}
