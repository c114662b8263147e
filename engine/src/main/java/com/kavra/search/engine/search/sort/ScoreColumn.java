package com.kavra.search.engine.search.sort;

import static com.google.common.base.Preconditions.checkArgument;

import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.result.SortValue;
import com.kavra.search.model.query.Scalar;
import java.io.Reader;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;

/** Sorts by score. */
record ScoreColumn(boolean descending) implements SortColumn, SortColumn.Reader {
  @Override
  public Reader openReader(LeafContext context) {
    return this;
  }

  @Override
  public SortValue parseValue(@Nullable Scalar value) {
    checkArgument(value != null, "expected a number");
    return new SortValue.OfFloat(Float.parseFloat(value.asText()));
  }

  @Override
  public void computeKeys(int[] documents, int count, float[] scores, long[] keys) {
    for (int i = 0; i < count; i++) {
      keys[i] = encodeScore(scores[i]);
    }
  }

  @Override
  public SortValue getValue(int document, float score) {
    return new SortValue.OfFloat(score);
  }

  @Override
  public long encodeValue(SortValue value) {
    return encodeScore((float) value.toDouble());
  }

  @Override
  public long computeKeyBound(SortValue value) {
    return encodeValue(value);
  }

  /** Returns the lowest score whose key in descending order is at most {@code key}. */
  static float decodeMinScore(long key) {
    return key > Integer.MAX_VALUE ? 0 : Math.max(0, NumericUtils.sortableIntToFloat(~(int) key));
  }

  long encodeScore(float score) {
    return NumericUtils.sortableFloatBits(Float.floatToRawIntBits(score)) ^ (descending ? -1 : 0);
  }
}
