package com.kavra.search.cluster.search.fanout;

import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.cluster.ranking.RankingSource;
import com.kavra.search.cluster.search.SearchEnvironment;
import com.kavra.search.cluster.search.WaveSettings;
import com.kavra.search.cluster.search.protocol.ReadMessages;
import com.kavra.search.cluster.search.protocol.ReadRequest;
import com.kavra.search.cluster.search.protocol.ReadResponse;
import com.kavra.search.cluster.search.serving.ActiveRead;
import com.kavra.search.cluster.search.serving.ReadServer;
import com.kavra.search.cluster.search.serving.ShardView;
import com.kavra.search.cluster.shard.ReadableReplica;
import com.kavra.search.cluster.shard.state.ShardSnapshot;
import com.kavra.search.engine.search.ResumableTask;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.replication.simulated.SimulatedProcess;
import com.kavra.search.scheduler.Scheduler;
import com.kavra.search.scheduler.SearchClass;
import com.kavra.search.scheduler.SearchTask;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.scheduler.TimeSlice;
import com.kavra.search.scheduler.memory.MemoryBudget;
import com.kavra.search.scheduler.overload.LoadShedder;
import com.kavra.search.scheduler.overload.WorkerLoad;
import com.kavra.search.scheduler.overload.WorkerLoadMeter;
import com.kavra.search.transport.Lane;
import com.kavra.search.transport.MessageType;
import com.kavra.search.transport.Transport;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/** One simulated node that coordinates and serves reads of {@link FakeShard}s. */
final class ReadNode implements ClusterMapSource, Scheduler {
  private static final Codec<Finding> FINDING_CODEC = Codec.ofRecord(Finding.class);

  /** The request is the number of one-millisecond slices that each shard works for. */
  private static final MessageType<ReadRequest<Integer>, ReadResponse<List<Finding>>> READ =
      ReadMessages.createReadType(
          "test.read",
          Lane.INTERACTIVE,
          Codec.of((writer, count) -> writer.writeVarInt(count), reader -> reader.readVarInt()),
          Codec.of(
              (writer, findings) -> writer.writeList(findings, FINDING_CODEC::write),
              reader -> reader.readList(FINDING_CODEC::read)));

  final NodeId id;
  final SimulatedProcess process;
  final Transport transport;
  final ReadDispatcher dispatcher;
  final ReadServer server;
  ClusterMap map;
  Duration barrierDelay = Duration.ofMillis(1);

  /** No barrier passes before this time. */
  long barrierStallEndNanos;

  Duration sliceDelay = Duration.ofMillis(1);
  boolean overloaded;

  /** Replaces the measured load unless null. */
  WorkerLoad reportedLoad;

  boolean refusesOneCost;
  boolean completesTasksAtOnce;

  /** Whether a measured queue is that of a costly level, which is not checked on the HTTP head. */
  boolean hasOnlyCostlyTasks;

  /** Whether slices run one after another, so that tasks queue. */
  boolean hasOneWorker;

  Duration overloadDelay = Duration.ofMillis(40);
  boolean coordinatesExpensiveReads;
  boolean requiresPromptRelease;
  boolean receivesMapConfirmations = true;
  IntPredicate isShapeRefused = _ -> false;
  int sliceCount;
  int barrierCount;
  int pendingTaskCount;
  final Set<Integer> taskShapes = new HashSet<>();
  final Set<Object> searchKeys = new HashSet<>();
  int mapConfirmationCount;
  long reservedBytesPerAttempt;
  MemoryBudget memoryBudget = MemoryBudget.createUnlimited();

  private final List<Consumer<ClusterMap>> mapListeners = new ArrayList<>();
  private final Map<FakeShard, ReadableReplica> replicas = new HashMap<>();
  private final ReadCluster cluster;
  private final SerialExecutor executor;
  private final Queue<SearchTask> queuedTasks = new ArrayDeque<>();
  private final Queue<Long> submissionTimes = new ArrayDeque<>();
  private LoadShedder loadShedder;
  private WorkerLoadMeter loadMeter;
  private long pastIdleNanos;
  private long lastSliceEndNanos;

  /** What a read saw of one partition. */
  record Finding(PartitionId partition, long writeCount) {}

  ReadNode(ReadCluster cluster, NodeId id) {
    this.cluster = cluster;
    this.id = id;
    map = cluster.map;
    process = cluster.simulator.startProcess(id.toString());
    executor = process.createSerialExecutor();
    transport = cluster.network.startTransport(process, id, id.toString());
    dispatcher = new ReadDispatcher(transport, executor, this, this, cluster.simulator.getRandom());
    server = new ReadServer(transport, executor, this, this, this::findReplica);
    server.register(READ, ReadNode::serveRead);
  }

  SearchEnvironment createEnvironment(FakeSearcher searcher) {
    return new SearchEnvironment(
        transport,
        process.createSerialExecutor(),
        this,
        process.getFileExecutor(),
        this,
        searcher,
        _ -> CompletableFuture.completedFuture(Optional.empty()),
        RankingSource.NONE,
        WaveSettings.DEFAULT,
        /* tombstoneRetention= */ Duration.ofSeconds(1),
        cluster.simulator.getRandom());
  }

  /** Runs {@code task} in the node's process, so not while that is paused. */
  void execute(Runnable task) {
    executor.execute(task);
  }

  /** Installs the cluster's newest map, and passes it to the listeners. */
  void receiveMap() {
    map = cluster.map;
    mapListeners.forEach(listener -> listener.accept(map));
  }

  /** Reads the whole index. Every result is pinned, as that of a search would be. */
  CompletableFuture<List<Finding>> read(int slicesPerShard, Duration timeout) {
    return dispatcher.runRead(
        timeout,
        (scope, currentMap) -> {
          scope.reserveReply(reservedBytesPerAttempt);
          if (coordinatesExpensiveReads) {
            scope.markExpensive();
          }
          if (requiresPromptRelease) {
            scope.requirePromptRelease();
          }
          return readIndex(scope, currentMap, slicesPerShard);
        });
  }

  /** Reads the whole index as one part of {@code scope}. */
  CompletableFuture<List<Finding>> readIndex(
      ReadScope scope, ClusterMap currentMap, int slicesPerShard) {
    return scope
        .readPartitions(
            dispatcher.getPlan(currentMap, currentMap.getIndex(ReadCluster.INDEX_ID)),
            new ReadOperation<>(READ, _ -> slicesPerShard))
        .thenApply(
            replies -> {
              dispatcher.recordRound(ReadCluster.INDEX_ID, replies);
              return replies.stream().flatMap(reply -> reply.body().stream()).toList();
            });
  }

  private static CompletableFuture<List<Finding>> serveRead(ActiveRead read, int slicesPerShard) {
    read.pinSnapshots(Duration.ofSeconds(1), "context");
    return read.submitTaskForEachView(
            SearchClass.SIMPLE, index -> new ScanTask(read.getViews().get(index), slicesPerShard))
        .thenApply(findings -> findings.stream().flatMap(List::stream).toList());
  }

  private ReadableReplica findReplica(ShardId shardId) {
    FakeShard shard = cluster.shards.get(shardId.value());
    if (!shard.location.replicas().contains(id)) {
      return null;
    }
    return replicas.computeIfAbsent(shard, this::openReplica);
  }

  private ReadableReplica openReplica(FakeShard shard) {
    return new ReadableReplica() {
      @Override
      public CompletableFuture<Void> awaitReadBarrier() {
        barrierCount++;
        CompletableFuture<Void> barrier = new CompletableFuture<>();
        long stallNanos = Math.max(0, barrierStallEndNanos - cluster.simulator.getNowNanos());
        executor.schedule(barrierDelay.plusNanos(stallNanos), () -> barrier.complete(null));
        return barrier;
      }

      @Override
      public ShardSnapshot acquireSnapshot() {
        return shard.acquireSnapshot();
      }
    };
  }

  @Override
  public void submit(SearchTask task, SearchClass searchClass, int affinityKey) {
    if (completesTasksAtOnce) {
      task.runSlice(TimeSlice.UNLIMITED);
      task.complete();
      return;
    }
    if (!hasOneWorker) {
      executor.schedule(sliceDelay, () -> runSlice(task));
      return;
    }
    queuedTasks.add(task);
    submissionTimes.add(executor.getMonotonicNanos());
    if (queuedTasks.size() == 1) {
      pastIdleNanos += executor.getMonotonicNanos() - lastSliceEndNanos;
      startQueuedSlice();
    }
  }

  private void startQueuedSlice() {
    if (loadMeter != null) {
      loadMeter.recordWait(executor.getMonotonicNanos() - submissionTimes.element());
    }
    executor.schedule(sliceDelay, this::runQueuedSlice);
  }

  private void runQueuedSlice() {
    runSlice(queuedTasks.element());
    lastSliceEndNanos = executor.getMonotonicNanos();
    queuedTasks.remove();
    submissionTimes.remove();
    while (!queuedTasks.isEmpty() && queuedTasks.element().isCancelled()) {
      queuedTasks.element().abort(new CancellationException());
      queuedTasks.remove();
      submissionTimes.remove();
    }
    if (!queuedTasks.isEmpty()) {
      startQueuedSlice();
    }
  }

  private void runSlice(SearchTask task) {
    if (task.isCancelled()) {
      task.abort(new CancellationException());
      return;
    }
    sliceCount++;
    taskShapes.add(task.computeShape());
    searchKeys.add(task.getSearchKey());
    boolean isFinished;
    try {
      isFinished = task.runSlice(() -> true);
    } catch (ArithmeticException e) {
      // Tests inject only this type. Any other fails them.
      task.abort(e);
      return;
    }
    if (isFinished) {
      task.complete();
    } else {
      submit(task, SearchClass.SIMPLE, /* affinityKey= */ 0);
    }
  }

  /** Makes the node report the delay of its one worker's queue, and detect an overload from it. */
  void measureQueue() {
    hasOneWorker = true;
    loadShedder = new LoadShedder(Duration.ofMillis(20), executor.getMonotonicNanos());
    loadMeter =
        new WorkerLoadMeter(
            /* workerCount= */ 1,
            () ->
                pastIdleNanos
                    + (queuedTasks.isEmpty()
                        ? executor.getMonotonicNanos() - lastSliceEndNanos
                        : 0),
            () -> loadShedder.isShedding(executor.getMonotonicNanos()),
            executor.getMonotonicNanos());
  }

  @Override
  public WorkerLoad getWorkerLoad() {
    if (reportedLoad != null) {
      return reportedLoad;
    }
    if (loadMeter != null) {
      return loadMeter.getLoad(executor.getMonotonicNanos());
    }
    return overloaded ? new WorkerLoad(100, overloadDelay.toNanos(), 0, true) : WorkerLoad.IDLE;
  }

  @Override
  public MemoryBudget getMemoryBudget() {
    return memoryBudget;
  }

  @Override
  public void addPendingTasks(int delta) {
    pendingTaskCount += delta;
  }

  @Override
  public boolean shouldShedLoad(int shape) {
    if (loadShedder != null) {
      return loadShedder.shouldReject(
          estimateQueueDelayNanos(), LoadShedder.Tolerance.BURST, executor.getMonotonicNanos());
    }
    return overloaded || refusesOneCost || isShapeRefused.test(shape);
  }

  @Override
  public boolean shouldShedLoad() {
    return overloaded || (isSheddingLoad() && shouldShedLoad(/* shape= */ 0));
  }

  @Override
  public boolean isCostlyBacklog(int shape) {
    return !overloaded && loadShedder == null;
  }

  @Override
  public boolean isSheddingLoad() {
    return overloaded
        || (loadShedder != null
            && !hasOnlyCostlyTasks
            && loadShedder.isShedding(executor.getMonotonicNanos()));
  }

  @Override
  public long estimateQueueDelayNanos() {
    if (loadShedder != null) {
      return queuedTasks.size() * sliceDelay.toNanos();
    }

    return overloaded || refusesOneCost ? overloadDelay.toNanos() : 0;
  }

  @Override
  public Executor getIndexingExecutor() {
    throw new UnsupportedOperationException();
  }

  @Override
  public Executor getBackgroundExecutor() {
    return executor;
  }

  @Override
  public void setIndexingPaused(boolean paused) {
    throw new UnsupportedOperationException();
  }

  @Override
  public ClusterMap getMap() {
    return map;
  }

  @Override
  public CompletableFuture<ClusterMap> refreshMap() {
    if (cluster.controllerRunning) {
      map = cluster.map;
    }
    return CompletableFuture.completedFuture(map);
  }

  @Override
  public CompletableFuture<ClusterMap> confirmLatestMap() {
    mapConfirmationCount++;
    return receivesMapConfirmations ? refreshMap() : new CompletableFuture<>();
  }

  @Override
  public CompletableFuture<ClusterMap> awaitNewerMap(long version, Duration timeout) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void addListener(Consumer<ClusterMap> listener) {
    mapListeners.add(listener);
  }

  private static final class ScanTask implements ResumableTask<List<Finding>> {
    private final ShardView view;
    private final List<Finding> findings = new ArrayList<>();
    private int remainingSlices;

    ScanTask(ShardView view, int sliceCount) {
      this.view = view;
      remainingSlices = sliceCount;
    }

    @Override
    public boolean run(TimeSlice slice) {
      FakeShard.Content content = (FakeShard.Content) view.snapshot().engine();
      findings.clear();
      for (PartitionId partition : view.partitions().toList()) {
        findings.add(new Finding(partition, content.getWriteCount(partition)));
      }
      return --remainingSlices == 0;
    }

    @Override
    public List<Finding> getResult() {
      return findings;
    }
  }
}
