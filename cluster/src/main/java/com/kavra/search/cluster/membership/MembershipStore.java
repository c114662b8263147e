package com.kavra.search.cluster.membership;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.kavra.search.cluster.NodeEnvironment;
import com.kavra.search.cluster.membership.StoredMembership.ClosedGroup;
import com.kavra.search.cluster.metadata.CoalescedOperation;
import com.kavra.search.cluster.metadata.LocalClusterMap;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.GroupMembership;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.IndexRouting;
import com.kavra.search.replication.GroupId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the durable copy of the cluster map, and of the list of replicas that this node has
 * created. Confined to the control executor.
 */
final class MembershipStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(MembershipStore.class);

  /** How old the stored map may get through changes that do not concern this node's groups. */
  private static final Duration MAX_STORED_MAP_AGE = Duration.ofSeconds(30);

  /** The same for changes of partition owners, which come many times a second. */
  private static final Duration MAX_STORED_ROUTING_AGE = Duration.ofSeconds(1);

  private final NodeEnvironment environment;
  private final DataDirectory directory;
  private final LocalClusterMap localMap;
  private final ReplicaHost host;
  private final Runnable storeListener;
  private final CoalescedOperation<Void> store;
  private final SortedSet<GroupId> createdGroups;
  private final Map<GroupId, ClosedGroup> closedGroups = new TreeMap<>();
  private ClusterMap storedMap = ClusterMap.EMPTY;
  private Map<GroupId, GroupMembership> expectedGroups = Map.of();
  private long lastStoreNanos;

  /** {@code storeListener} runs whenever {@link #getStoredMap} may have changed. */
  MembershipStore(
      NodeEnvironment environment,
      DataDirectory directory,
      LocalClusterMap localMap,
      ReplicaHost host,
      Runnable storeListener) {
    this.environment = environment;
    this.directory = directory;
    this.localMap = localMap;
    this.host = host;
    this.storeListener = storeListener;
    store = new CoalescedOperation<>(environment.executor(), this::storeMap);
    createdGroups = new TreeSet<>(directory.getInitiallyCreatedGroups());
    directory.getInitiallyClosedGroups().forEach(group -> closedGroups.put(group.groupId(), group));
  }

  void start() {
    adoptStoredMap(directory.getInitialMap());
  }

  ClusterMap getStoredMap() {
    return storedMap;
  }

  /** Returns the groups that this node hosts according to the stored map. */
  Map<GroupId, GroupMembership> getExpectedGroups() {
    return expectedGroups;
  }

  boolean hasCreatedGroup(GroupId groupId) {
    return createdGroups.contains(groupId);
  }

  void addCreatedGroup(GroupId groupId) {
    if (createdGroups.add(groupId)) {
      requestStore();
    }
  }

  /** Completes when the removal is durable. */
  CompletableFuture<Void> removeCreatedGroup(GroupId groupId) {
    createdGroups.remove(groupId);
    return storeNewestMap();
  }

  @Nullable ClosedGroup findClosedGroup(GroupId groupId) {
    return closedGroups.get(groupId);
  }

  Map<GroupId, NodeId> getSurvivorsOfClosedGroups() {
    return new TreeMap<>(Maps.transformValues(closedGroups, ClosedGroup::survivor));
  }

  /** Completes when the addition is durable. */
  CompletableFuture<Void> addClosedGroup(ClosedGroup group) {
    closedGroups.put(group.groupId(), group);
    return storeNewestMap();
  }

  /** Completes when the removal is durable. */
  CompletableFuture<Void> removeClosedGroup(GroupId groupId) {
    return closedGroups.remove(groupId) != null ? storeNewestMap() : completedFuture(null);
  }

  CompletableFuture<Void> storeNewestMap() {
    return store.requestRun();
  }

  void storeMapIfNeeded() {
    ClusterMap map = localMap.getMap();
    if (map.getVersion() == storedMap.getVersion()) {
      return;
    }
    Map<GroupId, GroupMembership> groups = host.findHostedGroups(map, environment.getLocalNodeId());
    boolean concernsThisNode =
        storedMap.getVersion() == 0
            || !groups.keySet().equals(expectedGroups.keySet())
            || groups.entrySet().stream()
                .anyMatch(
                    entry -> !hasSameVoters(entry.getValue(), expectedGroups.get(entry.getKey())));
    if (concernsThisNode || getNanos() - lastStoreNanos >= computeMaxStoredAge(map).toNanos()) {
      requestStore();
    }
  }

  /** The stored map may be all that a recovery has, so it must not trail the shards by much. */
  private Duration computeMaxStoredAge(ClusterMap map) {
    if (!Iterables.elementsEqual(map.getRepositories(), storedMap.getRepositories())
        || !map.getSearchPipelines().equals(storedMap.getSearchPipelines())
        || !map.getRankingFiles().equals(storedMap.getRankingFiles())
        || !Iterables.elementsEqual(
            map.getTemplates().listAll(), storedMap.getTemplates().listAll())) {
      return Duration.ZERO;
    }
    Duration maxAge = MAX_STORED_MAP_AGE;
    for (IndexMetadata index : map.getIndices()) {
      IndexMetadata stored = storedMap.findIndex(index.id());
      IndexRouting routing = map.getRouting(index.id());
      IndexRouting storedRouting = storedMap.getRouting(index.id());
      if (stored == null
          || stored.open() != index.open()
          || stored.schema().epoch() != index.schema().epoch()
          || storedRouting.getGenerations().size() != routing.getGenerations().size()) {
        return Duration.ZERO;
      }
      if (storedRouting != routing) {
        maxAge = MAX_STORED_ROUTING_AGE;
      }
    }
    return maxAge;
  }

  private static boolean hasSameVoters(GroupMembership first, @Nullable GroupMembership second) {
    return second != null && first.withLeader(null).equals(second.withLeader(null));
  }

  private void requestStore() {
    store
        .requestRun()
        .exceptionally(
            failure -> {
              LOGGER.warn(
                  "Cannot store the cluster map: {}", KavraException.unwrap(failure).toString());
              return null;
            });
  }

  private CompletableFuture<Void> storeMap() {
    ClusterMap map = localMap.getMap();
    List<GroupId> groups = List.copyOf(createdGroups);
    List<ClosedGroup> closed = List.copyOf(closedGroups.values());
    lastStoreNanos = getNanos();
    return FileTask.submitTask(environment, () -> directory.writeMembership(map, groups, closed))
        .thenRun(() -> adoptStoredMap(map));
  }

  private void adoptStoredMap(ClusterMap map) {
    storedMap = map;
    expectedGroups = host.findHostedGroups(map, environment.getLocalNodeId());
    storeListener.run();
  }

  private long getNanos() {
    return environment.executor().getMonotonicNanos();
  }
}
