package com.kavra.search.engine.search.sort;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.result.SortValue;
import com.kavra.search.model.query.Scalar;
import java.io.Reader;
import org.jspecify.annotations.Nullable;

/** Sorts by {@code _id}. The key is its first eight bytes. */
record IdColumn(boolean descending) implements SortColumn {
  @Override
  public Reader openReader(LeafContext context) {
    Leaf leaf = context.getLeaf();
    return new Reader() {
      @Override
      public void computeKeys(int[] documents, int count, float[] scores, long[] keys) {
        leaf.loadIds(documents, count);
        for (int i = 0; i < count; i++) {
          keys[i] = encodeId(leaf.getId(documents[i]));
        }
      }

      @Override
      public SortValue getValue(int document, float score) {
        return new SortValue.OfString(leaf.getId(document));
      }

      @Override
      public long encodeValue(SortValue value) {
        return encodeId(((SortValue.OfString) value).value());
      }
    };
  }

  @Override
  public SortValue parseValue(@Nullable Scalar value) {
    checkArgument(value != null, "expected a string");
    return new SortValue.OfString(value.asText());
  }

  @Override
  public boolean hasExactKeys() {
    return false;
  }

  private long encodeId(String id) {
    byte[] bytes = id.getBytes(UTF_8);
    long prefix = 0;
    for (int i = 0; i < Long.BYTES; i++) {
      prefix = prefix << Byte.SIZE | (i < bytes.length ? Byte.toUnsignedLong(bytes[i]) : 0);
    }
    return prefix ^ Long.MIN_VALUE ^ (descending ? -1 : 0);
  }
}
