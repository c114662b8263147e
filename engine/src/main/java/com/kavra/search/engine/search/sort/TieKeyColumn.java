package com.kavra.search.engine.search.sort;

import static com.google.common.base.Preconditions.checkArgument;
import static com.kavra.search.model.DocumentIds.toOrderValue;

import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.result.SortValue;
import com.kavra.search.model.DocumentIds;
import com.kavra.search.model.query.Scalar;
import java.io.Reader;
import org.jspecify.annotations.Nullable;

/** Sorts by the hash of {@code _id}, which is the {@code _doc} order. */
public record TieKeyColumn(boolean descending) implements SortColumn {

  @Override
  public Reader openReader(LeafContext context) {
    Leaf leaf = context.getLeaf();
    long inversion = descending ? -1 : 0;
    return new Reader() {
      @Override
      public void computeKeys(int[] documents, int count, float[] scores, long[] keys) {
        for (int i = 0; i < count; i++) {
          keys[i] = toOrderValue(leaf.getTieKey(documents[i])) ^ inversion;
        }
      }

      @Override
      public SortValue getValue(int document, float score) {
        return new SortValue.OfLong(toOrderValue(leaf.getTieKey(document)));
      }

      @Override
      public long encodeValue(SortValue value) {
        return ((SortValue.OfLong) value).value() ^ inversion;
      }
    };
  }

  @Override
  public SortValue parseValue(@Nullable Scalar value) {
    checkArgument(value != null, "expected an integer");
    return new SortValue.OfLong(Long.parseLong(value.asText()));
  }

  /**
   * Returns the lowest tie key of the value of this column that is nearest to {@code orderValue}.
   */
  public static long toTieKey(long orderValue) {
    return Math.clamp(orderValue, toOrderValue(Long.MIN_VALUE), toOrderValue(Long.MAX_VALUE))
        << DocumentIds.UNORDERED_BIT_COUNT;
  }
}
