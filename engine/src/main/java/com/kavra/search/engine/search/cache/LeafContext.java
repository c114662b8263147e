package com.kavra.search.engine.search.cache;

import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.CacheScope;
import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.batch.StepwiseBuilder;
import com.kavra.search.model.mapping.NestedLevels;
import com.kavra.search.scheduler.CurrentTask;
import com.kavra.search.scheduler.TimeSlice;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One task's access to one leaf and to the values derived from it. Confined to the task.
 *
 * <p>Loading a value may outlast a time slice. Then the context is <em>suspended</em>: it keeps the
 * unfinished loader and returns empty values. The caller discards what it built from them, and
 * builds it again once {@link #resumeLoading} succeeds.
 */
public final class LeafContext {

  private final CacheSession session;

  private final int leafIndex;
  private final Leaf leaf;
  private final CacheScope scope;

  /** The values that this task has used, which the cache may not keep. */
  private final Map<LeafKey<?>, LeafValue> loadedValues = new HashMap<>();

  /** That of the documents of the same leaf. */
  private LeafContext root = this;

  private String level = NestedLevels.ROOT;

  /** Returns the context of this level in another leaf. It refers to no leaf. */
  private UnaryOperator<LeafContext> levelOpener = UnaryOperator.identity();

  private final SharedBuilds sharedBuilds;
  private TimeSlice slice = TimeSlice.UNLIMITED;
  private @Nullable Scratch scratch;
  private @Nullable Load<?> unfinishedLoad;
  private boolean hasLoaded;
  private boolean isSuspended;

  /** By nested level, the contexts of one leaf, which share the map. Null until one is opened. */
  private @Nullable Map<String, LeafContext> contextsByLevel;

  private record Load<V extends LeafValue>(LeafKey<V> key, StepwiseBuilder<V> loader) {}

  LeafContext(CacheSession session, int leafIndex, Leaf leaf) {
    this.session = session;

    this.leafIndex = leafIndex;
    this.leaf = leaf;
    this.scope = leaf.getCacheScope();
    this.sharedBuilds = new SharedBuilds(session.getCache());
  }

  /** Returns a value that searches can do without, if it is cached. */
  public <V extends LeafValue> @Nullable V findOptionalValue(CacheKey<V> key) {
    return session.findValue(scope, key);
  }

  /** Counts a request for a missing optional value, and returns whether to compute it. */
  public boolean isRecurring(CacheKey<?> key) {
    return session.getCache().recordRequest(scope, key);
  }

  /**
   * Returns whether the pool of {@code key} stays at most half full with {@code byteCount} more.
   */
  public boolean hasSpareCapacity(CacheKey<?> key, long byteCount) {
    return session.getCache().getPool(key).hasSpareCapacity(byteCount);
  }

  /** Returns whether the pool of {@code key} accepts a value of {@code byteCount}. */
  public boolean canCache(CacheKey<?> key, long byteCount) {
    return session.getCache().getPool(key).canHold(byteCount);
  }

  /** Caches a value that searches can do without. */
  public <V extends LeafValue> void putOptionalValue(CacheKey<V> key, V value) {
    session.putValue(scope, key, value);
  }

  /** Returns whether {@link #putBuiltValue} can add {@code byteCount} without evicting a value. */
  public boolean hasRoomForBuiltValue(long byteCount) {
    return session.getCache().hasRoomForBuiltValue(byteCount);
  }

  /** Like {@link #hasRoomForBuiltValue}, for a value that is cached and would grow. */
  public boolean hasRoomToExtendBuiltValue(long byteCount) {
    return session.getCache().hasRoomToExtendBuiltValue(byteCount);
  }

  /** Like {@link #hasRoomToExtendBuiltValue}, for additions that no search has asked for yet. */
  public boolean hasRoomToPrebuild() {
    return session.getCache().hasRoomToPrebuild();
  }

  /**
   * Caches a value that searches can do without, and that takes so long to build that ordinary
   * values must not evict it. It replaces the previous value of {@code key}.
   */
  public <V extends LeafValue> void putBuiltValue(CacheKey<V> key, V value) {
    session.putBuiltValue(scope, key, value);
  }

  /**
   * Returns the context of a nested level of the same leaf, or that of its documents. The former is
   * never suspended: a long load there is preempted. It is valid until the time slice ends.
   *
   * @param leafFactory creates the level's leaf, given the context of the documents of any leaf
   */
  public LeafContext openLevel(String level, Function<LeafContext, Leaf> leafFactory) {
    if (contextsByLevel == null) {
      contextsByLevel = new HashMap<>(Map.of(NestedLevels.ROOT, this));
    }

    LeafContext context = contextsByLevel.get(level);
    if (context == null) {
      context = new LeafContext(session, leafIndex, leafFactory.apply(root));
      context.levelOpener = other -> other.openLevel(level, leafFactory);
      context.contextsByLevel = contextsByLevel;
      context.root = root;
      context.level = level;
      context.slice = TimeSlice.PREEMPTIBLE;
      contextsByLevel.put(level, context);
    }
    context.scratch = root.scratch;
    return context;
  }

  /**
   * Returns the result of {@code step}, or null if it needs field data, in any level, that another
   * task is building. The time slice has then ended, and the next one starts after that build.
   */
  public <T> @Nullable T callRestartably(Supplier<T> step) {
    return root.sharedBuilds.callRestartably(slice, step);
  }

  /**
   * Returns field data that was not cached, in a leaf that does not grow. See {@link SharedBuilds}.
   *
   * @param request loads the same value, given the context of this level in another leaf. It must
   *     refer to no leaf.
   */
  public <V extends LeafValue> V buildSharedValue(
      CacheKey<V> key, Supplier<V> builder, Consumer<LeafContext> request) {
    return root.sharedBuilds.obtainValue(
        new SharedBuilds.Key(root.scope, level, key),
        () -> {
          V value = session.peekValue(scope, key);
          if (value == null) {
            value = builder.get();
            session.putBuiltValue(scope, key, value);
            if (value.getMemoryBytes() >= CacheWarmer.MIN_VALUE_BYTES) {
              putWarmer(key, request);
            }
          }
          return value;
        });
  }

  private void putWarmer(CacheKey<?> key, Consumer<LeafContext> request) {
    UnaryOperator<LeafContext> opener = levelOpener;
    root.scope.putWarmer(
        Map.entry(level, key),
        new CacheWarmer(
            session.getCache(),
            scope,
            key,
            root.leaf.getMaxDocument(),
            other -> request.accept(opener.apply(other))));
  }

  /** Returns a new context of another leaf of the snapshot, for its optional values only. */
  public LeafContext openSibling(int siblingIndex) {
    return session.openLeaf(siblingIndex);
  }

  /** Calls {@code supplier} on a background thread, or on this one if the cache has none. */
  public <T> CompletableFuture<T> supplyInBackground(Supplier<T> supplier) {
    try {
      return CompletableFuture.supplyAsync(supplier, session.getCache().getBuildExecutor());
    } catch (RejectedExecutionException _) {
      return CompletableFuture.completedFuture(supplier.get());
    }
  }

  public EngineSnapshot getSnapshot() {
    return session.getSnapshot();
  }

  SearchCache getCache() {
    return session.getCache();
  }

  public Leaf getLeaf() {
    return leaf;
  }

  /** Returns the index of the leaf in its snapshot. */
  public int getLeafIndex() {
    return leafIndex;
  }

  /** Returns the instance of {@code type} that the task shares among all leaves and time slices. */
  public <T> T getTaskValue(Class<T> type, Supplier<T> factory) {
    return session.getTaskValue(type, factory);
  }

  /**
   * Starts a time slice. Continues the unfinished load, if there is one, and returns whether values
   * can be requested.
   */
  public boolean resumeLoading(TimeSlice newSlice, Scratch newScratch) {
    slice = newSlice;
    scratch = newScratch;
    hasLoaded = false;
    isSuspended = unfinishedLoad != null && continueLoad(unfinishedLoad) == null;
    return !isSuspended;
  }

  /** Returns whether a value since {@link #resumeLoading} was an empty substitute. */
  public boolean isSuspended() {
    return isSuspended;
  }

  /** Suspends the context if its slice has expired, and returns whether it is suspended. */
  public boolean suspendIfExpired() {
    isSuspended |= slice.isExpired();
    return isSuspended;
  }

  /** Returns the value of {@code key}, or its empty value if the context is or gets suspended. */
  public <V extends LeafValue> V getValue(LeafKey<V> key) {
    if (isSuspended) {
      return key.getEmptyValue();
    }
    LeafValue known = loadedValues.get(key);
    if (known != null) {
      return key.getValueType().cast(known);
    }
    V value = findCachedValue(key);
    if (value == null && key.isSharedIn(level) && !leaf.isGrowing()) {
      value =
          buildSharedValue(
              key, () -> runLoader(key.createLoader(this)), other -> other.getValue(key));
    }
    if (value != null) {
      loadedValues.put(key, value);
    } else if (!hasLoaded || !slice.isExpired()) {
      value = continueLoad(new Load<>(key, key.createLoader(this)));
    }
    isSuspended = value == null;
    return value == null ? key.getEmptyValue() : value;
  }

  private <V> V runLoader(StepwiseBuilder<V> loader) {
    V value;
    do {
      CurrentTask.pollPreemption();
      value = loader.advance(requireNonNull(scratch));
    } while (value == null);
    return value;
  }

  private <V extends LeafValue> @Nullable V continueLoad(Load<V> load) {
    hasLoaded = true;
    V value;
    do {
      value = load.loader.advance(requireNonNull(scratch));
    } while (value == null && !slice.isExpired());
    unfinishedLoad = value == null ? load : null;
    if (value != null) {
      loadedValues.put(load.key, value);
      cacheValue(load.key, value);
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
      if (growing == null || !growing.trySetValue(leaf.getMaxDocument(), value)) {
        session.putValue(scope, growingKey, new GrowingValue<>(leaf.getMaxDocument(), value));
      }
    }
  }
}
