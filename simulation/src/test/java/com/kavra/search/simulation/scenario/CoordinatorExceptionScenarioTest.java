package com.kavra.search.simulation.scenario;

import static com.kavra.search.simulation.scenario.NodeClient.createIndexRequest;
import static com.kavra.search.simulation.scenario.NodeClient.createUpdateRequest;
import static com.kavra.search.simulation.scenario.NodeClient.getStatuses;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.kavra.search.cluster.ClusterAdmin;
import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.cluster.shard.ShardClient;
import com.kavra.search.cluster.shard.ShardSettings;
import com.kavra.search.cluster.write.WriteCoordinator;
import com.kavra.search.cluster.write.WriteSettings;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.replication.PhaseTimes;
import com.kavra.search.replication.simulated.SimulatedNetwork;
import com.kavra.search.replication.simulated.SimulatedProcess;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.scheduler.SearchLoad;
import com.kavra.search.scheduler.memory.HeapAccounts;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.transport.Transport;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Each call of a write coordinator to its map, controller or transport throws in turn. */
final class CoordinatorExceptionScenarioTest {
  private static final String INDEX = SimulatedCluster.INDEX_NAME;

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3, SimulationSettings.DEFAULT);
  private final Simulator simulator = cluster.getSimulator();
  private int remainingCallCount;

  @Test
  void everyBulkIsAnsweredAndReleasesItsBytes() {
    cluster.createIndex(3, 3);
    int failingCallNumber = 0;
    do {
      remainingCallCount = -1;
      WriteCoordinator coordinator = startCoordinator();
      remainingCallCount = ++failingCallNumber;
      List<WriteRequest> requests =
          List.of(
              createIndexRequest(INDEX, "a", "{'value':1}"),
              createIndexRequest(INDEX, "b", "{'value':'text'}"),
              createUpdateRequest(
                  INDEX,
                  "a",
                  "{'field%d':1,'value':2}".formatted(failingCallNumber),
                  WriteCondition.NONE));
      List<CompletableFuture<?>> bulks =
          List.of(
              coordinator.write(requests, NodeClient.WRITE_TIMEOUT),
              coordinator.write(requests, NodeClient.WRITE_TIMEOUT));
      // A coordinator checks every timeout at intervals of 100 ms.
      simulator.runFor(NodeClient.WRITE_TIMEOUT.plusMillis(101));

      assertThat(bulks).as("call %d", failingCallNumber).allMatch(CompletableFuture::isDone);
      assertThat(coordinator.getPendingBytes()).isZero();
      if (remainingCallCount <= 0) {
        assertThat(
                getStatuses(
                    simulator.waitFor(coordinator.write(requests, NodeClient.WRITE_TIMEOUT))))
            .as("bulk after call %d", failingCallNumber)
            .containsExactly(200, 400, 200);
      }
    } while (remainingCallCount <= 0);
    assertThat(failingCallNumber).isGreaterThan(20);
  }

  private WriteCoordinator startCoordinator() {
    NodeId nodeId = NodeId.generate(simulator.getRandom());
    SimulatedProcess process = simulator.startProcess("coordinator");
    Transport transport =
        cluster.getNetwork().startTransport(process, nodeId, "coordinator-" + nodeId);
    cluster
        .getNodes()
        .forEach(
            node ->
                transport.setAddress(node.getId(), SimulatedNetwork.getAddress(node.getName())));
    NodeClient controller = NodeClient.connectToController(cluster);
    CatchingExecutor executor = new CatchingExecutor(process.createSerialExecutor());
    ClusterMapSource mapSource =
        injectException(
            ClusterMapSource.class, controller.node().getClusterNode().getMapSource(), executor);
    return new WriteCoordinator(
        HeapAccounts.createForProcess(),
        new ShardClient(
            injectException(Transport.class, transport, executor),
            mapSource,
            executor,
            new PhaseTimes()),
        mapSource,
        injectException(ClusterAdmin.class, controller.getAdmin(), executor),
        controller.getSearchService(),
        executor,
        executor,
        simulator.getRandom(),
        WriteSettings.DEFAULT,
        ShardSettings.DEFAULT.sessionIdleTimeout(),
        () -> SearchLoad.IDLE);
  }

  private <T> T injectException(Class<T> type, T delegate, CatchingExecutor executor) {
    return Reflection.newProxy(
        type,
        (_, method, arguments) -> {
          if (executor.isRunningTask && --remainingCallCount == 0) {
            throw new CatchingExecutor.InjectedException();
          }
          return method.invoke(delegate, arguments);
        });
  }
}
