package com.kavra.search.cluster.planner;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.membership.NodeDescription;
import com.kavra.search.model.cluster.IndexPlacement;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.model.cluster.NodeInfo;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Layouts after nodes restart with another {@code node.zone}. */
final class ZoneChangeTest {
  private final PlacementModel model = new PlacementModel(1);

  @ParameterizedTest
  @CsvSource({"6, true", "6, false", "12, true", "12, false"})
  void replicasAreSpreadAgainAndUseEveryNode(int nodeCount, boolean plansAfterEachNode) {
    model.addNodes(nodeCount, 1);
    model.createIndex("{}", 1);

    List<NodeInfo> nodes = model.getActiveNodes();
    for (int i = 0; i < nodeCount; i++) {
      setZone(nodes.get(i), "new-zone-" + 3 * i / nodeCount);
      if (plansAfterEachNode) {
        model.converge();
      }
    }
    model.converge();

    assertThat(model.getMap().getShards())
        .allSatisfy(
            shard ->
                assertThat(shard.getVoters())
                    .map(voter -> model.getMap().getNode(voter).zone())
                    .doesNotHaveDuplicates());
    assertThat(model.getNodeLoads().values()).containsOnly(3 * 256 / nodeCount);
  }

  @Test
  void layoutOfAnEarlierReleaseIsKeptUntilItCrowdsAZone() {
    model.addNodes(6, 1);
    model.createIndex("{}", 1);

    // The fingerprint is that of release 0.2.0.
    IndexPlacement suspended = new IndexPlacement(5989166631717130854L, /* manual= */ true, null);
    model.apply(List.of(new MapChange.PutPlacement(model.getIndex().id(), suspended)));

    assertThat(model.runStep()).isFalse();

    setZone(model.getActiveNodes().getFirst(), "new-zone");
    assertThat(model.converge()).isPositive();
  }

  private void setZone(NodeInfo node, String zone) {
    NodeDescription description =
        new NodeDescription(node.name(), zone, node.host(), node.httpPort(), node.transportPort());
    model.apply(List.of(new MapChange.PutNode(description.toNodeInfo(node.id()))));
  }
}
