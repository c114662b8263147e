package com.kavra.search.engine.search.cache;

import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.CacheScope;
import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.model.ErrorType;
import com.kavra.search.scheduler.TimeSlice;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One task's access to one leaf and to the values derived from it. Confined to the task.
 *
 * <p>Loading a value may outlast a time slice. Then the context is <em>suspended</em>: it keeps the
 * unfinished loader and returns empty values. The caller discards what it built from them, and
 * repeats the same requests in the next slice.
 */
public final class LeafContext {
  /** The most memory that one task may hold for one leaf (I12). */
  private static final long MAX_RETAINED_BYTES = Runtime.getRuntime().maxMemory() / 4;

  private final CacheSession session;
  private final EngineSnapshot snapshot;
  private final int leafIndex;
  private final Leaf leaf;
  private final CacheScope scope;

  /** Every value that was requested, in order, so that a repetition needs no lookup. */
  private final List<LeafValue> values = new ArrayList<>();

  private int requestCount;
  private long retainedBytes;
  private TimeSlice slice = TimeSlice.UNLIMITED;
  private @Nullable Scratch scratch;
  private LeafKey.@Nullable Loader<? extends LeafValue> unfinishedLoader;
  private boolean hasLoaded;
  private boolean isSuspended;

  LeafContext(CacheSession session, EngineSnapshot snapshot, int leafIndex) {
    this.session = session;
    this.snapshot = snapshot;
    this.leafIndex = leafIndex;
    this.leaf = snapshot.getLeaves().get(leafIndex);
    this.scope = leaf.getCacheScope();
  }

  /** Returns a new context of the same leaf, for another sequence of requests. */
  public LeafContext createSibling() {
    return session.openLeaf(leafIndex);
  }

  /** Returns a value that searches can do without, if it is cached. */
  public <V extends LeafValue> @Nullable V findOptionalValue(CacheKey<V> key) {
    return session.findValue(scope, key);
  }

  /** Counts a request for a missing optional value, and returns whether to compute it. */
  public boolean isRecurring(CacheKey<?> key) {
    return session.getCache().recordRequest(scope, key);
  }

  /** Caches a value that searches can do without. */
  public <V extends LeafValue> void putOptionalValue(CacheKey<V> key, V value) {
    session.putValue(scope, key, value);
  }

  public EngineSnapshot getSnapshot() {
    return snapshot;
  }

  public Leaf getLeaf() {
    return leaf;
  }

  /** Returns the index of the leaf in its snapshot. */
  public int getLeafIndex() {
    return leafIndex;
  }

  /** Begins, or after a suspension begins again, the sequence of {@link #getValue} calls. */
  public void beginRequests(TimeSlice newSlice, Scratch newScratch) {
    slice = newSlice;
    scratch = newScratch;
    requestCount = 0;
    hasLoaded = false;
    isSuspended = false;
  }

  /** Returns whether a value since {@link #beginRequests} was an empty substitute. */
  public boolean isSuspended() {
    return isSuspended;
  }

  /** Suspends the context if its slice has expired, and returns whether it is suspended. */
  public boolean suspendIfExpired() {
    isSuspended |= slice.isExpired();
    return isSuspended;
  }

  /** Returns the value of {@code key}, or its empty value if the context is or gets suspended. */
  @SuppressWarnings("unchecked") // A repeated sequence has the same key at each position.
  public <V extends LeafValue> V getValue(LeafKey<V> key) {
    if (isSuspended) {
      return key.getEmptyValue();
    }
    if (requestCount == values.size()) {
      V value = unfinishedLoader != null ? null : findCachedValue(key);
      if (value == null) {
        value = load(key);
      }
      if (value == null) {
        isSuspended = true;
        return key.getEmptyValue();
      }
      values.add(value);
    }
    return (V) values.get(requestCount++);
  }

  @SuppressWarnings("unchecked") // The unfinished loader was created by an equal key.
  private <V extends LeafValue> @Nullable V load(LeafKey<V> key) {
    if (hasLoaded && slice.isExpired()) {
      return null;
    }
    hasLoaded = true;
    LeafKey.Loader<V> loader =
        unfinishedLoader != null ? (LeafKey.Loader<V>) unfinishedLoader : key.createLoader(this);
    V value;
    do {
      value = loader.advance(requireNonNull(scratch));
    } while (value == null && !slice.isExpired());
    unfinishedLoader = value == null ? loader : null;
    if (value != null) {
      retain(value);
      cacheValue(key, value);
    }
    return value;
  }

  private <V extends LeafValue> @Nullable V findCachedValue(LeafKey<V> key) {
    if (!leaf.isGrowing()) {
      return session.findValue(scope, key);
    }
    GrowingValue<V> growing =
        key.isCostly() ? session.findValue(scope, new GrowingValue.Key<>(key)) : null;
    return growing == null ? null : growing.findValue(leaf.getMaxDocument());
  }

  private <V extends LeafValue> void cacheValue(LeafKey<V> key, V value) {
    if (!leaf.isGrowing()) {
      session.putValue(scope, key, value);
    } else if (key.isCostly()) {
      GrowingValue.Key<V> growingKey = new GrowingValue.Key<>(key);
      GrowingValue<V> growing = session.findValue(scope, growingKey);
      if (growing == null) {
        session.putValue(scope, growingKey, new GrowingValue<>(leaf.getMaxDocument(), value));
      } else {
        growing.setValue(leaf.getMaxDocument(), value);
      }
    }
  }

  private void retain(LeafValue value) {
    retainedBytes += value.getMemoryBytes();
    if (retainedBytes > MAX_RETAINED_BYTES) {
      throw ErrorType.BUSY.createException(
          "the search needs more than %d bytes for the terms of one segment; use fewer clauses",
          MAX_RETAINED_BYTES);
    }
  }
}
