package com.kavra.search.engine.search.sort;

import com.google.common.math.LongMath;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.match.Conjunction;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.match.ParentMatcher;
import com.kavra.search.engine.search.nested.ElementJoin;
import com.kavra.search.engine.search.plan.LeafBinder;
import com.kavra.search.engine.search.plan.QueryCompiler;
import com.kavra.search.engine.search.plan.QueryPlan;
import com.kavra.search.engine.search.result.SortValue;
import com.kavra.search.engine.search.score.TermWeight;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.FieldOptions;
import com.kavra.search.model.mapping.FieldType;
import com.kavra.search.model.query.Scalar;
import com.kavra.search.model.search.SortKey;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.Reader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sorts by a value that is computed from several: those of a document's nested elements, or the
 * sum, mean or median of its own.
 *
 * @param column has the keys and the type of the result
 * @param filters from the outermost nested level to that of the field; empty for the document's own
 *     values
 * @param maxElementCount only the first elements that have a value count
 */
public record CombinedSortColumn(
    FieldMapping field,
    SortKey.Mode mode,
    FieldSortColumn column,
    List<LevelFilter> filters,
    int maxElementCount)
    implements SortColumn {
  /** Selects elements of the nested level {@code path}. */
  record LevelFilter(String path, QueryPlan filter) {}

  /** Resolves {@code key} for hits in the level of {@code compiler}, or throws a 400. */
  static CombinedSortColumn compile(
      FieldMapping field, SortKey.Field key, boolean hasMixedTypes, QueryCompiler compiler) {
    if (!key.mode().isExtreme() && !field.type().isNumeric()) {
      throw ErrorType.INVALID_QUERY.createException(
          "sort [mode] [%s] needs a numeric field, but [%s] is %s",
          key.mode(), field.name(), field.type());
    }
    // A mean lies between the values that a scaled_float can encode.
    FieldMapping resultField =
        field.type() == FieldType.SCALED_FLOAT && !key.mode().isExtreme()
            ? new FieldMapping(0, field.name(), FieldType.DOUBLE, FieldOptions.DEFAULTS, null)
            : field;
    return compile(field, key, FieldSortColumn.create(resultField, key, hasMixedTypes), compiler);
  }

  /** Combines the values of {@code column}, which have the encoding of {@code field}. */
  static CombinedSortColumn compile(
      FieldMapping field, SortKey.Field key, FieldSortColumn column, QueryCompiler compiler) {
    List<LevelFilter> filters = new ArrayList<>();
    int maxElementCount = Integer.MAX_VALUE;
    QueryCompiler inner = compiler;
    boolean isMapped = compiler.getMapping().findField(key.field()) != null;
    for (SortKey.NestedSort nested = key.nested();
        isMapped && nested != null;
        nested = nested.inner()) {
      inner = inner.enterLevel(nested.path());
      filters.add(new LevelFilter(nested.path(), inner.compileUnweightedFilter(nested.filter())));
      maxElementCount = nested.maxElementCount();
    }
    return new CombinedSortColumn(field, key.mode(), column, filters, maxElementCount);
  }

  @Override
  public Reader openReader(LeafContext context) {
    LeafBinder hitBinder = LeafBinder.createForHits(context, new TermWeight[0]);
    LeafBinder binder = hitBinder;
    Matcher selected = Matcher.ALL;
    for (LevelFilter level : filters) {
      LeafBinder inner = binder.openLevel(level.path());
      selected = ParentMatcher.matchElements(selected, inner.joinFrom(binder));
      if (selected != Matcher.NONE) {
        selected = Conjunction.intersect(selected, inner.bindMatcher(level.filter()));
      }
      binder = inner;
    }
    return new CombiningReader(
        this, column.openFieldReader(binder.getContext()), binder.joinFrom(hitBinder), selected);
  }

  /** Returns the order of single values if no document's key precedes those of all its values. */
  public @Nullable NumericSortColumn findBoundingOrder() {
    return mode.isExtreme() && column instanceof NumericSortColumn order ? order : null;
  }

  /** Returns the binder of the level that has the values. */
  public LeafBinder openValueLevel(LeafBinder binder) {
    return filters.isEmpty() ? binder : binder.openLevel(filters.getLast().path());
  }

  @Override
  public SortValue parseValue(@Nullable Scalar value) {
    return column.parseValue(value);
  }

  @Override
  public boolean hasGlobalKeys() {
    return column.hasGlobalKeys();
  }

  @Override
  public long computeKeyBound(SortValue value) {
    return column.computeKeyBound(value);
  }

  /**
   * Returns the sum or the mean of {@code values}, rounded to an integer if the field has integers.
   */
  private SortValue combineValues(LongList values) {
    int divisor = mode == SortKey.Mode.SUM ? 1 : values.size();
    return switch (field.type()) {
      case FLOAT, DOUBLE, SCALED_FLOAT -> {
        double sum = 0;
        for (int i = 0; i < values.size(); i++) {
          sum += field.decodeValue(values.getLong(i));
        }
        yield new SortValue.OfDouble(sum / divisor);
      }
      default -> {
        long sum = 0;
        for (int i = 0; i < values.size(); i++) {
          sum = LongMath.saturatedAdd(sum, values.getLong(i));
        }
        yield new SortValue.OfLong(divisor == 1 ? sum : Math.round((double) sum / divisor));
      }
    };
  }

  private static final class CombiningReader implements Reader {
    private final CombinedSortColumn sort;
    private final FieldSortColumn.FieldReader reader;
    private final ElementJoin join;
    private final Matcher selected;

    // The values of one document, its index in the batch, and the elements that they come from.
    private final ReservedLongList values = new ReservedLongList();
    private int batchIndex;
    private int elementCount;

    CombiningReader(
        CombinedSortColumn sort,
        FieldSortColumn.FieldReader reader,
        ElementJoin join,
        Matcher selected) {
      this.sort = sort;
      this.reader = reader;
      this.join = join;
      this.selected = selected;
    }

    @Override
    public void computeKeys(int[] documents, int count, float[] scores, long[] keys) {
      Scratch scratch = Scratch.getForThread();
      int[] matchIndexes = scratch.borrowInts();
      Arrays.fill(keys, 0, count, reader.getMissingKey());
      join.visitElements(
          documents,
          count,
          scratch,
          (elements, batchIndexes, size) -> {
            int matchCount = selected.findMatches(elements, size, matchIndexes, scratch);
            for (int i = 0; i < matchCount; i++) {
              addElement(elements[matchIndexes[i]], batchIndexes[matchIndexes[i]], keys);
            }
          });
      finishDocument(keys);
      values.releaseArray();
      scratch.release(matchIndexes);
    }

    @Override
    public SortValue getValue(int document, float score) {
      long[] keys = new long[1];
      computeKeys(new int[] {document}, 1, new float[] {score}, keys);
      return reader.decodeKey(keys[0]);
    }

    @Override
    public long encodeValue(SortValue value) {
      return reader.encodeValue(value);
    }

    private void addElement(int element, int documentIndex, long[] keys) {
      if (documentIndex != batchIndex) {
        finishDocument(keys);
        batchIndex = documentIndex;
      }
      if (elementCount < sort.maxElementCount) {
        int valueCount = values.size();
        reader.addValues(element, values);
        elementCount += values.size() > valueCount ? 1 : 0;
      }
    }

    private void finishDocument(long[] keys) {
      if (!values.isEmpty()) {
        keys[batchIndex] = computeKey(values.elements(), values.size());
      }
      values.clear();
      elementCount = 0;
    }

    private long computeKey(long[] array, int size) {
      return switch (sort.mode) {
        case MIN, MAX -> {
          long extreme = array[0];
          for (int i = 1; i < size; i++) {
            extreme =
                sort.mode == SortKey.Mode.MIN
                    ? Math.min(extreme, array[i])
                    : Math.max(extreme, array[i]);
          }
          yield reader.toKey(extreme);
        }
        case SUM, AVG -> reader.encodeValue(sort.combineValues(values));
        case MEDIAN -> {
          Arrays.sort(array, 0, size);
          yield reader.encodeValue(
              sort.combineValues(values.subList((size - 1) / 2, size / 2 + 1)));
        }
      };
    }
  }
}
