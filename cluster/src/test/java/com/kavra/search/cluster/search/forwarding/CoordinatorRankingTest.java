package com.kavra.search.cluster.search.forwarding;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.kavra.search.cluster.search.fanout.ReadPlan;
import com.kavra.search.cluster.search.protocol.PartitionSet;
import com.kavra.search.cluster.search.protocol.ShardTarget;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.model.cluster.NodeState;
import com.kavra.search.model.mapping.IndexSettings;
import com.kavra.search.model.mapping.Mapping;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CoordinatorRankingTest {
  private static final int NODE_COUNT = 160;

  @ParameterizedTest
  @CsvSource({"52,3,21", "52,3,42", "52,3,54", "13,12,27"})
  void coordinatorsAreSpreadOverShardsAndShareTheirZones(
      int shardCount, int copyCount, int coordinatorCount) {
    SplittableRandom random = new SplittableRandom(1);
    List<NodeInfo> nodes =
        IntStream.range(0, NODE_COUNT)
            .mapToObj(
                i ->
                    new NodeInfo(
                        new NodeId(random.nextLong()),
                        "node-" + i,
                        "zone-" + i % 3,
                        "host-" + i,
                        0,
                        0,
                        NodeState.ACTIVE,
                        true))
            .toList();
    ClusterMap map =
        ClusterMap.EMPTY.applyChanges(nodes.stream().map(MapChange.PutNode::new).toList());
    List<ReadPlan.Route> routes =
        IntStream.range(0, shardCount)
            .mapToObj(
                shard ->
                    new ReadPlan.Route(
                        new ShardTarget(
                            new ShardId(shard),
                            PartitionSet.copyOf(List.of(new PartitionId(0, shard))),
                            ShardTarget.NO_FENCE),
                        nodes.subList(shard * copyCount, (shard + 1) * copyCount).stream()
                            .map(NodeInfo::id)
                            .toList()))
            .toList();
    IndexMetadata index =
        IndexMetadata.create(new IndexId(1), "listings", 0, IndexSettings.DEFAULTS, Mapping.EMPTY);
    CoordinatorRanking ranking = new CoordinatorRanking(map, new ReadPlan(index, 0, routes));

    Multiset<NodeId> originCounts = HashMultiset.create();
    for (NodeInfo origin : nodes) {
      List<Coordinator> pair = ranking.selectCoordinators(origin, coordinatorCount);
      assertThat(pair)
          .doesNotHaveDuplicates()
          .allMatch(coordinator -> map.getNode(coordinator.nodeId()).zone().equals(origin.zone()));
      originCounts.add(pair.isEmpty() ? origin.id() : pair.getFirst().nodeId());
    }

    assertThat(originCounts.elementSet()).hasSize(coordinatorCount);
    assertThat(originCounts.entrySet())
        .allMatch(
            entry -> Math.abs(entry.getCount() - (double) NODE_COUNT / coordinatorCount) < 1.1);
    assertThat(routes)
        .allMatch(
            route ->
                route.replicas().stream().filter(originCounts::contains).count()
                    <= Math.ceilDiv(coordinatorCount, shardCount));
  }
}
