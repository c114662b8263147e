package com.kavra.search.simulation.scenario;

import static com.kavra.search.simulation.scenario.ShopFixture.ALIAS;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.write.WriteSettings;
import com.kavra.search.model.cluster.IndexScope;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A client gives up on a coordinator, and sends its writes and later ones to another. */
final class DisconnectedWriteScenarioTest {
  private ShopFixture shop;

  @ParameterizedTest
  @CsvSource({"0, 3", "1, 3", "2, 3", "0, 30", "1, 30", "2, 30"})
  void cutOffCoordinatorOverwritesNoLaterWrite(int nodeIndex, int clientTimeoutSeconds) {
    startCluster(WriteSettings.DEFAULT.maxChunkBytes());
    SimulatedNode coordinator = shop.cluster.getNodes().get(nodeIndex);
    shop.cluster.isolateNode(coordinator);
    long disconnectNanos =
        shop.simulator.getNowNanos() + Duration.ofSeconds(clientTimeoutSeconds).toNanos();
    startWrites(coordinator, () -> shop.simulator.getNowNanos() >= disconnectNanos);
    shop.simulator.runFor(Duration.ofSeconds(clientTimeoutSeconds + 1));
    shop.client = new NodeClient(shop.cluster, shop.cluster.getNodes().get((nodeIndex + 1) % 3));
    ShopFixture.writeAll(shop.client, ALIAS, 3);

    shop.cluster.getNetwork().heal();

    assertValues(3);
  }

  /** With one write in each chunk, the request takes several seconds. */
  @ParameterizedTest
  @ValueSource(ints = {1, 1 << 20})
  void writesOfADisconnectedClientApplyWithoutAFault(int chunkBytes) {
    startCluster(chunkBytes);
    shop.cluster.getNetwork().setMinDelay(Duration.ofMillis(80));

    startWrites(shop.client.node(), () -> true);

    assertValues(2);
  }

  private void startCluster(int chunkBytes) {
    WriteSettings defaults = WriteSettings.DEFAULT;
    WriteSettings settings =
        new WriteSettings(
            defaults.maxPendingBytes(),
            chunkBytes,
            defaults.batchDelay(),
            defaults.feedBytesPerSecond());
    shop =
        new ShopFixture(
            NodeClient.connectToController(
                SimulatedCluster.start(
                    /* seed= */ 1,
                    /* nodeCount= */ 3,
                    SimulationSettings.DEFAULT.withWrite(settings))));
    shop.createIndex("listings", /* shardCount= */ 3, /* replicaCount= */ 2, ALIAS);
    shop.cluster.waitUntilSettled();
    shop.cluster
        .getNodes()
        .forEach(node -> ShopFixture.writeAll(new NodeClient(shop.cluster, node), ALIAS, 1));
  }

  private static void startWrites(SimulatedNode coordinator, BooleanSupplier isDisconnected) {
    var _ =
        coordinator
            .getClusterNode()
            .getWriteCoordinator()
            .write(
                IntStream.range(0, ShopFixture.DOCUMENT_COUNT)
                    .mapToObj(number -> ShopFixture.createWrite(ALIAS, number, 2))
                    .toList(),
                Duration.ofMinutes(1),
                IndexScope.ALL,
                isDisconnected);
  }

  private void assertValues(long expectedValue) {
    shop.simulator.runFor(Duration.ofMinutes(1));
    assertThat(shop.readValues(ALIAS).values())
        .hasSize(ShopFixture.DOCUMENT_COUNT)
        .containsOnly(expectedValue);
  }
}
