package com.kavra.search.engine.column;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.batch.StepwiseBuilder;
import com.kavra.search.engine.postings.set.DocumentSet;
import com.kavra.search.engine.postings.set.DocumentSetReader;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Builds a {@link SortedPrefix} from the latest values of a set's members. */
public final class SortedPrefixBuilder implements StepwiseBuilder<SortedPrefix> {
  private static final int BATCHES_PER_STEP = 16;

  private final DocumentSetReader members;
  private final UpdateLog log;
  private final long inversion;
  private final int maxSize;

  /** Read before any value, so every update that the values lack is at or past it. */
  private final long logPosition;

  // The members so far whose key is below endKey, and those keys.
  private final int[] documents;
  private final long[] keys;
  private int size;
  private long endKey = Long.MAX_VALUE;

  public SortedPrefixBuilder(DocumentSet set, UpdateLog log, boolean isDescending) {
    this.members = new DocumentSetReader(set);
    this.log = log;
    this.logPosition = log.getEndPosition();
    this.inversion = isDescending ? -1 : 0;
    this.maxSize = SortedPrefix.computeSize(set.getSize());
    this.documents = new int[2 * maxSize];
    this.keys = new long[documents.length];
  }

  @Override
  public @Nullable SortedPrefix advance(Scratch scratch) {
    VersionedArray.Reader column = log.column.openReader(VersionedArray.LATEST);
    int[] batch = scratch.borrowInts();
    long[] values = scratch.borrowLongs();
    for (int i = 0; i < BATCHES_PER_STEP && members.hasMore(); i++) {
      int count = members.readBatch(batch);
      column.gather(batch, count, values);
      addMembers(batch, values, count);
    }
    scratch.release(values);
    scratch.release(batch);
    return members.hasMore() ? null : createPrefix();
  }

  private void addMembers(int[] batch, long[] values, int count) {
    for (int i = 0; i < count; i++) {
      if ((values[i] ^ inversion) < endKey && values[i] != VersionedArray.ABSENT) {
        documents[size] = batch[i];
        keys[size++] = values[i] ^ inversion;
        if (size == documents.length) {
          removeExcess();
        }
      }
    }
  }

  /** Lowers {@link #endKey} until at most {@link #maxSize} members remain. */
  private void removeExcess() {
    long[] sortedKeys = Arrays.copyOf(keys, size);
    Arrays.sort(sortedKeys);
    endKey = sortedKeys[maxSize];
    size = 0;
    for (int i = 0; i < sortedKeys.length; i++) {
      documents[size] = documents[i];
      keys[size] = keys[i];
      size += keys[i] < endKey ? 1 : 0;
    }
  }

  private SortedPrefix createPrefix() {
    if (size > maxSize) {
      removeExcess();
    }
    int[] order = IntStream.range(0, size).toArray();
    LongArrays.quickSortIndirect(order, keys, 0, size);
    long[] bucketKeys = new long[Math.max(1, Math.ceilDiv(size, SortedPrefix.BUCKET_SIZE)) + 1];
    bucketKeys[0] = Long.MIN_VALUE;
    for (int bucket = 1; bucket < bucketKeys.length; bucket++) {
      int rank = bucket * SortedPrefix.BUCKET_SIZE;
      bucketKeys[bucket] = rank < size ? keys[order[rank]] : endKey;
    }
    Arrays.setAll(order, rank -> documents[order[rank]]);
    return new SortedPrefix(log, logPosition, inversion, order, bucketKeys);
  }
}
