package com.kavra.search.server.metrics;

import static java.util.Objects.requireNonNullElse;

import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.cluster.GenerationLoad;
import com.kavra.search.cluster.health.CapacityMeter;
import com.kavra.search.cluster.health.HealthView;
import com.kavra.search.cluster.membership.NodeCapacity;
import com.kavra.search.cluster.node.SearchService;
import com.kavra.search.cluster.search.fanout.FanOutMetrics;
import com.kavra.search.cluster.search.query.QueryMetrics;
import com.kavra.search.cluster.shard.ShardReplica;
import com.kavra.search.cluster.shard.ShardReport;
import com.kavra.search.cluster.shard.ShardService;
import com.kavra.search.cluster.snapshot.SnapshotAdmin;
import com.kavra.search.engine.EngineStatistics;
import com.kavra.search.engine.search.cache.SearchCache;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.cluster.SnapshotJob;
import com.kavra.search.scheduler.SearchClass;
import com.kavra.search.scheduler.memory.MemoryBudget;
import com.kavra.search.scheduler.workers.ClassMetrics;
import com.kavra.search.scheduler.workers.CoreScheduler;
import com.kavra.search.server.http.ResponseCounts;
import com.kavra.search.server.metrics.NodeStatistics.Replica;
import com.kavra.search.server.metrics.NodeStatistics.SearchClassUsage;
import com.kavra.search.transport.MessageCounts;
import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;

/** Reads the counters of a node's components. Nothing is computed between calls. Thread-safe. */
public record StatisticsCollector(
    String nodeName,
    ClusterMapSource mapSource,
    SnapshotAdmin snapshots,
    CoreScheduler scheduler,
    SearchService searches,
    SearchCache cache,
    WriteMetrics writes,
    ShardService shards,
    MessageCounts messageCounts,
    CapacityMeter capacityMeter,
    Readiness readiness,
    ResponseCounts responseCounts,
    Supplier<SecurityStatus> securityStatus,
    Path dataDirectory) {

  ResourceUsage collectResourceUsage() {
    var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    return new ResourceUsage(
        scheduler.getHeapAccounts(),
        searches.getPointsInTime().getUsage(),
        responseCounts.getOpenConnectionCount(),
        system.getOpenFileDescriptorCount(),
        system.getMaxFileDescriptorCount(),
        securityStatus.get(),
        shards.getPhaseTimes(),
        messageCounts,
        responseCounts.getCallerCounts(),
        requireNonNullElse(capacityMeter.findCapacity(), NodeCapacity.ZERO));
  }

  NodeStatistics collectStatistics() {
    ClusterMap map = mapSource.getMap();
    List<Replica> replicas =
        shards.getReplicas().stream().map(replica -> describeReplica(replica, map)).toList();
    return new NodeStatistics(
        nodeName,
        readiness.getState() == Readiness.State.READY,
        new NodeStatistics.Disk(
            dataDirectory.toFile().getUsableSpace(), dataDirectory.toFile().getTotalSpace()),
        responseCounts.getCounts(),
        ProcessMonitor.readUsage(),
        describeRequests(),
        describeSearches(),
        writes.getStatistics(),
        new NodeStatistics.Indexing(
            scheduler.isIndexingPaused(),
            replicas.stream().mapToLong(Replica::bufferedDocuments).sum(),
            replicas.stream().mapToLong(Replica::bufferBytes).sum(),
            replicas.stream().mapToLong(Replica::indexingLagMillis).max().orElse(0)),
        describeCluster(map),
        replicas);
  }

  NodeStatistics.Cluster describeCluster(ClusterMap map) {
    HealthView view = readiness.healthMonitor().getView();
    return new NodeStatistics.Cluster(
        map.getVersion(),
        map.getNodes().size(),
        view.unreachableNodeCount(),
        map.getMoves().size(),
        view.health(),
        view.hasController(),
        view.unavailableShards().size(),
        map.getSnapshotJobs().stream().filter(SnapshotJob::isActive).count(),
        snapshots.getLastFailureEpochMillis(),
        view.problems());
  }

  private NodeStatistics.Requests describeRequests() {
    MemoryBudget budget = scheduler.getMemoryBudget();
    return new NodeStatistics.Requests(
        budget.getUsedBytes(),
        budget.getLimitBytes(),
        budget.getRefusalCount(),
        scheduler.getOverrunCount());
  }

  private NodeStatistics.Search describeSearches() {
    Map<String, SearchClassUsage> classes = new LinkedHashMap<>();
    for (SearchClass searchClass : SearchClass.values()) {
      classes.put(searchClass.name().toLowerCase(Locale.ROOT), describeClass(searchClass));
    }
    SearchCache.Statistics cacheUsage = cache.getStatistics();
    FanOutMetrics fanOut = searches.getFanOutMetrics();
    return new NodeStatistics.Search(
        classes.values().stream().mapToLong(SearchClassUsage::cpuNanos).sum(),
        classes,
        fanOut.subRequests().sum(),
        fanOut.hedgedSubRequests().sum(),
        fanOut.failovers().sum(),
        fanOut.redirects().sum(),
        fanOut.frames().sum(),
        fanOut.frameItems().sum(),
        fanOut.followUps().sum(),
        fanOut.deferredItems().sum(),
        fanOut.forwardedSearches().sum(),
        fanOut.returnedSearches().sum(),
        searches.getOpenReadCount(),
        searches.getStatistics().getExactRoundCount(),
        /* statisticsVersions= */ 0,
        new NodeStatistics.Cache(
            cacheUsage.hitCount(),
            cacheUsage.missCount(),
            cacheUsage.rankingHitCount(),
            cacheUsage.rankingMissCount(),
            cacheUsage.evictionCount(),
            cacheUsage.usedBytes(),
            cacheUsage.capacityBytes()));
  }

  private SearchClassUsage describeClass(SearchClass searchClass) {
    QueryMetrics queries = searches.getQueryMetrics(searchClass);
    ClassMetrics tasks = scheduler.getMetrics(searchClass);
    return new SearchClassUsage(
        NodeStatistics.Histogram.copyOf(queries.latency()),
        queries.rejectedSearches().sum()
            + (searchClass == SearchClass.SIMPLE ? responseCounts.getShedSearchCount() : 0),
        queries.failedSearches().sum(),
        queries.repeatedSearches().sum(),
        queries.wrongGuesses().sum(),
        queries.searchesWithFollowUps().sum(),
        NodeStatistics.Histogram.copyOf(tasks.queueDelay()),
        tasks.cpuNanos().sum(),
        scheduler.getQueuedCount(searchClass),
        tasks.completedTasks().sum(),
        tasks.rejectedTasks().sum(),
        tasks.cancelledTasks().sum(),
        tasks.demotedTasks().sum(),
        tasks.deferredTasks().sum());
  }

  private static Replica describeReplica(ShardReplica replica, ClusterMap map) {
    ShardReport report = replica.getReport();
    ShardInfo shard = map.findShard(report.shardId());
    EngineStatistics engine = report.engine();
    long slowestAppliedIndex =
        replica.getGroup().getFollowerProgress().stream()
            .mapToLong(follower -> follower.appliedIndex())
            .reduce(report.appliedIndex(), Math::min);
    return new Replica(
        shard == null ? "" : map.getIndex(shard.indexId()).name(),
        report.shardId().value(),
        report.group().isLeader(),
        report.group().term(),
        report.appliedIndex(),
        report.appliedIndex() - slowestAppliedIndex,
        report.generations().stream().mapToLong(GenerationLoad::documentCount).sum(),
        engine.bufferDocumentCount(),
        engine.bufferBytes(),
        engine.indexingLagMillis(),
        engine.segmentCount(),
        engine.pendingMergeCount(),
        engine.diskBytes());
  }
}
