package com.kavra.search.simulation.scenario;

import static com.kavra.search.simulation.scenario.NodeClient.parseJson;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.AliasAction;
import com.kavra.search.cluster.ClusterAdmin;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.replication.simulated.SimulatedNetwork.Hold;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulationSettings;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A request to the controller ends at its timeout, and never changes an index that is created
 * later.
 */
final class RequestDeadlineScenarioTest {
  private static final String INDEX = "products";
  private static final String ONE_PARTITION = "{'partitions_per_generation': 1}";
  private static final Duration TIMEOUT = Duration.ofMillis(100);

  enum Change {
    DELETE_INDEX,
    REMOVE_INDEX,
    ADD_ALIAS,
    PUT_MAPPING,
    BLOCK_WRITES;

    CompletableFuture<Void> sendTo(ClusterAdmin admin) {
      return switch (this) {
        case DELETE_INDEX -> admin.deleteIndices(INDEX);
        case REMOVE_INDEX ->
            admin.updateAliases(List.of(new AliasAction(AliasAction.Type.REMOVE_INDEX, INDEX, "")));
        case ADD_ALIAS ->
            admin.updateAliases(List.of(new AliasAction(AliasAction.Type.ADD, INDEX, "live")));
        case PUT_MAPPING ->
            admin.putMapping(INDEX, parseJson("{'properties': {'size': {'type': 'long'}}}"));
        case BLOCK_WRITES -> admin.updateSettings("*", parseJson("{'blocks.write': true}"));
      };
    }
  }

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 4, SimulationSettings.DEFAULT);
  private final Simulator simulator = cluster.getSimulator();
  private final NodeClient controller;
  private final NodeClient client;

  RequestDeadlineScenarioTest() {
    cluster.waitUntilSettled();
    controller = NodeClient.connectToController(cluster);
    client = NodeClient.connectOutsideMetadataGroup(cluster);
    client.createIndex(INDEX, ONE_PARTITION, "{}");
  }

  @ParameterizedTest
  @EnumSource
  void delayedAttemptDoesNotChangeALaterIndex(Change change) {
    Hold attempts = holdAttempts();
    assertUnavailableAtTimeout(client, change::sendTo);
    attempts.stopHolding();
    IndexMetadata laterIndex = replaceIndex();

    assertThat(attempts.getHeldCount()).isOne();
    attempts.release();
    simulator.runFor(Duration.ofSeconds(1));

    assertThat(cluster.getNewestMap().getIndices()).containsExactly(laterIndex);
  }

  @ParameterizedTest
  @EnumSource
  void changeAppliesToAnIndexThatItsSenderHasNotSeen(Change change) {
    client.holdPolls();
    IndexMetadata index = replaceIndex();
    assertThat(client.node().getMap().findIndex(index.id())).isNull();

    assertThat(
            client.awaitStatus(
                change.sendTo(client.getAdmin().withTimeout(Duration.ofSeconds(10)))))
        .isEqualTo(200);
    assertThat(cluster.getNewestMap().getIndices()).doesNotContain(index);
  }

  @Test
  void noAttemptStartsAfterTheTimeout() {
    Hold attempts = holdAttempts();
    assertUnavailableAtTimeout(client, Change.DELETE_INDEX::sendTo);
    simulator.runFor(Duration.ofSeconds(12));

    assertThat(attempts.getHeldCount()).isOne();
  }

  @ParameterizedTest
  @EnumSource
  void changeThatExpiresInTheQueueOfTheControllerIsDropped(Change change) {
    IndexMetadata index = client.getIndex(INDEX);
    Hold messages =
        cluster
            .getNetwork()
            .holdMessages(message -> !message.toHost().equals(controller.node().getName()));
    assertUnavailableAtTimeout(controller, change::sendTo);
    messages.release();
    simulator.runFor(Duration.ofSeconds(2));

    assertThat(cluster.getNewestMap().getIndices()).containsExactly(index);
  }

  private void assertUnavailableAtTimeout(
      NodeClient sender, Function<ClusterAdmin, CompletableFuture<Void>> change) {
    CompletableFuture<Void> result = change.apply(sender.getAdmin().withTimeout(TIMEOUT));
    simulator.runFor(TIMEOUT.plusMillis(10));

    assertThat(result).isDone();
    assertThat(sender.awaitStatus(result)).isEqualTo(503);
  }

  private IndexMetadata replaceIndex() {
    simulator.waitFor(controller.getAdmin().deleteIndices(INDEX));
    controller.createIndex(INDEX, ONE_PARTITION, "{}");
    return controller.getIndex(INDEX);
  }

  private Hold holdAttempts() {
    return cluster
        .getNetwork()
        .holdMessages(message -> message.typeName().equals("controller.request"));
  }
}
