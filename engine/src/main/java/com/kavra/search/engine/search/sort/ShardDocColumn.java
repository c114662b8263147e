package com.kavra.search.engine.search.sort;

import static com.google.common.base.Preconditions.checkArgument;

import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.result.SortValue;
import com.kavra.search.model.query.Scalar;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Sorts by {@code _shard_doc}: a document's position in its snapshot, then the snapshot's ordinal
 * in its point in time. Snapshots therefore contribute equal shares of a page. Values fit the 53
 * bits that a JavaScript client can return in {@code search_after}.
 */
public record ShardDocColumn(boolean descending, int snapshotOrdinal) implements SortColumn {
  private static final int ORDINAL_BIT_COUNT = 20;

  public ShardDocColumn {
    Objects.checkIndex(snapshotOrdinal, 1 << ORDINAL_BIT_COUNT);
  }

  @Override
  public SortColumn.Reader openReader(LeafContext context) {
    long firstPosition = computeFirstPosition(context);
    return new SortColumn.Reader() {
      @Override
      public void computeKeys(int[] documents, int count, float[] scores, long[] keys) {
        for (int i = 0; i < count; i++) {
          keys[i] = applyDirection(toOrderValue(firstPosition + documents[i]));
        }
      }

      @Override
      public SortValue getValue(int document, float score) {
        return new SortValue.OfLong(toOrderValue(firstPosition + document));
      }

      @Override
      public long encodeValue(SortValue value) {
        return applyDirection(((SortValue.OfLong) value).value());
      }
    };
  }

  @Override
  public SortValue parseValue(@Nullable Scalar value) {
    checkArgument(value != null, "expected an integer");
    return new SortValue.OfLong(Long.parseLong(value.asText()));
  }

  /** Returns the document of a non-empty leaf whose position is nearest to that of {@code key}. */
  public int findNearestDocument(LeafContext context, long key) {
    return Math.clamp(
        (applyDirection(key) >> ORDINAL_BIT_COUNT) - computeFirstPosition(context),
        0,
        context.getLeaf().getMaxDocument() - 1);
  }

  private long toOrderValue(long position) {
    return (position << ORDINAL_BIT_COUNT) | snapshotOrdinal;
  }

  /** Converts a value to its key, or a key to its value. */
  private long applyDirection(long value) {
    return descending ? ~value : value;
  }

  private static long computeFirstPosition(LeafContext context) {
    return context.getSnapshot().getLeaves().stream()
        .limit(context.getLeafIndex())
        .mapToLong(Leaf::getMaxDocument)
        .sum();
  }
}
