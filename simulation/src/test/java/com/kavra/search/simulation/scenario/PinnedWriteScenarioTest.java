package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.node.ClusterNode;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.engine.Listing;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

final class PinnedWriteScenarioTest {
  @Test
  void deleteWithAnIndexIdSparesTheIndexThatTakesOverTheName() {
    SimulatedCluster cluster = SimulatedCluster.start(1, 3, SimulationSettings.DEFAULT);
    cluster.createIndex(1, 2);
    IndexId firstId = cluster.getIndex().id();
    ClusterNode node = cluster.getNodes().getFirst().getClusterNode();
    Function<WriteRequest, WriteOutcome> writer =
        request ->
            cluster
                .getSimulator()
                .waitFor(node.getWriteCoordinator().write(List.of(request), Duration.ofSeconds(30)))
                .getFirst();
    String name = SimulatedCluster.INDEX_NAME;
    cluster.getSimulator().waitFor(node.getAdmin().deleteIndices(name));
    cluster.createIndex(1, 2);
    assertThat(
            writer.apply(
                new WriteRequest(
                    name,
                    "a",
                    new WriteAction.Index(Listing.createSource(-1, null)),
                    WriteCondition.NONE)))
        .isInstanceOf(WriteOutcome.Success.class);

    assertThat(
            writer.apply(
                new WriteRequest(
                    name, "a", new WriteAction.Delete(), WriteCondition.NONE, firstId)))
        .isInstanceOfSatisfying(
            WriteOutcome.Failure.class,
            failure -> assertThat(failure.error().getType()).isEqualTo(ErrorType.INDEX_NOT_FOUND));
  }
}
