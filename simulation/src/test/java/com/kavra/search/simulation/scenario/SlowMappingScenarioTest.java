package com.kavra.search.simulation.scenario;

import static com.kavra.search.simulation.scenario.NodeClient.createDeleteRequest;
import static com.kavra.search.simulation.scenario.NodeClient.createIndexRequest;
import static com.kavra.search.simulation.scenario.NodeClient.getStatuses;
import static com.kavra.search.simulation.scenario.NodeClient.parseJson;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.cluster.shard.ShardClient;
import com.kavra.search.cluster.shard.ShardSettings;
import com.kavra.search.cluster.write.WriteCoordinator;
import com.kavra.search.cluster.write.WriteSettings;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.IndexTemplate;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.replication.PhaseTimes;
import com.kavra.search.replication.simulated.SimulatedNetwork;
import com.kavra.search.replication.simulated.SimulatedProcess;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.scheduler.SearchLoad;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.scheduler.memory.HeapAccounts;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.transport.Transport;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Validation under a costly mapping takes seconds, during which its executor runs nothing else. */
final class SlowMappingScenarioTest {
  private static final String INDEX = SimulatedCluster.INDEX_NAME;

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3, SimulationSettings.DEFAULT);
  private final Simulator simulator = cluster.getSimulator();
  private int slowTaskCount;

  @Test
  void writeToAnotherIndexDoesNotWaitForCostlyTemplates() {
    cluster.createIndex(3, 3);
    NodeClient client = NodeClient.connectToController(cluster);
    String template =
        "{'all': {'match_pattern': 'regex', 'match': '%s', 'mapping': {}}}"
            .formatted("(a|b)?".repeat(100));
    String mapping = "{'dynamic_templates': %s}".formatted(Collections.nCopies(100, template));
    simulator.waitFor(client.getAdmin().putMapping(INDEX, parseJson(mapping)));

    WriteCoordinator coordinator = startCoordinator(client);

    var slowWrite =
        coordinator.write(
            List.of(createIndexRequest(INDEX, "1", "{'ab':1}")), WriteCoordinator.DEFAULT_TIMEOUT);
    var otherWrite =
        coordinator.write(
            List.of(createIndexRequest("other", "1", "{'ab':1}")),
            WriteCoordinator.DEFAULT_TIMEOUT);

    assertThat(getStatuses(simulator.waitFor(otherWrite))).containsExactly(200);
    simulator.runFor(Duration.ofSeconds(1));
    assertThat(slowWrite).isNotDone();

    assertThat(simulator.waitFor(slowWrite))
        .singleElement()
        .isInstanceOf(WriteOutcome.Success.class);
  }

  @Test
  void writeToAnotherIndexDoesNotWaitForTheTemplateOfAnAbsentIndex() {
    cluster.createIndex(3, 3);
    NodeClient client = NodeClient.connectToController(cluster);
    putLargeTemplate(client);
    WriteCoordinator coordinator = startCoordinator(client);

    var invalidWrite =
        coordinator.write(
            List.of(createIndexRequest("logs-1", "1", "{'f1':'text'}")),
            WriteCoordinator.DEFAULT_TIMEOUT);
    var otherWrite =
        coordinator.write(
            List.of(createIndexRequest(INDEX, "1", "{}")), WriteCoordinator.DEFAULT_TIMEOUT);

    assertThat(getStatuses(simulator.waitFor(otherWrite))).containsExactly(200);
    simulator.runFor(Duration.ofSeconds(1));
    assertThat(invalidWrite).isNotDone();
    assertThat(getStatuses(simulator.waitFor(invalidWrite))).containsExactly(400);
  }

  @Test
  void deletesForAbsentIndicesCostNoMoreIfATemplateMatches() {
    NodeClient client = NodeClient.connectToController(cluster);
    putLargeTemplate(client);
    WriteCoordinator coordinator = startCoordinator(client);

    long unmatchedBytes = measureDeleteAllocation(coordinator, "other-");

    assertThat(measureDeleteAllocation(coordinator, "logs-")).isLessThan(3 * unmatchedBytes);
  }

  /** The simulator runs every executor on the calling thread. */
  private long measureDeleteAllocation(WriteCoordinator coordinator, String indexPrefix) {
    List<WriteRequest> deletes =
        IntStream.range(0, 200).mapToObj(i -> createDeleteRequest(indexPrefix + i, "1")).toList();
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    var outcomes = simulator.waitFor(coordinator.write(deletes, WriteCoordinator.DEFAULT_TIMEOUT));
    long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;
    assertThat(getStatuses(outcomes)).containsOnly(404);
    return allocatedBytes;
  }

  private void putLargeTemplate(NodeClient client) {
    String fields =
        IntStream.range(0, 900)
            .mapToObj("'f%d': {'type': 'long'}"::formatted)
            .collect(joining(","));
    String json =
        "{'index_patterns': ['logs-*'], 'template': {'mappings': {'properties': {%s}}}}"
            .formatted(fields);
    var key = new IndexTemplate.Key(IndexTemplate.Kind.COMPOSABLE, "logs");
    IndexTemplate template =
        JsonCursor.parse(
            json.replace('\'', '"').getBytes(UTF_8), cursor -> IndexTemplate.read(cursor, key));
    simulator.waitFor(client.getAdmin().putTemplate(template, /* mustBeNew= */ true));
  }

  private WriteCoordinator startCoordinator(NodeClient client) {
    NodeId nodeId = NodeId.generate(simulator.getRandom());
    SimulatedProcess process = simulator.startProcess("coordinator");
    Transport transport = cluster.getNetwork().startTransport(process, nodeId, "coordinator");
    cluster
        .getNodes()
        .forEach(
            node ->
                transport.setAddress(node.getId(), SimulatedNetwork.getAddress(node.getName())));
    ClusterMapSource mapSource = client.node().getClusterNode().getMapSource();
    SerialExecutor executor = process.createSerialExecutor();
    // The task that starts a slow write takes 5 s.
    SerialExecutor slowWriteExecutor =
        Reflection.newProxy(
            SerialExecutor.class,
            (_, method, arguments) -> {
              if (method.getName().equals("schedule") && slowTaskCount++ == 0) {
                arguments[0] = Duration.ofSeconds(5);
              }
              return method.invoke(executor, arguments);
            });
    return new WriteCoordinator(
        HeapAccounts.createForProcess(),
        new ShardClient(transport, mapSource, executor, new PhaseTimes()),
        mapSource,
        client.getAdmin(),
        client.getSearchService(),
        executor,
        slowWriteExecutor,
        simulator.getRandom(),
        WriteSettings.DEFAULT,
        ShardSettings.DEFAULT.sessionIdleTimeout(),
        () -> SearchLoad.IDLE);
  }
}
