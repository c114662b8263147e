package com.kavra.search.engine.search.rank;

import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.column.NumericColumn;
import com.kavra.search.engine.column.ValueIndex;
import com.kavra.search.engine.search.geo.EncodedRegion;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.score.Scorer;
import com.kavra.search.engine.search.sort.DistanceSortColumn;
import com.kavra.search.engine.search.sort.HitCollector;
import com.kavra.search.model.geo.GeoRegion;
import com.kavra.search.model.mapping.FieldMapping;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.IntBuffer;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/**
 * For a sort by ascending distance, takes the points in ever larger circles around the origin from
 * the column's {@link ValueIndex}.
 */
public final class DistanceTierSource implements TierSource {
  private static final double FIRST_RADIUS_METERS = 125;
  private static final double MAX_RADIUS_METERS = 2e7;

  /** Each tier has this many times the documents of the previous one, which it includes. */
  private static final int GROWTH_FACTOR = 4;

  /** The share of the cost of a scan that tiers may take. */
  private static final float MAX_COST_SHARE = 0.5f;

  /** The cost of covering a circle with cells and finding their buckets. */
  private static final float LOOKUP_NANOS = 3_000;

  private static final float BUILD_DOCUMENT_NANOS = 12;
  private static final int MAX_BUILD_DOCUMENT_COUNT = 1 << 15;

  private final DistanceSortColumn sort;
  private final NumericColumn column;
  private final HitCollector collector;
  private final int maxDocument;

  /** Every point within this distance was in a tier. */
  private double coveredMeters = -1;

  private double nextTierSize;
  private float spentNanos;

  private DistanceTierSource(
      DistanceSortColumn sort,
      NumericColumn column,
      HitCollector collector,
      int maxDocument,
      Matcher hits) {
    this.sort = sort;
    this.column = column;
    this.collector = collector;
    this.maxDocument = maxDocument;
    // A filter by location keeps the nearest points, however few it keeps in all.
    this.nextTierSize = collector.getLimit() / Math.sqrt(hits.getDensity());
  }

  /**
   * Returns the pruning for the hits of {@code leaf} that match {@code scorer} and {@code filter}.
   */
  public static Pruning createPruning(
      Leaf leaf,
      DistanceSortColumn sort,
      @Nullable Scorer scorer,
      Matcher filter,
      HitCollector collector) {
    NumericColumn column = leaf.getColumn(sort.order().getFieldName());
    Pruning unpruned = Pruning.keepAll(scorer);
    if (column == null
        || leaf.isGrowing()
        || sort.order().isDescending()
        || sort.measure().isPlanar()
        || sort.measure().origins().size() > 1) {
      return unpruned;
    }
    return unpruned.withTiers(
        new DistanceTierSource(sort, column, collector, leaf.getMaxDocument(), filter));
  }

  @Override
  public @Nullable IntBuffer takeTier(DoubleSupplier scanCost) {
    if (isRankingComplete()) {
      return null;
    }
    double budgetNanos = MAX_COST_SHARE * scanCost.getAsDouble();
    if (spentNanos == 0 && budgetNanos > LOOKUP_NANOS) {
      column.buildLookupIndex(
          maxDocument,
          (int) Math.min(MAX_BUILD_DOCUMENT_COUNT, budgetNanos / BUILD_DOCUMENT_NANOS));
    }
    ValueIndex index = column.findLookupIndex();
    double thresholdMeters = getThresholdMeters();
    for (double radius = Math.max(FIRST_RADIUS_METERS, 2 * coveredMeters);
        index != null && radius < MAX_RADIUS_METERS && spentNanos + LOOKUP_NANOS < budgetNanos;
        radius *= 2) {
      spentNanos += LOOKUP_NANOS;
      double tierMeters = Math.min(radius, thresholdMeters);
      EncodedRegion circle =
          new EncodedRegion(new GeoRegion.Circle(sort.measure().origins().getFirst(), tierMeters));
      ValueIndex.Lookup lookup =
          index.createLookup(circle.getCellMinimums(), circle.getCellMaximums());
      long maxCount = (long) ((budgetNanos - spentNanos) / DOCUMENT_NANOS);
      long count = lookup.estimateCandidateCount(maxCount);
      if (count > maxCount) {
        break;
      }
      if ((double) count >= nextTierSize || radius >= thresholdMeters) {
        spentNanos += (float) count * DOCUMENT_NANOS;
        nextTierSize = (double) (GROWTH_FACTOR * count);
        coveredMeters = tierMeters;
        IntArrayList tier = lookup.listCandidates();
        return IntBuffer.wrap(tier.elements(), 0, tier.size());
      }
    }
    return null;
  }

  @Override
  public boolean isRankingComplete() {
    return getThresholdMeters() <= coveredMeters;
  }

  /** The rounding of the unit lies within the margin of an {@link EncodedRegion}. */
  private double getThresholdMeters() {
    long threshold = collector.getThreshold();
    return threshold == Long.MAX_VALUE
        ? Double.POSITIVE_INFINITY
        : Math.max(0, FieldMapping.decodeDouble(threshold) * sort.measure().unitMeters());
  }
}
