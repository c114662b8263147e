package com.kavra.search.engine.search.sort;

import com.kavra.search.engine.search.plan.QueryCompiler;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.engine.search.result.ResultMerger;
import com.kavra.search.engine.search.result.SortValue;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.FieldOptions;
import com.kavra.search.model.mapping.FieldType;
import com.kavra.search.model.mapping.LongWidening;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.query.Scalar;
import com.kavra.search.model.search.SearchRequest;
import com.kavra.search.model.search.SortKey;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The order of a request's hits, resolved against a mapping. Immutable.
 *
 * @param keys the request's keys, or descending score if it has none
 * @param columns parallel to {@code keys}
 * @param searchAfter empty, or parallel to {@code keys}
 * @param showsValues whether hits carry sort values
 * @param tracksScores whether the highest score is reported whatever the order
 */
public record SortPlan(
    List<SortKey> keys,
    List<SortColumn> columns,
    List<SortValue> searchAfter,
    boolean showsValues,
    boolean needsScores,
    boolean tracksScores) {
  private static final SortKey BY_RELEVANCE = new SortKey.Score(/* descending= */ true);

  /** Resolves the order of hits in the level of {@code compiler}, or throws a 400. */
  public static SortPlan compile(SearchRequest request, QueryCompiler compiler) {
    return compile(request, compiler, _ -> false);
  }

  /**
   * Like {@link #compile(SearchRequest, QueryCompiler)}, for one of several indices.
   *
   * @param hasMixedTypes accepts a field that has integers or is a float in only some indices of
   *     the search, or that only some have widened
   */
  public static SortPlan compile(
      SearchRequest request, QueryCompiler compiler, Predicate<FieldMapping> hasMixedTypes) {
    List<SortKey> keys = request.sort().isEmpty() ? List.of(BY_RELEVANCE) : request.sort();
    List<SortColumn> columns = new ArrayList<>(keys.size());
    List<SortValue> searchAfter = new ArrayList<>();
    boolean needsScores = request.trackScores();
    for (SortKey key : keys) {
      needsScores |= key instanceof SortKey.Score;
      try {
        SortColumn column = createColumn(key, compiler, hasMixedTypes);
        if (!request.searchAfter().isEmpty()) {
          SortValue value =
              SearchAfterValues.parseValue(
                  column, request.searchAfter().get(columns.size()), compiler.getFeatureVersion());
          if (isMissingUnmappedLong(
              value, request.searchAfter().get(columns.size()), key, compiler)) {
            value = new SortValue.OfDouble(value.toDouble());
          }
          searchAfter.add(widenMissingValue(value, key, compiler.getMapping(), hasMixedTypes));
        }
        if (column instanceof ScriptSortColumn scripted) {
          needsScores |= scripted.script().readsScore();
          column =
              searchAfter.isEmpty() ? scripted : scripted.withSearchAfter(searchAfter.getLast());
        }
        columns.add(column);
      } catch (IllegalArgumentException e) {
        throw ErrorType.ILLEGAL_ARGUMENT.createException(
            "invalid [search_after] or [missing] value for sort key [%s]: %s, got %s",
            key instanceof SortKey.Field field ? field.field() : columns.size(),
            e.getMessage(),
            describeValue(request, key, columns.size()));
      }
    }
    return new SortPlan(
        keys, columns, searchAfter, !request.sort().isEmpty(), needsScores, request.trackScores());
  }

  /** Returns this order for the snapshot of a point in time that has {@code snapshotOrdinal}. */
  public SortPlan withSnapshotOrdinal(int snapshotOrdinal) {
    return new SortPlan(
        keys,
        columns.stream()
            .map(
                column ->
                    column instanceof ShardDocColumn position
                        ? new ShardDocColumn(position.descending(), snapshotOrdinal)
                        : column)
            .toList(),
        searchAfter,
        showsValues,
        needsScores,
        tracksScores);
  }

  /** Compares two hits; the result is negative if {@code left} is first. */
  public int compareHits(RankedHit left, RankedHit right) {
    return ResultMerger.compareHits(showsValues ? keys : List.of(), left, right);
  }

  /** Returns whether descending score is the only key, and the page starts at the first hit. */
  public boolean isPlainRelevance() {
    return keys.size() == 1 && isLedByRelevance() && searchAfter.isEmpty();
  }

  /** Returns whether the first key is descending score. */
  public boolean isLedByRelevance() {
    return keys.getFirst() instanceof SortKey.Score(boolean descending) && descending;
  }

  /** Returns whether the highest score is reported, and need not be that of the first hit. */
  public boolean needsAllScores() {
    return tracksScores && !isLedByRelevance();
  }

  /**
   * Returns whether a float column has rounded {@code cursor} to its own {@code value}, although it
   * is the missing value of an index that lacks the field. A float shows 2^63 with fewer digits.
   */
  private static boolean isMissingUnmappedLong(
      SortValue value, @Nullable Scalar cursor, SortKey key, QueryCompiler compiler) {
    return value instanceof SortValue.OfFloat
        && cursor != null
        && key instanceof SortKey.Field field
        && field.unmappedType() != null
        && !field.unmappedType().equals(FieldType.FLOAT.toString())
        && Math.abs(Double.parseDouble(cursor.asText())) == 0x1p63
        && compiler.getFeatureVersion().isAtLeast(FeatureVersion.V6);
  }

  /**
   * A page from before a widening shows a missing value as the highest or lowest long. So does a
   * hit of an index that still has a long, and that precedes the missing values of this index.
   */
  private static SortValue widenMissingValue(
      SortValue value, SortKey key, Mapping mapping, Predicate<FieldMapping> hasMixedTypes) {
    if (Math.abs(value.toDouble()) != 0x1p63
        || !(key instanceof SortKey.Field fieldKey)
        || fieldKey.missingValue() != null) {
      return value;
    }
    FieldMapping field = mapping.findField(fieldKey.field());
    return field != null && LongWidening.isWidened(field) && !hasMixedTypes.test(field)
        ? new SortValue.OfDouble(Math.copySign(Double.POSITIVE_INFINITY, value.toDouble()))
        : value;
  }

  private static SortColumn createColumn(
      SortKey key, QueryCompiler compiler, Predicate<FieldMapping> hasMixedTypes) {
    return switch (key) {
      case SortKey.Score score -> new ScoreColumn(score.descending());
      case SortKey.Doc doc -> new TieKeyColumn(doc.descending());
      case SortKey.ShardDoc doc -> new ShardDocColumn(doc.descending(), /* snapshotOrdinal= */ 0);
      case SortKey.Script script -> ScriptSortColumn.compile(script, compiler);
      case SortKey.Distance distance -> DistanceSortColumn.compile(distance, compiler);
      case SortKey.Field id when id.field().equals("_id") -> new IdColumn(id.descending());
      case SortKey.Field fieldKey -> {
        FieldMapping field = resolveField(fieldKey, compiler.getMapping());
        field.checkSortable();
        boolean isMixed = hasMixedTypes.test(field);
        yield fieldKey.nested() == null && fieldKey.mode().isExtreme()
            ? FieldSortColumn.create(field, fieldKey, isMixed)
            : CombinedSortColumn.compile(field, fieldKey, isMixed, compiler);
      }
    };
  }

  private static FieldMapping resolveField(SortKey.Field key, Mapping mapping) {
    FieldMapping field = mapping.findField(key.field());
    if (field != null) {
      return field;
    }
    if (key.unmappedType() == null) {
      throw ErrorType.INVALID_QUERY.createException(
          "No mapping found for [%s] in order to sort on", key.field());
    }
    for (FieldType type : FieldType.values()) {
      if (type.toString().equals(key.unmappedType())) {
        return new FieldMapping(0, key.field(), type, FieldOptions.DEFAULTS, null);
      }
    }
    throw ErrorType.ILLEGAL_ARGUMENT.createException(
        "unsupported [unmapped_type] [%s] for [%s]", key.unmappedType(), key.field());
  }

  private static String describeValue(SearchRequest request, SortKey key, int keyIndex) {
    List<@Nullable Scalar> values = new ArrayList<>();
    if (key instanceof SortKey.Field field && field.missingValue() != null) {
      values.add(field.missingValue());
    }
    if (!request.searchAfter().isEmpty()) {
      values.add(request.searchAfter().get(keyIndex));
    }
    return values.stream()
        .map(value -> value == null ? "null" : value.asText())
        .toList()
        .toString();
  }
}
