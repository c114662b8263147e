package com.kavra.search.cluster.search.fanout;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.kavra.search.cluster.search.SearchEnvironment;
import com.kavra.search.cluster.search.query.QueryService;
import com.kavra.search.cluster.search.statistics.StatisticsService;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.scheduler.memory.MemoryBudget;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Shards of three replicas, each on a node of its own that has one worker. Searches arrive at
 * random times on every running node.
 */
final class WideCluster {
  private static final ParsedSearch SEARCH = ParsedSearch.parse("{\"size\":0}".getBytes(UTF_8));

  final ReadCluster cluster;
  final List<ReadNode> nodes;
  private final int shardCount;
  private final Duration taskTime;
  private final List<QueryService> services = new ArrayList<>();
  private final Multiset<String> sentTypeNames = HashMultiset.create();

  /** The nodes to which clients send searches. */
  final List<ReadNode> coordinators;

  /**
   * What the searches of one period have met.
   *
   * @param answeredLoad the answered searches, as a share of what healthy nodes can serve
   * @param wastedShare the share of the tasks that no answered search needed
   * @param messagesPerNodeAndSecond requests and one-way messages, without replies
   */
  record Period(
      double answeredLoad,
      double failedShare,
      double wastedShare,
      double p50Millis,
      double p99Millis,
      double messagesPerNodeAndSecond) {}

  WideCluster(int shardCount, Duration taskTime) {
    this(/* seed= */ 1, shardCount, taskTime);
  }

  WideCluster(long seed, int shardCount, Duration taskTime) {
    this.shardCount = shardCount;
    this.taskTime = taskTime;
    cluster = new ReadCluster(seed, 3 * shardCount);
    nodes = cluster.nodes;
    coordinators = new ArrayList<>(nodes);
    int generationCount = Math.ceilDiv(shardCount, ReadCluster.SLOT_COUNT);
    for (int i = 1; i < generationCount; i++) {
      cluster.startRollover().forEach(Runnable::run);
    }
    List<FakeShard> shards = new ArrayList<>();
    for (int i = 0; i < generationCount * ReadCluster.SLOT_COUNT; i++) {
      if (i < shardCount) {
        shards.add(cluster.addShard(3 * i));
      }
      PartitionId partition =
          new PartitionId(i / ReadCluster.SLOT_COUNT, i % ReadCluster.SLOT_COUNT);
      cluster.startMove(partition, shards.get(i % shardCount)).forEach(Runnable::run);
    }
    for (ReadNode node : nodes) {
      node.receiveMap();
      node.measureQueue();
      node.sliceDelay = taskTime;
      FakeSearcher searcher = new FakeSearcher();
      searcher.findsNothing = true;
      SearchEnvironment environment = node.createEnvironment(searcher);
      services.add(
          new QueryService(
              environment,
              node.dispatcher,
              node.server,
              new StatisticsService(environment, node.server)));
    }
    cluster.network.addListener(message -> sentTypeNames.add(message.typeName()));
  }

  /** Pauses {@code node} for {@code pause} in every {@code period} from now on. */
  void stallPeriodically(ReadNode node, Duration pause, Duration period) {
    node.process.pause();
    cluster.simulator.schedule(pause, node.process::resume);
    cluster.simulator.schedule(period, () -> stallPeriodically(node, pause, period));
  }

  /** Switches {@code node} between half and full speed, after {@code meanInterval} on average. */
  void halveSpeedInBursts(ReadNode node, Duration meanInterval) {
    node.sliceDelay = node.sliceDelay.equals(taskTime) ? taskTime.multipliedBy(2) : taskTime;
    cluster.simulator.schedule(
        drawInterval((double) meanInterval.toNanos()),
        () -> halveSpeedInBursts(node, meanInterval));
  }

  /**
   * Stalls the barriers of a random shard for {@code stall}, after {@code meanInterval} on average.
   * Its workers are idle meanwhile, and then get all waiting frames at once.
   */
  void stallBarriersAtRandom(Duration stall, Duration meanInterval) {
    int firstIndex = 3 * cluster.simulator.getRandom().nextInt(shardCount);
    long endNanos = cluster.simulator.getNowNanos() + stall.toNanos();
    nodes.subList(firstIndex, firstIndex + 3).forEach(node -> node.barrierStallEndNanos = endNanos);
    cluster.simulator.schedule(
        drawInterval((double) meanInterval.toNanos()),
        () -> stallBarriersAtRandom(stall, meanInterval));
  }

  /**
   * Offers {@code load} times what healthy nodes can serve for {@code duration}, and continues
   * until those searches have ended.
   */
  Period offerLoad(double load, Duration duration) {
    double capacityIntervalNanos = (double) taskTime.toNanos() / 3;
    long endNanos = cluster.simulator.getNowNanos() + duration.toNanos();
    int firstSliceCount = cluster.countSlices();
    sentTypeNames.clear();
    Outcomes outcomes = new Outcomes();
    while (cluster.simulator.getNowNanos() < endNanos) {
      startSearch(outcomes);
      cluster.simulator.runFor(drawInterval(capacityIntervalNanos / load));
    }
    int sliceCount = cluster.countSlices() - firstSliceCount;
    int messageCount = sentTypeNames.size();

    while (outcomes.latencies.size() + outcomes.failedCount < outcomes.startedCount) {
      startSearch(new Outcomes());
      cluster.simulator.runFor(drawInterval(capacityIntervalNanos / load));
    }
    List<Long> latencies = outcomes.latencies;
    Collections.sort(latencies);
    return new Period(
        latencies.size() * capacityIntervalNanos / (double) duration.toNanos(),
        (double) outcomes.failedCount / outcomes.startedCount,
        1 - (double) latencies.size() * shardCount / sliceCount,
        (double) latencies.get(latencies.size() / 2) / 1e6,
        (double) latencies.get(latencies.size() * 99 / 100) / 1e6,
        1e9 * messageCount / nodes.size() / (double) duration.toNanos());
  }

  private void startSearch(Outcomes outcomes) {
    ReadNode node = coordinators.get(cluster.simulator.getRandom().nextInt(coordinators.size()));
    QueryService service = services.get(nodes.indexOf(node));
    long startNanos = cluster.simulator.getNowNanos();
    outcomes.startedCount++;
    node.execute(
        () -> {
          try {
            service.checkAdmission("listings");
          } catch (KavraException _) {
            outcomes.failedCount++;
            return;
          }
          var _ =
              service
                  .search(() -> "listings", SEARCH, MemoryBudget.createUnlimited().openAccount())
                  .whenComplete(
                      (_, failure) -> {
                        if (failure == null) {
                          outcomes.latencies.add(cluster.simulator.getNowNanos() - startNanos);
                        } else {
                          outcomes.failedCount++;
                        }
                      });
        });
  }

  private Duration drawInterval(double meanNanos) {
    return Duration.ofNanos((long) (meanNanos * cluster.simulator.getRandom().nextExponential()));
  }

  private static final class Outcomes {
    private final List<Long> latencies = new ArrayList<>();
    private int startedCount;
    private int failedCount;
  }
}
