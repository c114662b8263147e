package com.kavra.search.cluster.search.statistics;

import com.kavra.search.cluster.search.SearchEnvironment;
import com.kavra.search.cluster.search.fanout.ReadDispatcher;
import com.kavra.search.cluster.search.serving.Futures;
import com.kavra.search.cluster.search.statistics.ScheduleExchange.VersionId;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.transport.Lane;
import com.kavra.search.transport.MessageType;
import com.kavra.search.transport.OneWayMessageType;
import com.kavra.search.transport.Transport;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Builds statistics versions and spreads them to every node, until feature version 5.
 *
 * <p>The builder of an index is the first responsive replica of its first shard. That is a
 * convention to save work, not an election: two builders produce two versions, and the higher
 * number wins everywhere. The builder stages a new version on all nodes. If it would change scores,
 * they use it only after an {@link ActivationPoint}, on which {@link ScheduleExchange} makes them
 * agree. A node that was cut off gets it by comparing numbers with one of those replicas every few
 * seconds.
 *
 * <p>Confined to the executor, except for the methods that are not private.
 */
final class VersionExchange {
  private static final Logger LOGGER = LoggerFactory.getLogger(VersionExchange.class);

  private static final OneWayMessageType<Announcement> ANNOUNCE =
      new OneWayMessageType<>("statistics.announce", Codec.ofRecord(Announcement.class));

  private static final MessageType<StatisticsVersion, Boolean> INSTALL =
      createTransferType("statistics.install");
  private static final MessageType<StatisticsVersion, Boolean> STAGE =
      createTransferType("statistics.stage");

  private static final Duration COMPARISON_INTERVAL = Duration.ofSeconds(3);
  private static final Duration BUILD_REQUEST_INTERVAL = Duration.ofMillis(250);
  static final Duration INSTALL_TIMEOUT = Duration.ofSeconds(15);
  private static final int MAX_CONCURRENT_INSTALL_COUNT = 4;

  /** A node that has just started asks this many, because others may have restarted too. */
  private static final int SCHEDULE_SOURCE_COUNT = 3;

  /** A build is followed by a pause this many times as long, which bounds its share of the CPU. */
  private static final int PAUSE_MULTIPLE_OF_BUILD = 4;

  private static final Duration MAX_PAUSE = Duration.ofSeconds(20);

  /** Edits barely change the statistics of a large index whose size stays the same. */
  private static final Duration STEADY_INDEX_PAUSE = Duration.ofMinutes(2);

  private final Transport transport;
  private final SerialExecutor executor;
  private final SearchEnvironment environment;
  private final ReadDispatcher dispatcher;
  private final StatisticsReads reads;
  private final VersionStore store;
  private final ScheduleExchange schedules;
  private final RandomGenerator random;

  /** The indices for which a build is running, or the pause after one. */
  private final Set<IndexId> busyIndices = new HashSet<>();

  private final Set<IndexId> stagingIndices = new HashSet<>();
  private final Set<Installation> queuedInstallations = new LinkedHashSet<>();
  private final Set<Installation> runningInstallations = new HashSet<>();
  private boolean comparisonsStarted;

  /**
   * Tells a node which version the sender has.
   *
   * @param buildRequested whether the sender has found that version out of date
   */
  record Announcement(IndexId indexId, long versionNumber, boolean buildRequested) {}

  private record Installation(IndexId indexId, NodeId nodeId) {}

  VersionExchange(
      SearchEnvironment environment,
      ReadDispatcher dispatcher,
      StatisticsReads reads,
      VersionStore store) {
    this.environment = environment;
    this.dispatcher = dispatcher;
    this.reads = reads;
    this.store = store;
    transport = environment.transport();
    executor = environment.executor();
    random = environment.random();
    schedules = new ScheduleExchange(environment, store);
    transport.registerOneWay(
        ANNOUNCE, (sender, message) -> executor.execute(() -> handleAnnouncement(sender, message)));
    transport.register(INSTALL, (_, version) -> receiveVersion(version, store::installVersion));
    transport.register(STAGE, (_, version) -> receiveVersion(version, store::stageVersion));
    environment.mapSource().addListener(_ -> executor.execute(this::startComparisons));
  }

  /** Asks the builder for a version newer than this node's. Cheap to repeat, and thread-safe. */
  void requestBuild(IndexId indexId) {
    if (!store.tryBeginBuildRequest(indexId)) {
      return;
    }
    executor.schedule(BUILD_REQUEST_INTERVAL, () -> store.endBuildRequest(indexId));
    Announcement request = new Announcement(indexId, store.getVersionNumber(indexId), true);
    transport.sendOneWay(getBuilder(indexId), ANNOUNCE, request);
  }

  /** Completes, on any thread, when this node has a valid schedule of the index. */
  CompletableFuture<Void> awaitSchedule(IndexId indexId) {
    if (usesVersions(indexId) && store.needsFirstSchedule(indexId) && hasSchedules()) {
      fetchFirstSchedule(indexId);
    }
    return store.awaitSchedule(indexId);
  }

  /** Returns false before feature version 4, when each version takes effect at once. */
  boolean hasSchedules() {
    return getMap().getFeatureVersion().isAtLeast(FeatureVersion.V4);
  }

  private synchronized void fetchFirstSchedule(IndexId indexId) {
    if (store.needsFirstSchedule(indexId)) {
      schedules.fetchSchedule(
          indexId,
          Stream.concat(getBuilderCandidates(indexId).stream(), listPeers().stream())
              .filter(
                  peer -> !peer.equals(transport.getLocalNodeId()) && !dispatcher.isSuspected(peer))
              .distinct()
              .limit(SCHEDULE_SOURCE_COUNT)
              .toList());
    }
  }

  /** Starts to use the scheduled version if {@code shards} have passed its point. */
  void activateScheduledVersion(IndexId indexId, List<ShardProgress> shards) {
    ActivationPoint point = store.findPassedActivationPoint(indexId, shards);
    if (point != null) {
      activateVersion(indexId, point.versionNumber());
    }
  }

  /**
   * Starts to use the version that has {@code number}, if this node holds it. The builder tells the
   * nodes that have not searched since.
   */
  private void activateVersion(IndexId indexId, long number) {
    if (store.activateVersion(indexId, number)) {
      NodeId builder = getBuilder(indexId);
      List<NodeId> recipients =
          builder.equals(transport.getLocalNodeId()) ? listPeers() : List.of(builder);
      recipients.forEach(peer -> announceVersion(indexId, peer));
    }
  }

  private NodeId getBuilder(IndexId indexId) {
    return getBuilderCandidates(indexId).stream().findFirst().orElse(transport.getLocalNodeId());
  }

  private List<NodeId> getBuilderCandidates(IndexId indexId) {
    ClusterMap map = getMap();
    return map.getRouting(indexId).getPartitionsByShard().keySet().stream()
        .limit(1)
        .flatMap(shardId -> map.getShard(shardId).getServingReplicas().stream())
        .filter(nodeId -> map.isReachable(nodeId) && !dispatcher.isSuspected(nodeId))
        .toList();
  }

  private void startComparisons() {
    if (!comparisonsStarted && !getMap().getIndices().isEmpty()) {
      comparisonsStarted = true;
      compareVersions();
    }
  }

  private void compareVersions() {
    executor.schedule(COMPARISON_INTERVAL, this::compareVersions);
    for (IndexMetadata index : getMap().getIndices()) {
      List<NodeId> peers =
          getBuilderCandidates(index.id()).stream()
              .filter(nodeId -> !nodeId.equals(transport.getLocalNodeId()))
              .toList();
      if (!peers.isEmpty() && StatisticsVersion.isUsedBy(index)) {
        announceVersion(index.id(), peers.get(random.nextInt(peers.size())));
      }
    }
  }

  private void announceVersion(IndexId indexId, NodeId peer) {
    transport.sendOneWay(
        peer, ANNOUNCE, new Announcement(indexId, store.getVersionNumber(indexId), false));
  }

  private void handleAnnouncement(NodeId sender, Announcement announcement) {
    IndexId indexId = announcement.indexId();
    if (!usesVersions(indexId)) {
      return;
    }
    activateVersion(indexId, announcement.versionNumber());
    long localNumber = store.getVersionNumber(indexId);
    ActivationPoint point = store.findActivationPoint(indexId);
    if (announcement.versionNumber() < localNumber) {
      queueInstallation(new Installation(indexId, sender));
    } else if (announcement.buildRequested()) {
      buildVersion(indexId, announcement.versionNumber());
    } else if (announcement.versionNumber() > localNumber) {
      announceVersion(indexId, sender);
    } else if (point != null) {
      schedules.sendInvalidation(sender, new VersionId(indexId, point.versionNumber()));
    }
  }

  private CompletableFuture<Boolean> receiveVersion(
      StatisticsVersion version, Consumer<StatisticsVersion> consumer) {
    boolean indexKnown = usesVersions(version.getIndexId());
    if (indexKnown) {
      consumer.accept(version);
    }
    return CompletableFuture.completedFuture(indexKnown);
  }

  private void buildVersion(IndexId indexId, long supersededNumber) {
    ClusterMap map = getMap();
    IndexMetadata index = map.findIndex(indexId);
    if (index == null
        || !index.open()
        || stagingIndices.contains(indexId)
        || !busyIndices.add(indexId)) {
      return;
    }
    long startNanos = executor.getMonotonicNanos();
    // The clock only helps a cluster that has lost all versions; the lower bound gives the order.
    long number = Math.max(supersededNumber + 1, executor.getEpochMillis() << 16);
    long tieBreaker = random.nextInt(1 << 16);
    StatisticsVersion previous = store.findVersion(indexId);
    CorpusSummary previousSummary = previous == null ? CorpusSummary.EMPTY : previous.getSummary();
    reads
        .summarize(
            dispatcher.getPlan(map, index), /* isPaced= */ store.findUsableVersion(indexId) != null)
        .thenApplyAsync(
            summary ->
                summary.prepareVersion(
                    // A version that replaces exact counts must not change their scores.
                    servesState(previous, summary.getState())
                        ? previousSummary
                        : CorpusSummary.EMPTY,
                    store.computeAvailableBytes(indexId)),
            environment.scheduler().getBackgroundExecutor())
        .whenCompleteAsync(
            (summary, failure) -> {
              if (failure == null) {
                distributeVersion(new StatisticsVersion(indexId, number + tieBreaker, summary));
                Duration duration = Duration.ofNanos(executor.getMonotonicNanos() - startNanos);
                LOGGER
                    .atLevel(duration.toSeconds() > 0 ? Level.INFO : Level.DEBUG)
                    .log(
                        "Built statistics of {} documents of index {} in {} ms",
                        summary.documentCount(),
                        indexId,
                        duration.toMillis());
              } else {
                LOGGER.debug("Cannot build statistics for index {}", indexId, failure);
              }
              long pauseNanos =
                  PAUSE_MULTIPLE_OF_BUILD * (executor.getMonotonicNanos() - startNanos);
              executor.schedule(
                  failure == null && summary.isLargeAndSteadySince(previousSummary)
                      ? STEADY_INDEX_PAUSE
                      : Duration.ofNanos(Math.min(pauseNanos, MAX_PAUSE.toNanos())),
                  () -> busyIndices.remove(indexId));
            },
            executor);
  }

  private void distributeVersion(StatisticsVersion version) {
    IndexId indexId = version.getIndexId();
    stagingIndices.add(indexId);
    store.stageVersion(version);
    Futures.collectWithConcurrency(
            listPeers(),
            MAX_CONCURRENT_INSTALL_COUNT,
            peer ->
                transport
                    .send(peer, STAGE, version, INSTALL_TIMEOUT)
                    .handleAsync((_, _) -> peer, executor))
        .thenComposeAsync(_ -> planActivation(version), executor)
        .whenCompleteAsync(
            (_, failure) -> {
              stagingIndices.remove(indexId);
              if (failure != null) {
                LOGGER.debug("Cannot activate statistics for index {}", indexId, failure);
              }
            },
            executor);
  }

  /** Lets {@code version}, which every node has staged, take effect now or at the next write. */
  private CompletableFuture<Void> planActivation(StatisticsVersion version) {
    IndexId indexId = version.getIndexId();
    if (!hasSchedules()) {
      store.activateVersion(indexId, version.getNumber());
      listPeers().forEach(peer -> announceVersion(indexId, peer));
      return CompletableFuture.completedFuture(null);
    }
    return schedules.changeSchedule(
        new VersionId(indexId, version.getNumber()),
        listPeers(),
        () -> {
          ClusterMap map = getMap();
          return reads
              .readProgress(dispatcher.getPlan(map, map.getIndex(indexId)))
              .thenAcceptAsync(shards -> scheduleVersion(version, shards), executor);
        });
  }

  /** Assigns {@code version} to the states after {@code shards}, which no search has read. */
  private void scheduleVersion(StatisticsVersion version, List<ShardProgress> shards) {
    IndexId indexId = version.getIndexId();
    CorpusState state = CorpusState.of(shards);
    activateScheduledVersion(indexId, shards);
    // Exact counts have the values of a version of the same state.
    if (!servesState(store.findVersion(indexId), state)
        && version.getSummary().textChangeCounts().equals(state.textChangeCounts())) {
      store.activateVersion(indexId, version.getNumber());
    } else {
      store.scheduleStagedVersion(
          new ActivationPoint(indexId, version.getNumber(), state.textChangeCounts()));
    }
  }

  private boolean servesState(@Nullable StatisticsVersion version, CorpusState state) {
    return version != null
        && version.assessFreshness(state, hasSchedules()) != CorpusSummary.Freshness.MISLEADING;
  }

  private boolean usesVersions(IndexId indexId) {
    return StatisticsVersion.isUsedBy(getMap().findIndex(indexId));
  }

  private List<NodeId> listPeers() {
    return getMap().getNodes().stream()
        .filter(node -> node.reachable() && !node.id().equals(transport.getLocalNodeId()))
        .map(NodeInfo::id)
        .toList();
  }

  private static MessageType<StatisticsVersion, Boolean> createTransferType(String name) {
    return new MessageType<>(
        name,
        Lane.BULK,
        StatisticsVersion.CODEC,
        Codec.of((writer, known) -> writer.writeBoolean(known), reader -> reader.readBoolean()));
  }

  private void queueInstallation(Installation installation) {
    if (!runningInstallations.contains(installation)) {
      queuedInstallations.add(installation);
    }
    sendInstallations();
  }

  private void sendInstallations() {
    while (runningInstallations.size() < MAX_CONCURRENT_INSTALL_COUNT
        && !queuedInstallations.isEmpty()) {
      Installation installation = queuedInstallations.iterator().next();
      queuedInstallations.remove(installation);
      StatisticsVersion version = store.findVersion(installation.indexId());
      if (version != null) {
        runningInstallations.add(installation);
        transport
            .send(installation.nodeId(), INSTALL, version, INSTALL_TIMEOUT)
            .whenCompleteAsync(
                (_, _) -> {
                  runningInstallations.remove(installation);
                  sendInstallations();
                },
                executor);
      }
    }
  }

  private ClusterMap getMap() {
    return environment.mapSource().getMap();
  }
}
