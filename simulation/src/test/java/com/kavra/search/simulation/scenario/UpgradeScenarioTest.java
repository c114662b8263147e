package com.kavra.search.simulation.scenario;

import static com.kavra.search.model.FeatureVersion.LATEST;
import static com.kavra.search.model.FeatureVersion.V3;
import static com.kavra.search.model.FeatureVersion.V5;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.jimfs.Jimfs;
import com.kavra.search.cluster.shard.ownership.PartitionPhase;
import com.kavra.search.cluster.shard.protocol.ShardCommand;
import com.kavra.search.cluster.shard.protocol.ShardEntry;
import com.kavra.search.cluster.shard.protocol.ShardMessages;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.replication.simulated.SimulatedNetwork.Hold;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystem;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Finalizes an upgrade from feature version 3 or 5, with a crash or a cut at each of its steps. */
final class UpgradeScenarioTest {
  private static final int SEED_COUNT = Integer.getInteger("kavra.scenario.seeds", 1);

  enum Step {
    SURVEYING,
    REQUIRED,
    STORING,
    STORED,
    ACTIVATED,
    SCHEMA_PLANNED,
    FIRST_SHARD_UPGRADED,
    ALL_SHARDS_UPGRADED;

    boolean isReached(Scenario scenario) {
      ClusterMap map = scenario.cluster.getNewestMap();
      Stream<FeatureVersion> shardVersions =
          Stream.of(scenario.source, scenario.target)
              .map(shard -> scenario.getMetadata(shard).getFeatureVersion());
      return switch (this) {
        case SURVEYING -> scenario.wasSent("upgrade.get_release");
        case REQUIRED -> map.getRequiredFeatureVersion() == LATEST;
        case STORING -> scenario.wasSent("upgrade.store_version");
        case STORED ->
            scenario.cluster.getNodes().stream()
                .allMatch(UpgradeScenarioTest::refusesEarlierReleases);
        case ACTIVATED -> map.getFeatureVersion() == LATEST;
        case SCHEMA_PLANNED -> !map.getSchemaChanges().isEmpty();
        case FIRST_SHARD_UPGRADED -> shardVersions.anyMatch(LATEST::equals);
        case ALL_SHARDS_UPGRADED -> shardVersions.allMatch(LATEST::equals);
      };
    }
  }

  enum Fault {
    CRASH_CONTROLLER,
    CUT_CONTROLLER,
    CRASH_SHARD_LEADER,
    CUT_SHARD_LEADER,
    CRASH_ALL;

    void injectAndHeal(Scenario scenario) {
      SimulatedNode node =
          this == CRASH_SHARD_LEADER || this == CUT_SHARD_LEADER
              ? scenario.getLeader(scenario.target)
              : scenario.cluster.findController().orElseThrow();
      switch (this) {
        case CRASH_CONTROLLER, CRASH_SHARD_LEADER -> scenario.crashAndRestart(node);
        case CUT_CONTROLLER, CUT_SHARD_LEADER -> {
          scenario.cluster.isolateNode(node);
          scenario.simulator.runFor(Duration.ofSeconds(3));
          scenario.cluster.getNetwork().heal();
        }
        case CRASH_ALL -> {
          scenario.cluster.getNodes().forEach(SimulatedNode::crash);
          scenario.cluster.getNodes().forEach(SimulatedNode::ensureRunning);
        }
      }
    }
  }

  @ParameterizedTest(name = "{1} at {0}, seed {2}, from {3}")
  @MethodSource("listCases")
  void finalizationResumesDuringAMove(
      Step step, Fault fault, long seed, FeatureVersion initialVersion) {
    Scenario scenario =
        new Scenario(seed, SimulationSettings.DEFAULT.withFeatureVersion(initialVersion));
    scenario.startClients();
    scenario.simulator.waitFor(scenario.startMove(scenario.target));
    scenario.getAdmin().finalizeUpgrade();
    scenario.simulator.waitUntil(() -> step.isReached(scenario));
    fault.injectAndHeal(scenario);
    if (step == Step.SURVEYING) {
      scenario.simulator.runFor(Duration.ofSeconds(10));
      scenario.getAdmin().finalizeUpgrade();
    }

    assertFinalizes(scenario);
    scenario.checkers.checkSettledState();
  }

  @Test
  void finalizationWithoutAFaultFailsNoRequestAndCanBeRepeated() {
    Scenario scenario = createScenario(1);
    scenario.startClients();
    scenario.simulator.waitFor(scenario.getAdmin().finalizeUpgrade());
    long epoch = scenario.cluster.getIndex().schema().epoch();
    scenario.simulator.waitFor(scenario.getAdmin().finalizeUpgrade());

    assertThat(scenario.cluster.getIndex().schema().epoch()).isEqualTo(epoch);
    assertFinalizes(scenario);
    scenario.assertInvariantsAndNoClientError();
  }

  @Test
  void refusalNamesTheSilentMembersAndChangesNothing() {
    Scenario scenario = createScenario(1);
    List<SimulatedNode> others = listOtherNodes(scenario);
    others.get(0).crash();
    holdMessagesTo(scenario, others.get(1), "upgrade.get_release");

    Throwable failure =
        scenario.simulator.waitFor(
            scenario.getAdmin().finalizeUpgrade().handle((_, error) -> error));

    assertThat(KavraException.from(failure).getType().getHttpStatus()).isEqualTo(409);
    assertThat(failure)
        .hasMessageContaining("[%s] does not answer", others.get(0))
        .hasMessageContaining("[%s] does not answer", others.get(1));
    assertThat(scenario.cluster.getNewestMap().getRequiredFeatureVersion()).isEqualTo(V3);
    assertThat(scenario.cluster.getNodes()).allMatch(node -> readMembershipFormat(node) == 1);
  }

  @ParameterizedTest
  @EnumSource(names = {"V3", "V4"})
  void olderClusterServesWithoutAMemberAndMovesToVersion5WhenItReturns(FeatureVersion version) {
    Scenario scenario = new Scenario(1, SimulationSettings.DEFAULT.withFeatureVersion(version));
    SimulatedNode stoppedNode = listOtherNodes(scenario).getLast();
    scenario.cluster.getNodes().forEach(SimulatedNode::crash);
    scenario.cluster.enableAutomaticUpgrade();
    scenario.cluster.getNodes().stream()
        .filter(node -> !node.equals(stoppedNode))
        .forEach(SimulatedNode::ensureRunning);
    scenario.simulator.runFor(Duration.ofSeconds(20));

    NodeClient client = NodeClient.connectToController(scenario.cluster);
    assertThat(client.awaitStatus(client.startSearch(SimulatedCluster.INDEX_NAME))).isEqualTo(200);
    assertThat(scenario.simulator.waitFor(scenario.workload.indexDocument(client.node(), "id-0")))
        .isInstanceOf(WriteOutcome.Success.class);
    assertThat(scenario.cluster.getNewestMap().getRequiredFeatureVersion()).isEqualTo(version);

    scenario.startClients();
    stoppedNode.ensureRunning();
    scenario.simulator.waitUntil(() -> scenario.cluster.getNewestMap().isFinalizedAt(V5));
    scenario.cluster.waitUntilSettled();

    assertThat(scenario.cluster.getNewestMap().getRequiredFeatureVersion()).isEqualTo(V5);
    assertThat(scenario.cluster.getNodes()).allMatch(node -> readMembershipFormat(node) == 5);
    scenario.checkers.checkSettledState();
  }

  @Test
  void noNewFormatIsUsedUntilEveryMemberHasStoredTheVersion() {
    Scenario scenario = createScenario(1);
    Hold stores =
        holdMessagesTo(scenario, listOtherNodes(scenario).getFirst(), "upgrade.store_version");
    scenario.getAdmin().finalizeUpgrade();
    scenario.simulator.runFor(Duration.ofSeconds(40));

    assertThat(scenario.cluster.getNewestMap().getRequiredFeatureVersion()).isEqualTo(LATEST);
    assertThat(scenario.cluster.getNewestMap().getFeatureVersion()).isEqualTo(V3);
    assertThat(scenario.getMetadata(scenario.source).getFeatureVersion()).isEqualTo(V3);
    assertThat(readStoredVersions(scenario)).containsExactly(V3);
    stores.release();
    assertFinalizes(scenario);
  }

  @ParameterizedTest
  @EnumSource(names = {"V4", "V5"})
  void searchSucceedsWhileAShardLacksTheNewFeatureVersion(FeatureVersion version) {
    Scenario scenario = new Scenario(1, SimulationSettings.DEFAULT.withFeatureVersion(version));
    NodeClient client = NodeClient.connectToController(scenario.cluster);
    Hold stall =
        scenario
            .cluster
            .getNetwork()
            .holdMessages(
                message ->
                    message.body()
                            instanceof
                            ShardMessages.CommandRequest(ShardId shardId, ShardCommand command)
                        && command instanceof ShardCommand.ChangeSchema
                        && client.node().findReplica(shardId) == null);
    scenario.getAdmin().finalizeUpgrade();
    scenario.simulator.waitUntil(
        () -> stall.getHeldCount() > 0 && Step.FIRST_SHARD_UPGRADED.isReached(scenario));

    assertThat(client.awaitStatus(client.startSearch(SimulatedCluster.INDEX_NAME))).isEqualTo(200);
  }

  @Test
  void moveFromAnUpgradedSourceUpgradesItsTarget() {
    Scenario scenario = createScenario(1);
    IndexMetadata index = scenario.cluster.getIndex();
    IndexSchema upgraded =
        index
            .createSuccessor(index.settings(), index.schema().mapping(), index.aliases())
            .schema()
            .withFeatureVersion(LATEST);
    scenario.simulator.waitFor(
        scenario
            .getLeader(scenario.source)
            .findReplica(scenario.source)
            .appendCommand(new ShardCommand.ChangeSchema(upgraded)));
    assertThat(scenario.getMetadata(scenario.target).getFeatureVersion()).isEqualTo(V3);

    scenario.startMove(scenario.target);
    scenario.simulator.waitUntil(
        () -> scenario.getPhase(scenario.target) == PartitionPhase.IMPORTING);

    assertThat(scenario.getMetadata(scenario.target).getFeatureVersion()).isEqualTo(LATEST);
  }

  private static void assertFinalizes(Scenario scenario) {
    scenario.simulator.waitUntil(() -> scenario.cluster.getNewestMap().isUpgradeFinalized());
    assertThat(scenario.cluster.getNodes()).allMatch(UpgradeScenarioTest::refusesEarlierReleases);
    scenario.cluster.waitUntilSettled();
    scenario.simulator.waitUntil(
        () ->
            scenario.cluster.getNodes().stream()
                .flatMap(node -> node.getReplicas().stream())
                .allMatch(
                    replica ->
                        replica.getStateMachine().getMetadata().getFeatureVersion() == LATEST));
    // A peer's checkpoint lease retains entries for up to 20 s.
    for (int second = 0;
        second < 30 && !Set.of(LATEST).containsAll(readStoredVersions(scenario));
        second++) {
      scenario.simulator.runFor(Duration.ofSeconds(1));
    }
    assertThat(readStoredVersions(scenario)).isSubsetOf(LATEST);
  }

  /** Reads copies of the shards' log files, because reading a log also repairs its tail. */
  private static Set<FeatureVersion> readStoredVersions(Scenario scenario) {
    Set<FeatureVersion> versions = EnumSet.noneOf(FeatureVersion.class);
    for (SimulatedNode node : scenario.cluster.getNodes()) {
      for (Path file : MoreFiles.fileTraverser().breadthFirst(node.getDataDirectory())) {
        if (file.toString().matches(".*/shard-.*\\.log")) {
          try (FileSystem copies = Jimfs.newFileSystem()) {
            // Files.copy would allocate the copy on the node's own simulated disk.
            Files.write(
                Files.createDirectory(copies.getPath("/log")).resolve("copy.log"),
                Files.readAllBytes(file));
            node.getClusterNode()
                .getReplicationService()
                .getStoredCommands(copies.getPath("/"))
                .forEachCommand((command, _) -> versions.add(ShardEntry.decodeVersion(command)));
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        }
      }
    }
    return versions;
  }

  /** Earlier releases refuse this file if it has the latest format version. */
  private static boolean refusesEarlierReleases(SimulatedNode node) {
    return readMembershipFormat(node) == LATEST.getNumber();
  }

  private static int readMembershipFormat(SimulatedNode node) {
    try {
      Path file = node.getDataDirectory().resolve("member/membership");
      return ByteBuffer.wrap(Files.readAllBytes(file)).getInt();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Hold holdMessagesTo(Scenario scenario, SimulatedNode node, String typeName) {
    return scenario
        .cluster
        .getNetwork()
        .holdMessages(
            message ->
                message.typeName().equals(typeName) && message.toHost().equals(node.getName()));
  }

  private static List<SimulatedNode> listOtherNodes(Scenario scenario) {
    SimulatedNode controller = scenario.cluster.findController().orElseThrow();
    return scenario.cluster.getNodes().stream().filter(node -> !node.equals(controller)).toList();
  }

  private static Scenario createScenario(long seed) {
    return new Scenario(seed, SimulationSettings.DEFAULT.withFeatureVersion(V3));
  }

  private static List<Arguments> listCases() {
    List<Arguments> cases = new ArrayList<>();
    for (int round = 0; round < SEED_COUNT; round++) {
      for (FeatureVersion initialVersion : List.of(V3, FeatureVersion.V4, V5)) {
        for (Step step : Step.values()) {
          for (Fault fault : Fault.values()) {
            cases.add(Arguments.of(step, fault, (long) cases.size(), initialVersion));
          }
        }
      }
    }
    return cases;
  }
}
