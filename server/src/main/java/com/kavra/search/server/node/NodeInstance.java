package com.kavra.search.server.node;

import com.google.common.io.Closer;
import com.kavra.search.cluster.health.HealthMonitor;
import com.kavra.search.cluster.membership.DataDirectory;
import com.kavra.search.cluster.membership.NodeDescription;
import com.kavra.search.cluster.node.ClusterNode;
import com.kavra.search.cluster.node.NodeResources;
import com.kavra.search.cluster.node.SerialExecutorFactory;
import com.kavra.search.engine.search.LeafSearcher;
import com.kavra.search.engine.search.cache.SearchCache;
import com.kavra.search.engine.storage.LeafEngineFactory;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.replication.legacy.MigratingLogFactory;
import com.kavra.search.replication.log.LogFactory;
import com.kavra.search.replication.raft.RaftLogFactory;
import com.kavra.search.replication.raft.RaftSettings;
import com.kavra.search.scheduler.JvmThreads;
import com.kavra.search.scheduler.memory.HeapAccount;
import com.kavra.search.scheduler.memory.HeapAccounts;
import com.kavra.search.scheduler.workers.CoreScheduler;
import com.kavra.search.server.admin.ClusterEndpoints;
import com.kavra.search.server.admin.ComparisonEndpoints;
import com.kavra.search.server.admin.RecoveryEndpoints;
import com.kavra.search.server.admin.UpgradeEndpoints;
import com.kavra.search.server.console.ConsoleRoutes;
import com.kavra.search.server.http.ResponseCounts;
import com.kavra.search.server.http.Router;
import com.kavra.search.server.http.connection.HttpServer;
import com.kavra.search.server.metrics.MonitoringApi;
import com.kavra.search.server.metrics.Readiness;
import com.kavra.search.server.metrics.StatisticsCollector;
import com.kavra.search.server.metrics.StopAnnouncement;
import com.kavra.search.server.metrics.WriteMetrics;
import com.kavra.search.server.rest.RestApi;
import com.kavra.search.server.rest.cluster.DocumentCounter;
import com.kavra.search.server.rest.document.WriteEndpoints;
import com.kavra.search.server.rest.job.JobEndpoints;
import com.kavra.search.server.rest.ranking.RankingEndpoints;
import com.kavra.search.server.rest.search.PointInTimeEndpoints;
import com.kavra.search.server.rest.snapshot.RepositoryEndpoints;
import com.kavra.search.server.rest.snapshot.SnapshotEndpoints;
import com.kavra.search.server.warmup.NodeWarmUp;
import com.kavra.search.transport.Compatibility;
import com.kavra.search.transport.FencedTransport;
import com.kavra.search.transport.MessageCounts;
import com.kavra.search.transport.NettyTransport;
import com.kavra.search.transport.Transport;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The sockets, threads and services of one node identity, from start to stop. */
final class NodeInstance implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeInstance.class);
  // The drain outlasts the default timeout of a request, and a whole stop ends within 60 s.
  private static final Duration HTTP_DRAIN_TIMEOUT = Duration.ofSeconds(26);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(22);

  private final Closer closer;
  private final ClusterNode clusterNode;
  private final NodeSecurity security;
  private final HttpServer httpServer;
  private final StopAnnouncement stopAnnouncement;
  private final HealthMonitor healthMonitor;

  private NodeInstance(NodeConfig config, CompletableFuture<Void> stopRequest, Closer closer)
      throws IOException {
    this.closer = closer;
    NodeDescription node = config.getNode();
    security = closer.register(new NodeSecurity(config));
    SecureRandom random = new SecureRandom();
    MigratingLogFactory.markDataDirectory(config.dataDirectory());
    DataDirectory directory =
        DataDirectory.open(config.dataDirectory(), node, config.bootstrap(), random);
    if (directory.getInitialMap().getVersion() == 0
        && config.settings().seeds().isEmpty()
        && directory.readFormerPeerAddresses().isEmpty()) {
      throw new IOException(
          "data.directory [%s] holds no usable member, and cluster.seeds names no node to join"
              .formatted(config.dataDirectory()));
    }

    Path recordDirectory =
        SharedMemory.openDirectory(
            SharedMemory.ROOT, config.dataDirectory(), directory.getNodeId());
    if (recordDirectory != null) {
      directory.openEpochRecord(recordDirectory, config.settings().seeds());
    }

    long fingerprint = AnalysisFingerprint.computeFingerprint();
    AnalysisFingerprint.claimDirectory(
        config.dataDirectory(), fingerprint, config.allowsUnicodeChange());

    ExecutorService fileExecutor = createThreadPool("kavra-file-", closer);
    ExecutorService writeHelperExecutor = createThreadPool("kavra-write-helper-", closer);
    ThreadExecutorFactory executors = new ThreadExecutorFactory();
    closer.register(executors::close);
    IdleMemoryReleaser.startIfEnabled(executors);
    CoreScheduler scheduler = CoreScheduler.start(config.scheduler());
    closer.register(scheduler::close);
    JvmThreads.configureScheduling();
    NettyTransport sockets =
        NettyTransport.start(
            directory.getNodeId(),
            new InetSocketAddress(config.bindHost(), node.transportPort()),
            InetSocketAddress.createUnresolved(node.host(), node.transportPort()),
            config.security().findTlsFiles());
    closer.register(sockets::close);
    security.startReloading(sockets);
    Consumer<ClusterMap> updateCompatibility =
        map ->
            sockets.setCompatibility(
                Compatibility.create(
                    map.getVersion() == 0
                        ? FeatureVersion.MIN_ROLLING
                        : map.getRequiredFeatureVersion(),
                    config.allowsUnicodeChange() ? Compatibility.ANY_FINGERPRINT : fingerprint));
    updateCompatibility.accept(directory.getInitialMap());
    FencedTransport transport = new FencedTransport(sockets);

    SearchCache cache = SearchCache.createDefault(scheduler.getBackgroundExecutor());
    HeapAccounts heap = scheduler.getHeapAccounts();
    heap.registerCache(cache::getUsedBytes, cache::limitCapacity);
    closer.register(heap.installAsCurrent());
    LeafEngineFactory engines =
        new LeafEngineFactory(
            writeHelperExecutor,
            scheduler.getIndexingExecutor(),
            scheduler.getBackgroundExecutor(),
            fileExecutor,
            scheduler::createBackgroundPacer,
            config.engine().withMergeJitter(random),
            heap);
    NodeResources resources =
        new NodeResources(
            transport,
            executors,
            sockets.getTimerExecutor(),
            fileExecutor,
            scheduler,
            createLogFactory(transport, executors, fileExecutor, recordDirectory, random, heap.log),
            engines,
            new LeafSearcher(cache),
            new JvmProcessMeter(scheduler, executors),
            random);
    clusterNode = ClusterNode.start(resources, config.settings(), directory);
    closer.register(this::stopClusterNode);
    // Before its replicas open, or they would accept leaderships.
    clusterNode.getHealth().beginWarmUp();
    clusterNode.getMapSource().addListener(updateCompatibility);
    // Covers a map that arrived before the listener was added.
    clusterNode
        .getEnvironment()
        .executor()
        .execute(() -> updateCompatibility.accept(clusterNode.getMapSource().getMap()));
    new HeapUsageSampler(clusterNode, heap, executors.createExecutor("heap")).startSampling();

    closer.register(
        CpuLossMeter.start(
            sample ->
                clusterNode
                    .getEnvironment()
                    .executor()
                    .execute(() -> sample.reportTo(clusterNode))));
    ResponseCounts responseCounts =
        new ResponseCounts(clusterNode.getHealth().getSearchOutcomes()::recordResponse);
    stopAnnouncement =
        new StopAnnouncement(
            clusterNode.getHealth(), config.stopDelay(), config.isStopDelayConfigured());
    healthMonitor =
        HealthMonitor.start(
            clusterNode.getEnvironment(),
            clusterNode.getMapSource(),
            clusterNode.getReplicationService()::listAwaitedVoters);
    Router router =
        createRouter(
            config, clusterNode, scheduler, cache, responseCounts, sockets.getMessageCounts());
    NodeWarmUp warmUp =
        closer.register(
            new NodeWarmUp(clusterNode, healthMonitor, router, scheduler, config.dataDirectory()));
    warmUp.awaitStartup(stopRequest);
    httpServer = HttpServer.start(security.getHttpConfig(), router, scheduler, responseCounts);
    closer.register(httpServer::close);
    LOGGER.info(
        "Node [{}] {} serves HTTP on port {} and its transport on port {}",
        node.name(),
        directory.getNodeId(),
        node.httpPort(),
        node.transportPort());
  }

  /**
   * Starts everything, or leaves nothing running. {@code stopRequest} ends the wait for the
   * warm-up.
   */
  static NodeInstance start(NodeConfig config, CompletableFuture<Void> stopRequest)
      throws IOException {
    Closer closer = Closer.create();
    try {
      return new NodeInstance(config, stopRequest, closer);
    } catch (IOException | RuntimeException e) {
      closer.close();
      throw e;
    }
  }

  CompletableFuture<String> getIdentityLoss() {
    return clusterNode.getIdentityLoss();
  }

  /**
   * Finishes the requests in flight, hands over leadership, and stops in reverse order of starting.
   */
  @Override
  public void close() throws IOException {
    if (!getIdentityLoss().isDone()) {
      stopAnnouncement.announceAndWait();
    }
    httpServer.drain(HTTP_DRAIN_TIMEOUT);
    closer.close();
  }

  private void stopClusterNode() {
    clusterNode
        .stop()
        .orTimeout(STOP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .exceptionally(
            failure -> {
              LOGGER.warn(
                  "Stopping without having closed every replica; the next start recovers from the logs",
                  failure);
              return null;
            })
        .join();
  }

  private static LogFactory createLogFactory(
      Transport transport,
      SerialExecutorFactory executors,
      Executor fileExecutor,
      @Nullable Path recordDirectory,
      RandomGenerator random,
      HeapAccount logAccount) {
    RaftSettings settings = RaftSettings.DEFAULT;
    return new MigratingLogFactory(
        new RaftLogFactory(
            transport,
            executors.createExecutor("raft-timer"),
            fileExecutor,
            recordDirectory,
            random.nextLong(),
            settings,
            logAccount),
        settings.storage(),
        fileExecutor);
  }

  private static ExecutorService createThreadPool(String namePrefix, Closer closer) {
    ExecutorService pool =
        Executors.newCachedThreadPool(Thread.ofPlatform().name(namePrefix, 0).daemon().factory());
    closer.register(pool::shutdown);
    return pool;
  }

  private Router createRouter(
      NodeConfig config,
      ClusterNode node,
      CoreScheduler scheduler,
      SearchCache cache,
      ResponseCounts responseCounts,
      MessageCounts messageCounts)
      throws IOException {
    String nodeName = config.getNode().name();
    WriteMetrics writeMetrics = new WriteMetrics(node.getWriteCoordinator());
    Router router = new Router();
    JobEndpoints jobEndpoints =
        new JobEndpoints(
            node.getJobService(), node.getSearchService(), config.remoteReindexAllowlist());
    jobEndpoints.registerLiveReindex(router);
    RestApi.register(
        router,
        nodeName,
        node.getMapSource(),
        node.getAdmin(),
        new WriteEndpoints(
            writeMetrics::writeDocuments,
            node.getWriteCoordinator()::checkAdmission,
            node.getMapSource()::getMap,
            writeMetrics::countInvalidItems),
        jobEndpoints,
        node.getSearchService(),
        node.getSearchService().getPointsInTime());
    ClusterEndpoints.register(
        router, node.getMapSource(), node.getAdmin(), new DocumentCounter(node.getSearchService()));
    new PointInTimeEndpoints(node.getSearchService().getPointsInTime()).register(router);
    new RepositoryEndpoints(node.getMapSource(), node.getRepositoryAdmin()).register(router);
    new SnapshotEndpoints(node.getMapSource(), node.getSnapshotAdmin()).register(router);
    new RecoveryEndpoints(node.getRecoveryAdmin()).register(router);
    new ComparisonEndpoints(node.getComparisonAdmin()).register(router);
    new UpgradeEndpoints(node.getAdmin()).register(router);
    new RankingEndpoints(
            node.getMapSource(), node.getAdmin(), node.getRankingStore(), node.getSearchService())
        .register(router);
    MonitoringApi.register(
        router,
        new StatisticsCollector(
            nodeName,
            node.getMapSource(),
            node.getSnapshotAdmin(),
            scheduler,
            node.getSearchService(),
            cache,
            writeMetrics,
            node.getShardService(),
            messageCounts,
            node.getCapacityMeter(),
            new Readiness(node, healthMonitor, stopAnnouncement),
            responseCounts,
            security::getStatus,
            config.dataDirectory()));
    ConsoleRoutes.register(router);
    return router;
  }
}
