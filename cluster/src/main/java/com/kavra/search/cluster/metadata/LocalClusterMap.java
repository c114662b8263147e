package com.kavra.search.cluster.metadata;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.engine.analysis.SynonymSizes;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.model.cluster.MapUpdate;
import com.kavra.search.model.mapping.AnalysisSettings;
import com.kavra.search.model.mapping.AnalyzerSizes;
import com.kavra.search.scheduler.SerialExecutor;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The newest cluster map that this node has, and the recent updates that led to it. Every update
 * that reaches it is committed, so its source does not matter and the version only grows.
 *
 * <p>{@link #getMap} and {@link #addListener} are thread-safe. The rest is confined to the control
 * executor.
 */
public final class LocalClusterMap {
  private static final int MAX_RETAINED_UPDATES = 256;
  private static final int MAX_RETAINED_BYTES = 2 << 20;

  /** The two updates of a schema change are kept at any size, or each would send the whole map. */
  private static final int MIN_RETAINED_UPDATES = 2;

  private final SerialExecutor executor;
  private final Deque<RetainedUpdate> recentUpdates = new ArrayDeque<>();
  private final List<Consumer<ClusterMap>> listeners = new CopyOnWriteArrayList<>();
  private final Set<Waiter> waiters = new LinkedHashSet<>();
  private volatile ClusterMap map;
  private long retainedBytes;

  private record RetainedUpdate(
      MapUpdate update,
      int encodedBytes,
      long memoryBytes,
      List<AnalysisSettings> analysisSettings) {}

  private record Waiter(Predicate<ClusterMap> condition, CompletableFuture<ClusterMap> result) {}

  public LocalClusterMap(ClusterMap initialMap, SerialExecutor executor) {
    this.map = initialMap;
    this.executor = executor;
  }

  public ClusterMap getMap() {
    return map;
  }

  public void addListener(Consumer<ClusterMap> listener) {
    listeners.add(listener);
  }

  /** Applies those of {@code updates} that advance the map, and ignores the others. */
  public void applyUpdates(List<MapUpdate> updates) {
    long baseVersion = map.getVersion();
    long version = baseVersion;
    // A new map copies each table that changes, so all updates are applied as one.
    List<MapChange> changes = new ArrayList<>();
    List<MapUpdate> acceptedUpdates = new ArrayList<>();
    for (MapUpdate update : updates) {
      boolean isWholeMap = update.baseVersion() == 0;
      if (update.version() > version && (isWholeMap || update.baseVersion() == version)) {
        if (isWholeMap) {
          baseVersion = 0;
          changes.clear();
        }
        version = update.version();
        changes.addAll(update.changes());
        acceptedUpdates.add(update);
      }
    }
    if (!acceptedUpdates.isEmpty()) {
      ClusterMap newMap = map.apply(new MapUpdate(baseVersion, version, changes));
      acceptedUpdates.forEach(this::retainUpdate);
      checkState(
          map.getVersion() == 0 || newMap.getClusterId() == map.getClusterId(),
          "received a map of cluster %s, but this node belongs to cluster %s",
          newMap.getClusterId(),
          map.getClusterId());
      map = newMap;
      notifyListeners(newMap);
    }
  }

  /**
   * Returns what a node at {@code version} lacks: recent updates if they suffice, else the whole
   * map.
   */
  public List<MapUpdate> getUpdatesSince(long version) {
    return findRecentUpdates(version, Long.MAX_VALUE).orElseGet(() -> List.of(map.toUpdate()));
  }

  /** Returns the updates after {@code version}, if all are retained and fit {@code maxBytes}. */
  Optional<List<MapUpdate>> findRecentUpdates(long version, long maxBytes) {
    if (version >= map.getVersion()) {
      return Optional.of(List.of());
    }
    List<MapUpdate> missingUpdates = new ArrayList<>();
    long missingBytes = 0;
    for (RetainedUpdate retained : recentUpdates.reversed()) {
      missingUpdates.add(retained.update());
      missingBytes += retained.encodedBytes();
      if (retained.update().baseVersion() == version && missingBytes <= maxBytes) {
        return Optional.of(missingUpdates.reversed());
      }
    }
    return Optional.empty();
  }

  /**
   * Completes with the first map that satisfies {@code condition}, or with the current one after
   * {@code timeout}.
   */
  public CompletableFuture<ClusterMap> awaitMap(Predicate<ClusterMap> condition, Duration timeout) {
    if (condition.test(map)) {
      return completedFuture(map);
    }
    CompletableFuture<ClusterMap> result = new CompletableFuture<>();
    Waiter waiter = new Waiter(condition, result);
    waiters.add(waiter);
    SerialExecutor.ScheduledTask timer = executor.schedule(timeout, () -> result.complete(map));
    return result.whenComplete(
        (_, _) -> {
          timer.cancel();
          waiters.remove(waiter);
        });
  }

  private void retainUpdate(MapUpdate update) {
    if (update.baseVersion() == 0) {
      recentUpdates.clear();
      retainedBytes = 0;
      return;
    }
    int encodedBytes = MapUpdate.CODEC.encode(update).length;
    List<AnalysisSettings> analysisSettings = listAnalysisSettings(update);
    long memoryBytes =
        encodedBytes
            + analysisSettings.stream().mapToLong(AnalyzerSizes::estimateExpansionBytes).sum();
    recentUpdates.add(new RetainedUpdate(update, encodedBytes, memoryBytes, analysisSettings));
    retainedBytes += memoryBytes;
    while (recentUpdates.size()
        > (retainedBytes + sumSynonymGrowthBytes() > MAX_RETAINED_BYTES
            ? MIN_RETAINED_UPDATES
            : MAX_RETAINED_UPDATES)) {
      retainedBytes -= recentUpdates.removeFirst().memoryBytes();
    }
  }

  /** The growth is known only once the analyzers are built, which follows their update. */
  private long sumSynonymGrowthBytes() {
    return recentUpdates.stream()
        .flatMap(retained -> retained.analysisSettings().stream())
        .mapToLong(SynonymSizes::getKnownGrowthBytes)
        .sum();
  }

  /** The analyzers of a replaced definition stay cached while it is reachable. */
  private static List<AnalysisSettings> listAnalysisSettings(MapUpdate update) {
    return update.changes().stream()
        .flatMap(
            change ->
                switch (change) {
                  case MapChange.PutIndex put -> Stream.of(put.index());
                  case MapChange.PutSchemaChange put -> put.change().updatedIndices().stream();
                  default -> Stream.<IndexMetadata>empty();
                })
        .map(index -> index.schema().analysis())
        .toList();
  }

  private void notifyListeners(ClusterMap newMap) {
    listeners.forEach(listener -> listener.accept(newMap));
    waiters.stream()
        .filter(waiter -> waiter.condition().test(newMap))
        .toList()
        .forEach(waiter -> waiter.result().complete(newMap));
  }
}
