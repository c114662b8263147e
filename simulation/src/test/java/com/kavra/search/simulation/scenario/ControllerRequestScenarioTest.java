package com.kavra.search.simulation.scenario;

import static com.kavra.search.simulation.scenario.NodeClient.createIndexRequest;
import static com.kavra.search.simulation.scenario.NodeClient.parseJson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.cluster.AliasAction;
import com.kavra.search.model.cluster.NodeState;
import com.kavra.search.replication.simulated.SimulatedNetwork.Hold;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.fault.DiskImage;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A request to the controller takes effect once, however it is delayed, repeated or interrupted.
 */
final class ControllerRequestScenarioTest {
  private static final String INDEX = "products";
  private static final String ONE_PARTITION = "{'partitions_per_generation': 1}";

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 4, SimulationSettings.DEFAULT);
  private final Simulator simulator = cluster.getSimulator();
  private final NodeClient controller;
  private final NodeClient client;

  ControllerRequestScenarioTest() {
    cluster.waitUntilSettled();
    controller = NodeClient.connectToController(cluster);
    client = NodeClient.connectOutsideMetadataGroup(cluster);
  }

  @Test
  void changeThatMeetsAPausedControllerGoesToItsSuccessor() {
    client.createIndex(INDEX, ONE_PARTITION, "{}");
    cluster.waitUntilSettled();
    controller.node().getProcess().pause();

    CompletableFuture<?> change =
        client.getAdmin().updateSettings(INDEX, parseJson("{'max_result_window': 20000}"));

    assertThat(client.awaitStatus(change)).isEqualTo(200);
  }

  /** A refusal leaves no record, so the paused controller can still apply the first attempt. */
  @Test
  void refusalAfterAnUnansweredAttemptIsNotFinal() {
    client.createIndex(INDEX, ONE_PARTITION, "{}");
    cluster.waitUntilSettled();
    controller.node().getProcess().pause();

    CompletableFuture<?> removal =
        client
            .getAdmin()
            .updateAliases(List.of(new AliasAction(AliasAction.Type.REMOVE, INDEX, "absent")));

    assertThat(client.awaitStatus(removal)).isEqualTo(503);
  }

  @Test
  void pendingStatusRequestsDoNotRefuseAChange() {
    for (int i = 0; i < 3000; i++) {
      var _ = controller.getAdmin().fetchStatus();
    }

    assertThat(
            controller.awaitStatus(
                controller
                    .getAdmin()
                    .createIndex(INDEX, parseJson(ONE_PARTITION), parseJson("{}"), List.of())))
        .isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void delayedAttemptOfACreationDoesNotReviveTheDeletedIndex(boolean isAutomatic) {
    Hold firstAttempt =
        completeWithSecondAttempt(
            () ->
                isAutomatic
                    ? client.getAdmin().autoCreateIndex(INDEX)
                    : client
                        .getAdmin()
                        .createIndex(INDEX, parseJson(ONE_PARTITION), parseJson("{}"), List.of()));
    simulator.waitFor(client.getAdmin().deleteIndices(INDEX));
    firstAttempt.release();
    simulator.runFor(Duration.ofSeconds(1));

    assertThat(cluster.getNewestMap().getIndices()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 6, 8, 10, 12, 16, 20})
  void changesSucceedWhileTheControllerStops(int delayMillis) {
    client.createIndex(INDEX, ONE_PARTITION, "{}", "live");
    CompletableFuture<Void> removal =
        client
            .getAdmin()
            .updateAliases(List.of(new AliasAction(AliasAction.Type.REMOVE, INDEX, "live")));
    CompletableFuture<Void> drain = client.getAdmin().drainNodes(List.of(client.node().getName()));
    simulator.runFor(Duration.ofMillis(delayMillis));
    controller.node().stopGracefully();

    assertThat(client.awaitStatus(removal)).isEqualTo(200);
    assertThat(client.node().getMap().getNameResolver().findIndices("live")).isEmpty();
    assertThat(client.awaitStatus(drain)).isEqualTo(200);
  }

  @Test
  void deposedControllerDoesNotAcknowledgeTheCancellationOfADrain() {
    List<String> names = List.of(client.node().getName());
    controller.node().getProcess().pause();
    cluster.isolateNode(controller.node());
    // Queued now, so that the resumed node handles it before its overdue timers end its leadership.
    CompletableFuture<Void> cancellation = controller.getAdmin().cancelDrain(names);
    simulator.waitUntil(
        () ->
            !controller.node().getId().equals(client.node().getMap().getMetadataGroup().leader()));
    simulator.waitFor(client.getAdmin().drainNodes(names));

    controller.node().ensureRunning();
    simulator.runFor(Duration.ofMillis(100));
    cluster.getNetwork().heal();

    assertThat(controller.awaitStatus(cancellation)).isEqualTo(200);
    assertThat(cluster.getNewestMap().getNode(client.node().getId()).state())
        .isEqualTo(NodeState.ACTIVE);
  }

  @Test
  void changeIsAcknowledgedOnlyOnceTheNodeHasItsMap() {
    client.holdPolls();
    Hold fetches =
        cluster.getNetwork().holdMessages(message -> message.typeName().equals("map.fetch"));
    CompletableFuture<NodeState> state =
        client
            .getAdmin()
            .drainNodes(List.of(client.node().getName()))
            .thenApply(_ -> client.node().getMap().getNode(client.node().getId()).state());
    simulator.runFor(Duration.ofSeconds(7));
    fetches.stopHolding();

    assertThat(simulator.waitFor(state)).isEqualTo(NodeState.DRAINING);
  }

  @Test
  void largeUpdateIsDownloadedOnceAndAppliedAfterTheFetchTimeout() {
    client.createIndex(INDEX, ONE_PARTITION, "{}");
    client.holdPolls();
    Hold downloads =
        cluster.getNetwork().holdMessages(message -> message.typeName().equals("map.download"));
    simulator.waitFor(
        controller
            .getAdmin()
            .putMapping(INDEX, parseJson("{'_meta': {'notes': '" + "x".repeat(40_000) + "'}}")));
    CompletableFuture<?> search = client.startSearch(INDEX);
    simulator.runFor(Duration.ofMillis(1500));

    assertThat(downloads.getHeldCount()).isOne();
    downloads.release();
    assertThat(client.awaitStatus(search)).isEqualTo(200);
  }

  @Test
  void creationOnALostNodeIsAbandonedSoThatTheNameCanBeUsed() {
    client.node().crash();
    CompletableFuture<Void> creation =
        controller
            .getAdmin()
            .createIndex(
                INDEX,
                parseJson("{'partitions_per_generation': 8, 'number_of_replicas': 1}"),
                parseJson("{}"),
                List.of());

    assertThat(controller.awaitStatus(creation)).isEqualTo(503);
    simulator.runFor(SimulationSettings.DEFAULT.controller().repairDelay());
    assertThat(controller.executeBulk(createIndexRequest(INDEX, "a", "{'value':1}")))
        .containsExactly(200);
    assertThat(cluster.getNewestMap().findNode(client.node().getId())).isNull();
  }

  @Test
  void creationThatIsAbandonedWhileItsClientWaitsFails() {
    client.node().crash();
    CompletableFuture<Void> creation =
        controller
            .getAdmin()
            .createIndex(
                INDEX,
                parseJson("{'partitions_per_generation': 8, 'number_of_replicas': 1}"),
                parseJson("{}"),
                List.of());
    simulator.waitUntil(() -> !cluster.getNewestMap().getIndices().isEmpty());
    DiskImage.createEmpty(client.node().getDataDirectory()).restore();
    client.node().ensureRunning();

    assertThatThrownBy(() -> simulator.waitFor(creation)).hasMessageContaining("was abandoned");
    assertThat(cluster.getNewestMap().getIndices()).isEmpty();
  }

  /** Returns the hold of the first attempt of {@code request}, once a later one has succeeded. */
  private Hold completeWithSecondAttempt(Supplier<CompletableFuture<Void>> request) {
    Hold attempts =
        cluster
            .getNetwork()
            .holdMessages(message -> message.typeName().equals("controller.request"));
    CompletableFuture<Void> result = request.get();
    simulator.waitUntil(() -> attempts.getHeldCount() > 0);
    attempts.stopHolding();
    simulator.waitFor(result);
    return attempts;
  }
}
