package com.kavra.search.simulation.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.shard.ShardSettings;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.engine.MemoryEngine;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Batches that wait on a shard's leader, whose node may hold 400 KiB of them. */
final class WriteQueueScenarioTest {
  private static final ShardSettings DEFAULTS = ShardSettings.DEFAULT;

  private final Scenario scenario =
      new Scenario(
          1,
          SimulationSettings.DEFAULT
              .withDiskBytes(32 << 20)
              .withShard(
                  new ShardSettings(
                      DEFAULTS.maxEntryBytes(),
                      DEFAULTS.pipelineThresholdBytes(),
                      DEFAULTS.maxQueuedBytes(),
                      /* maxNodeQueuedBytes= */ 400 << 10,
                      DEFAULTS.minEntryInterval(),
                      DEFAULTS.tombstoneRetention(),
                      DEFAULTS.sessionIdleTimeout(),
                      DEFAULTS.comparisonInterval(),
                      DEFAULTS.aggregationMode())));
  private final SimulatedNode leader = scenario.getLeader(scenario.source);
  private final SimulatedNode follower = scenario.getFollower(scenario.source);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void writeWaitsForABufferThatIsBrieflyFull(boolean isLeaderFull) {
    MemoryEngine engine = getEngine(isLeaderFull ? leader : follower);
    engine.setBufferFull(true);
    scenario.simulator.runFor(Duration.ofSeconds(2));

    var write = scenario.workload.indexDocument(follower, scenario.getNewId());
    scenario.simulator.runFor(Duration.ofMillis(500));
    assertThat(write).isNotDone();
    engine.setBufferFull(false);

    scenario.awaitSuccess(write);
    scenario.assertInvariantsAndNoClientError();
  }

  @Test
  void bufferThatStaysFullDelaysOnlyTheFirstRefusal() {
    for (int episode = 0; episode < 2; episode++) {
      getEngine(leader).setBufferFull(true);
      assertThat(measureRefusal()).isBetween(Duration.ofSeconds(2), Duration.ofSeconds(3));
      assertThat(measureRefusal()).isLessThan(Duration.ofMillis(200));

      getEngine(leader).setBufferFull(false);
      scenario.simulator.runFor(Duration.ofSeconds(1));
    }
  }

  @Test
  void batchesOfExpiredRequestsStopAtTheLimitOfTheNode() {
    leader.findReplica(scenario.source).setWriteThrottle(() -> true);

    List<ErrorType> errors =
        Stream.generate(() -> sendExpiringWrite(createLargeSource())).limit(20).toList();

    assertThat(errors).startsWith(ErrorType.WRITE_OUTCOME_UNKNOWN).endsWith(ErrorType.BUSY);
    assertThat(getQueuedBytes()).isBetween(200L << 10, 240L << 10);
    leader.findReplica(scenario.source).setWriteThrottle(() -> false);
    scenario.simulator.waitUntil(() -> getQueuedBytes() == 0);
  }

  @Test
  void coordinatorDropsARequestThatExpiresWhileItsBatchIsQueued() {
    leader.findReplica(scenario.source).setWriteThrottle(() -> true);

    WeakReference<byte[]> source = sendTrackedWrite();
    scenario.simulator.runFor(Duration.ofSeconds(2));
    System.gc();

    assertThat(source.refersTo(null)).isTrue();
  }

  private WeakReference<byte[]> sendTrackedWrite() {
    byte[] source = createLargeSource();
    assertThat(sendExpiringWrite(source)).isEqualTo(ErrorType.WRITE_OUTCOME_UNKNOWN);
    return new WeakReference<>(source);
  }

  private ErrorType sendExpiringWrite(byte[] source) {
    WriteRequest request =
        new WriteRequest(
            SimulatedCluster.INDEX_NAME,
            scenario.getExistingId(),
            new WriteAction.Create(source),
            new WriteCondition.None());
    return getErrorType(
        scenario
            .simulator
            .waitFor(
                follower
                    .getClusterNode()
                    .getWriteCoordinator()
                    .write(List.of(request), Duration.ofMillis(400)))
            .getFirst());
  }

  private Duration measureRefusal() {
    long startNanos = scenario.simulator.getNowNanos();
    var write = scenario.workload.indexDocument(follower, scenario.getNewId());
    assertThat(getErrorType(scenario.simulator.waitFor(write))).isEqualTo(ErrorType.BUSY);
    return Duration.ofNanos(scenario.simulator.getNowNanos() - startNanos);
  }

  private long getQueuedBytes() {
    return leader.getClusterNode().getShardService().getQueuedWriteBytes();
  }

  private MemoryEngine getEngine(SimulatedNode node) {
    return (MemoryEngine) node.findReplica(scenario.source).getStateMachine().getEngine();
  }

  private static ErrorType getErrorType(WriteOutcome outcome) {
    return ((WriteOutcome.Failure) outcome).error().getType();
  }

  private static byte[] createLargeSource() {
    return ("{" + " ".repeat(32 << 10) + "}").getBytes(UTF_8);
  }
}
