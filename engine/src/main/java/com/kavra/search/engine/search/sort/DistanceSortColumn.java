package com.kavra.search.engine.search.sort;

import com.kavra.search.engine.column.NumericColumn;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.geo.Distances;
import com.kavra.search.engine.search.plan.QueryCompiler;
import com.kavra.search.engine.search.result.SortValue;
import com.kavra.search.model.geo.DistanceMeasure;
import com.kavra.search.model.geo.GeoPoint;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.FieldOptions;
import com.kavra.search.model.mapping.FieldType;
import com.kavra.search.model.query.Scalar;
import com.kavra.search.model.search.SortKey;
import com.kavra.search.scheduler.CurrentTask;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Sorts by the distances of a field's points.
 *
 * @param order sorts the distances as if they were the values of a double field with the name of
 *     the geo_point field
 */
public record DistanceSortColumn(
    DistanceMeasure measure, NumericSortColumn order, boolean usesMaximum)
    implements FieldSortColumn {
  /** Resolves {@code key} for hits in the level of {@code compiler}, or throws a 400. */
  static SortColumn compile(SortKey.Distance key, QueryCompiler compiler) {
    SortKey.Field order = key.order();
    FieldMapping points = compiler.findPointField(order.field(), key.ignoresUnmapped());
    FieldMapping distances =
        new FieldMapping(
            0,
            points == null ? order.field() : points.name(),
            FieldType.DOUBLE,
            FieldOptions.DEFAULTS,
            null);
    DistanceSortColumn column =
        new DistanceSortColumn(
            key.measure(),
            new NumericSortColumn(distances, order, /* hasMixedTypes= */ false),
            order.mode() == SortKey.Mode.MAX);
    return order.nested() == null && order.mode().isExtreme()
        ? column
        : CombinedSortColumn.compile(distances, order, column, compiler);
  }

  @Override
  public FieldReader openFieldReader(LeafContext context) {
    return new DistanceReader(
        this, context.getLeaf().getColumn(order.getFieldName()), order.openFieldReader(context));
  }

  @Override
  public SortValue parseValue(@Nullable Scalar value) {
    return order.parseValue(value);
  }

  @Override
  public long computeKeyBound(SortValue value) {
    return order.computeKeyBound(value);
  }

  /** {@code keyCodec} only converts between distances and keys. */
  private record DistanceReader(
      DistanceSortColumn sort, @Nullable NumericColumn points, FieldReader keyCodec)
      implements FieldReader {
    @Override
    public void computeKeys(int[] documents, int count, float[] scores, long[] keys) {
      if (points == null) {
        Arrays.fill(keys, 0, count, getMissingKey());
        return;
      }
      points.gather(documents, count, keys);
      List<GeoPoint> origins = sort.measure.origins();
      for (int i = 0; i < count; i++) {
        keys[i] =
            keys[i] == NumericColumn.ABSENT || origins.size() > 1
                ? computeKey(documents[i])
                : toKey(encodeDistance(origins.getFirst(), keys[i]));
      }
    }

    @Override
    public SortValue getValue(int document, float score) {
      return decodeKey(computeKey(document));
    }

    @Override
    public void addValues(int document, LongList values) {
      visitDistances(document, values::add);
    }

    @Override
    public long encodeValue(SortValue value) {
      return keyCodec.encodeValue(value);
    }

    @Override
    public long toKey(long value) {
      return keyCodec.toKey(value);
    }

    @Override
    public long getMissingKey() {
      return keyCodec.getMissingKey();
    }

    @Override
    public SortValue decodeKey(long key) {
      return keyCodec.decodeKey(key);
    }

    private long computeKey(int document) {
      LongSummaryStatistics distances = new LongSummaryStatistics();
      visitDistances(document, distances);
      if (distances.getCount() == 0) {
        return getMissingKey();
      }
      return toKey(sort.usesMaximum ? distances.getMax() : distances.getMin());
    }

    private void visitDistances(int document, LongConsumer consumer) {
      for (int i = 0; points != null && i < points.getValueCount(document); i++) {
        CurrentTask.pollPreemption();
        for (GeoPoint origin : sort.measure.origins()) {
          consumer.accept(encodeDistance(origin, points.getValue(document, i)));
        }
      }
    }

    private long encodeDistance(GeoPoint origin, long point) {
      return FieldMapping.encodeDouble(Distances.computeDistance(sort.measure, origin, point));
    }
  }
}
