package com.kavra.search.model.search;

import com.kavra.search.model.geo.DistanceMeasure;
import com.kavra.search.model.query.Scalar;
import com.kavra.search.model.query.SearchQuery;
import com.kavra.search.model.script.ScriptRequest;
import org.jspecify.annotations.Nullable;

/** One key of a request's {@code sort}. */
public sealed interface SortKey {
  /** Returns whether larger values come first. */
  boolean descending();

  /** {@code _score}; descending by default. */
  record Score(boolean descending) implements SortKey {}

  /** {@code _doc}: an arbitrary order that is the same on every replica. */
  record Doc(boolean descending) implements SortKey {}

  /** {@code _shard_doc}: an arbitrary order in which no two documents of a point in time tie. */
  record ShardDoc(boolean descending) implements SortKey {}

  /** {@code _script}: the result of a script, as a number or else as a string. */
  record Script(ScriptRequest script, boolean isNumeric, boolean descending) implements SortKey {}

  /**
   * A field, or {@code _id}.
   *
   * @param mode picks one of several values: by default the minimum when ascending and the maximum
   *     when descending
   * @param missingFirst whether documents without a value come first, in either direction
   * @param missingValue if not null, documents without a value sort as if they had this one
   * @param unmappedType the type to assume if the field is not mapped; if null, that is an error
   * @param nested if not null, the values are those of the document's elements
   */
  record Field(
      String field,
      boolean descending,
      Mode mode,
      boolean missingFirst,
      @Nullable Scalar missingValue,
      @Nullable String unmappedType,
      @Nullable NestedSort nested)
      implements SortKey {
    /** Returns a key on {@code field} with the default options. */
    public static Field of(String field, boolean descending) {
      return new Field(
          field, descending, descending ? Mode.MAX : Mode.MIN, false, null, null, null);
    }
  }

  /**
   * {@code _geo_distance}. A document without a point is infinitely far away.
   *
   * @param order how the distances of the field's points are selected and ordered
   */
  record Distance(Field order, DistanceMeasure measure, boolean ignoresUnmapped)
      implements SortKey {
    @Override
    public boolean descending() {
      return order.descending();
    }
  }

  /**
   * Selects the elements whose values a sort key reads.
   *
   * @param maxElementCount only the first elements that have a value count; used at the innermost
   *     path
   * @param inner selects elements of these elements
   */
  record NestedSort(
      String path, SearchQuery filter, int maxElementCount, @Nullable NestedSort inner) {}

  /** What is compared of a multi-valued field. All but the first two need a numeric field. */
  enum Mode {
    MIN,
    MAX,
    SUM,
    AVG,
    MEDIAN;

    public boolean isExtreme() {
      return this == MIN || this == MAX;
    }
  }
}
