package com.kavra.search.cluster.planner;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.model.cluster.NodeState;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No step of a plan leaves a partition with fewer usable copies than its index asks for. */
final class PlannedCopyCountTest {
  @ParameterizedTest
  @CsvSource({
    "3, 3, 1", "3, 3, 3", "3, 6, 2", "5, 5, 1", "5, 5, 2", "5, 5, 5", "5, 2, 1", "6, 7, 3"
  })
  void copiesStayWhileOldNodesDrainAndSomeNewOnesFail(
      int copyCount, int joinerCount, int failingCount) {
    checkCopyCounts(copyCount, ", \"max_voters\": 3", joinerCount, failingCount);
    checkCopyCounts(copyCount, "", joinerCount, failingCount);
  }

  private static void checkCopyCounts(
      int copyCount, String voterSetting, int joinerCount, int failingCount) {
    PlacementModel model = new PlacementModel(1);
    model.addNodes(copyCount, 1);
    model.createIndex("{\"number_of_replicas\": %d%s}".formatted(copyCount - 1, voterSetting), 1);
    model.addNodes(joinerCount, 1);
    List<NodeInfo> nodes = model.getActiveNodes();
    nodes.reversed().stream()
        .limit(failingCount)
        .map(NodeInfo::id)
        .forEach(model.failingNodes::add);
    model.setState(nodes.subList(0, 2), NodeState.DRAINING);

    for (int step = 0; model.runStep(); step++) {
      assertThat(step).isLessThan(1000);
      ClusterMap map = model.getMap();
      for (ShardId shard : map.getRouting(model.getIndex().id()).getPartitionsByShard().keySet()) {
        assertThat(map.getShard(shard).getServingReplicas())
            .filteredOn(host -> !model.failingNodes.contains(host))
            .hasSizeGreaterThanOrEqualTo(copyCount);
      }
    }
  }
}
