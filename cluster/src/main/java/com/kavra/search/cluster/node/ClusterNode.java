package com.kavra.search.cluster.node;

import com.kavra.search.cluster.ClusterAdmin;
import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.cluster.NodeEnvironment;
import com.kavra.search.cluster.codebook.CodebookService;
import com.kavra.search.cluster.codebook.LocalCodebooks;
import com.kavra.search.cluster.comparison.ComparisonAdmin;
import com.kavra.search.cluster.comparison.ComparisonService;
import com.kavra.search.cluster.controller.ControllerClient;
import com.kavra.search.cluster.controller.ControllerService;
import com.kavra.search.cluster.health.CapacityMeter;
import com.kavra.search.cluster.health.NodeHealth;
import com.kavra.search.cluster.health.SlowNodeDetector;
import com.kavra.search.cluster.job.JobContext;
import com.kavra.search.cluster.job.JobService;
import com.kavra.search.cluster.job.LostJobCloser;
import com.kavra.search.cluster.membership.DataDirectory;
import com.kavra.search.cluster.membership.MembershipService;
import com.kavra.search.cluster.metadata.LocalClusterMap;
import com.kavra.search.cluster.metadata.MapExchange;
import com.kavra.search.cluster.metadata.MetadataReplica;
import com.kavra.search.cluster.metadata.SeedCheck;
import com.kavra.search.cluster.modelstore.ModelStore;
import com.kavra.search.cluster.move.MoveService;
import com.kavra.search.cluster.planner.SearchReplicaPlanner;
import com.kavra.search.cluster.ranking.RankingStore;
import com.kavra.search.cluster.recovery.ExpulsionCheck;
import com.kavra.search.cluster.recovery.RecoveryAdmin;
import com.kavra.search.cluster.recovery.RecoveryParticipant;
import com.kavra.search.cluster.search.SearchEnvironment;
import com.kavra.search.cluster.shard.LearnerUpdater;
import com.kavra.search.cluster.shard.MetadataMemoryLimiter;
import com.kavra.search.cluster.shard.ShardClient;
import com.kavra.search.cluster.shard.ShardService;
import com.kavra.search.cluster.shard.aggregation.WriteAggregator;
import com.kavra.search.cluster.shard.merge.MergeLeaseExchange;
import com.kavra.search.cluster.snapshot.BackupRunner;
import com.kavra.search.cluster.snapshot.DownloadService;
import com.kavra.search.cluster.snapshot.RepositoryAdmin;
import com.kavra.search.cluster.snapshot.SnapshotAdmin;
import com.kavra.search.cluster.snapshot.SnapshotContext;
import com.kavra.search.cluster.snapshot.UploadService;
import com.kavra.search.cluster.snapshot.repository.RepositoryFactory;
import com.kavra.search.cluster.snapshot.repository.RepositoryRoots;
import com.kavra.search.cluster.snapshot.store.S3Clients;
import com.kavra.search.cluster.write.WriteCoordinator;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.model.cluster.NodeState;
import com.kavra.search.replication.GroupId;
import com.kavra.search.replication.ReplicatedGroup;
import com.kavra.search.replication.group.ReplicationService;
import com.kavra.search.scheduler.SearchLoad;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.scheduler.memory.HeapAccounts;
import com.kavra.search.transport.FencedTransport;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The composition root of one node's protocol code, which the server and the simulation both run.
 * Thread-safe.
 *
 * <p>It creates two executors besides one writer for each shard replica. {@code control} owns the
 * map, membership and the controller. {@code write-coordinator} owns the client writes in flight.
 * The short timers of reads have an executor apart from these, so that planning never delays a
 * search.
 */
public final class ClusterNode {
  private static final Duration LEADERSHIP_TRANSFER_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration CHECKPOINT_TIMEOUT = Duration.ofSeconds(10);

  private final NodeEnvironment environment;
  private final SeedCheck seedCheck;
  private final MapExchange mapSource;
  private final ControllerClient admin;
  private final S3Clients s3Clients;
  private final RepositoryAdmin repositoryAdmin;
  private final SnapshotAdmin snapshotAdmin;
  private final RecoveryAdmin recoveryAdmin;
  private final ComparisonAdmin comparisonAdmin;
  private final RecoveryParticipant recoveryParticipant;
  private final ReplicationService replication;
  private final ShardService shardService;
  private final LocalReplicas replicas;
  private final MembershipService membership;
  private final ControllerService controllerService;
  private final WriteCoordinator writeCoordinator;
  private final SearchService searchService;
  private final JobService jobService;
  private final CodebookService codebookService;
  private final RankingStore rankingStore;
  private final WarmUpSource warmUpSource;
  private final NodeHealth health;
  private final SlowNodeDetector slowNodeDetector;
  private final CapacityMeter capacityMeter;

  private ClusterNode(NodeResources resources, NodeSettings settings, DataDirectory directory) {
    FencedTransport transport = resources.transport();
    Supplier<RandomGenerator> createRandom =
        () -> new SplittableRandom(resources.random().nextLong());
    SerialExecutor timerExecutor = resources.timerExecutor();
    environment =
        new NodeEnvironment(
            transport,
            resources.executors().createExecutor("control"),
            resources.fileExecutor(),
            createRandom.get());
    HeapAccounts heap = resources.scheduler().getHeapAccounts();
    replication =
        new ReplicationService(
            transport,
            resources.logFactory(),
            timerExecutor,
            resources.fileExecutor(),
            resources.scheduler()::estimateQueueDelayNanos,
            settings.replication(),
            heap.appliedEntries);
    replication.setSearchTrafficCheck(
        () -> resources.scheduler().getSearchLoad() != SearchLoad.IDLE);

    LocalClusterMap localMap =
        new LocalClusterMap(directory.getInitialMap(), environment.executor());
    updateReplication(localMap.getMap());
    localMap.addListener(this::updateReplication);
    MetadataReplica metadataReplica = new MetadataReplica(environment, replication, localMap);
    seedCheck = new SeedCheck(environment, localMap, settings.seeds());
    mapSource = new MapExchange(environment, localMap, metadataReplica, seedCheck);
    admin = new ControllerClient(environment, mapSource, seedCheck);

    ShardClient shardClient =
        new ShardClient(
            transport,
            mapSource,
            timerExecutor,
            replication.getPhaseTimes(),
            settings.shard().aggregationMode());
    WriteAggregator.start(transport, timerExecutor, heap.writeQueues);
    shardService =
        new ShardService(
            transport,
            replication,
            resources.engineFactory(),
            resources.fileExecutor(),
            settings.shard(),
            mapSource,
            heap.writeQueues);
    shardService.addOpenListener(
        replica -> MetadataMemoryLimiter.startChecks(replica, shardClient));
    LearnerUpdater.start(shardService, mapSource, environment.executor());
    MergeLeaseExchange.start(transport, shardService, mapSource, timerExecutor::getMonotonicNanos);
    ComparisonService.start(
        environment, mapSource, shardService, settings.shard().comparisonInterval());
    LostJobCloser.start(shardService, mapSource, environment.executor());
    comparisonAdmin = new ComparisonAdmin(mapSource, shardClient);
    LocalCodebooks codebooks =
        new LocalCodebooks(
            environment,
            mapSource,
            new ModelStore(
                environment,
                mapSource,
                ModelStore.Content.CODEBOOKS,
                directory.getModelDirectory()),
            resources.engineFactory().getCodebookCache());
    rankingStore = new RankingStore(environment, mapSource, admin, directory.getRankingDirectory());
    searchService =
        new SearchService(
            new SearchEnvironment(
                transport,
                timerExecutor,
                resources.scheduler(),
                resources.fileExecutor(),
                mapSource,
                resources.searcher(),
                codebooks,
                rankingStore,
                settings.waves(),
                settings.shard().tombstoneRetention(),
                createRandom.get()),
            shardService::findReplica);
    codebookService =
        new CodebookService(
            environment,
            mapSource,
            shardService,
            admin,
            codebooks,
            searchService.getNeighborReads(),
            resources.scheduler());
    writeCoordinator =
        new WriteCoordinator(
            heap,
            shardClient,
            mapSource,
            admin,
            searchService,
            resources.executors().createExecutor("write-coordinator"),
            resources.executors().createExecutor("slow-write-coordinator"),
            createRandom.get(),
            settings.write(),
            settings.shard().sessionIdleTimeout(),
            resources.scheduler()::getSearchLoad);
    warmUpSource = new WarmUpSource(environment, mapSource, shardService, searchService);
    health =
        new NodeHealth(
            environment.executor(),
            searchService::setServingShare,
            replication::setNodeHealthy,
            this::transferLeaderships);
    capacityMeter = new CapacityMeter(settings.controller().capacityWindow());
    slowNodeDetector = new SlowNodeDetector(environment, mapSource, health, shardClient);
    resources
        .engineFactory()
        .setIncomingBytesSupplier(replication.getFileTransfer()::getIncomingBytes);
    directory.getDeletionReserve().offerSpace(replication.getFileTransfer());
    MoveService.start(
        shardService,
        shardClient,
        transport,
        replication.getFileTransfer(),
        resources.fileExecutor(),
        searchService.getReplay()::replayForMove);

    replicas =
        new LocalReplicas(
            environment,
            resources,
            replication,
            metadataReplica,
            shardService,
            health,
            capacityMeter);
    s3Clients = new S3Clients(settings.s3Clients());
    SnapshotContext snapshotContext =
        new SnapshotContext(
            environment,
            mapSource,
            new RepositoryFactory(new RepositoryRoots(settings.repositoryRoots()), s3Clients));
    UploadService.start(snapshotContext, shardService, resources.engineFactory());
    DownloadService.start(snapshotContext, shardService);
    repositoryAdmin = new RepositoryAdmin(snapshotContext, admin);
    snapshotAdmin = new SnapshotAdmin(snapshotContext, admin);
    controllerService =
        new ControllerService(
            environment,
            settings.controller(),
            localMap,
            metadataReplica,
            seedCheck,
            shardClient,
            new BackupRunner(snapshotContext, shardClient, settings.shard().tombstoneRetention()));
    membership =
        new MembershipService(
            environment,
            directory,
            localMap,
            mapSource,
            replicas,
            settings.node().toNodeInfo(directory.getNodeId()),
            settings.seeds(),
            slowNodeDetector::recordSyncTime);
    recoveryAdmin = new RecoveryAdmin(environment, mapSource, admin, shardClient);
    recoveryParticipant =
        new RecoveryParticipant(
            environment,
            directory,
            localMap,
            mapSource,
            membership,
            shardService,
            shardClient,
            replicas::findGroup);
    jobService =
        new JobService(
            new JobContext(
                environment.getLocalNodeId(),
                resources.executors().createExecutor("jobs"),
                resources.executors().createExecutor("job-writes"),
                mapSource,
                admin,
                shardClient,
                searchService,
                searchService.getGetService(),
                searchService.getChangeFeed(),
                writeCoordinator::write,
                resources.scheduler().getMemoryBudget()),
            createRandom.get());
  }

  /**
   * Starts a node on {@code directory}, whose node id must be that of the transport. Returns at
   * once; requests fail with a 503 until the node has joined.
   */
  public static ClusterNode start(
      NodeResources resources, NodeSettings settings, DataDirectory directory) {
    ClusterNode node = new ClusterNode(resources, settings, directory);
    node.environment
        .executor()
        .execute(
            () -> {
              node.recoveryParticipant.start();
              node.controllerService.start();
              node.jobService.start();
              node.codebookService.start();
              node.rankingStore.start();
              node.membership.start(node.replicas::getReports);
              node.seedCheck.getSupersession().thenAccept(node.membership::leaveEmptyCluster);
              node.seedCheck.start();
              ExpulsionCheck.start(
                  resources.transport(), node.mapSource, resources.timerExecutor());
            });
    return node;
  }

  public NodeEnvironment getEnvironment() {
    return environment;
  }

  /** Returns whether this node belongs to the cluster of its seeds. */
  public boolean hasJoined() {
    return seedCheck.isPassed()
        && mapSource.getMap().findNode(environment.getLocalNodeId()) != null;
  }

  public ClusterMapSource getMapSource() {
    return mapSource;
  }

  public ClusterAdmin getAdmin() {
    return admin;
  }

  public RepositoryAdmin getRepositoryAdmin() {
    return repositoryAdmin;
  }

  public SnapshotAdmin getSnapshotAdmin() {
    return snapshotAdmin;
  }

  public ComparisonAdmin getComparisonAdmin() {
    return comparisonAdmin;
  }

  public RecoveryAdmin getRecoveryAdmin() {
    return recoveryAdmin;
  }

  public WriteCoordinator getWriteCoordinator() {
    return writeCoordinator;
  }

  public JobService getJobService() {
    return jobService;
  }

  public ReplicationService getReplicationService() {
    return replication;
  }

  public RankingStore getRankingStore() {
    return rankingStore;
  }

  public SearchService getSearchService() {
    return searchService;
  }

  public WarmUpSource getWarmUpSource() {
    return warmUpSource;
  }

  public NodeHealth getHealth() {
    return health;
  }

  public CapacityMeter getCapacityMeter() {
    return capacityMeter;
  }

  public SlowNodeDetector getSlowNodeDetector() {
    return slowNodeDetector;
  }

  /** Returns this node's replica of a shard or of the metadata group, or null if none is open. */
  public @Nullable ReplicatedGroup<?> findGroup(GroupId groupId) {
    return replicas.findGroup(groupId);
  }

  public ShardService getShardService() {
    return shardService;
  }

  /**
   * Completes, with the reason, when the node has stopped because its disk cannot be trusted (I11).
   * The owner then closes the resources, opens the data directory again, and starts a new node.
   */
  public CompletableFuture<String> getIdentityLoss() {
    return membership.getIdentityLoss();
  }

  /**
   * Hands over the groups that this node leads, writes checkpoints so that the next start replays
   * little, and closes the replicas. The first two steps have time limits. Never fails.
   */
  public CompletableFuture<Void> stop() {
    codebookService.stop();
    return runOptionalStep(LEADERSHIP_TRANSFER_TIMEOUT, this::transferLeaderships)
        .thenCompose(_ -> runOptionalStep(CHECKPOINT_TIMEOUT, replicas::writeCheckpoints))
        .thenComposeAsync(_ -> membership.stop(), environment.executor())
        .thenRun(s3Clients::close);
  }

  private void updateReplication(ClusterMap map) {
    replication.setFeatureVersion(map.getFeatureVersion());
    replication
        .getFileTransfer()
        .shareRateLimit(
            SearchReplicaPlanner.countCopyingNodesOnHost(map, environment.getLocalNodeId()));
    replication.setSupersededNodes(
        map.getNodes().stream()
            .filter(node -> node.state() == NodeState.SUPERSEDED)
            .map(NodeInfo::id)
            .collect(Collectors.toSet()));
  }

  private CompletableFuture<Void> transferLeaderships() {
    return replicas.resignLeaderships(mapSource.getMap());
  }

  /** Completes when {@code step} has succeeded, has failed, or has run for {@code timeout}. */
  private CompletableFuture<Void> runOptionalStep(
      Duration timeout, Supplier<CompletableFuture<Void>> step) {
    CompletableFuture<Void> completion =
        environment.executor().submit(step).exceptionally(_ -> null);
    environment.executor().schedule(timeout, () -> completion.complete(null));
    return completion;
  }
}
