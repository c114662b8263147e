package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.shard.ShardService;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.SnapshotJob;
import com.kavra.search.replication.simulated.SimulatedNetwork;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.fault.DiskImage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery drops an index that its map shows as unopened only if no shard shows a write. */
final class UnopenedIndexRecoveryTest {
  private static final String INDEX = SimulatedCluster.INDEX_NAME;

  @ParameterizedTest
  @EnumSource(names = {"CREATION_MISSING_FROM_THE_MAP", "RESTORE_MISSING_FROM_THE_MAP"})
  void indexWithWritesIsKeptWhileOneShardIsUnreadable(RecoveryCase recoveryCase) {
    NodeClient client = recoveryCase.startCluster(/* seed= */ 1);
    ShardId shard = client.node().getMap().getShards().iterator().next().id();
    List<DiskImage> intactVotes =
        RecoveryFixture.damageLogs(List.of(client.node()), ShardService.toGroupId(shard));
    // The restarted node finds the damage only after the expulsion, so this run may get 409.
    client.awaitStatus(client.startRecovery());
    client.runRecovery();
    assertThat(client.node().getMap().isShardAbandoned(shard)).isTrue();

    intactVotes.forEach(DiskImage::restore);
    client.runRecovery();

    assertThat(client.countDocuments(INDEX)).isEqualTo(recoveryCase.expectedCount);
  }

  /** The survivor never downloads the files. Its log has the restore if the others were ready. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreThatTheSurvivorLacksFails(boolean isRestoreLogged) throws IOException {
    SnapshotScenario scenario = new SnapshotScenario(/* seed= */ 1);
    InterruptedRestore restore = interruptRestore(scenario, isRestoreLogged);
    SimulatedNode survivor = scenario.client;
    // The survivor becomes the controller, and the network cannot hold its requests to itself.
    Path blobs = scenario.getRepositoryDirectory().resolve("kavra-blobs");
    Path hiddenBlobs = Files.move(blobs, scenario.cluster.getSharedDirectory().resolve("hidden"));

    new NodeClient(scenario.cluster, survivor).runRecovery();

    assertThat(scenario.awaitFailure(restore.job())).contains("before the restore was complete");
    assertThat(survivor.getMap().getIndices()).map(IndexMetadata::name).containsExactly(INDEX);
    Files.move(hiddenBlobs, blobs);
    restore.downloads().stopHolding();
    scenario.assertRestorable("first");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreFromAReadableRepositoryIsWholeOrAbsent(boolean isRestoreLogged) {
    SnapshotScenario scenario = new SnapshotScenario(/* seed= */ 1);
    InterruptedRestore restore = interruptRestore(scenario, isRestoreLogged);

    new NodeClient(scenario.cluster, scenario.client).runRecovery();

    String failure = scenario.awaitFailure(restore.job());
    if (failure.isEmpty()) {
      scenario.assertRestored(restore.job());
    } else {
      assertThat(failure).contains("before the restore was complete");
      assertThat(scenario.client.getMap().getIndices())
          .map(IndexMetadata::name)
          .containsExactly(INDEX);
    }
  }

  private record InterruptedRestore(SnapshotJob job, SimulatedNetwork.Hold downloads) {}

  /** Starts a restore, and crashes all nodes but the new client, which has downloaded nothing. */
  private static InterruptedRestore interruptRestore(
      SnapshotScenario scenario, boolean isRestoreLogged) {
    SimulatedNode survivor = scenario.getOtherNodes().getFirst();
    scenario.createSnapshot("first");
    var downloads =
        scenario
            .cluster
            .getNetwork()
            .holdMessages(
                message ->
                    message.typeName().equals("snapshot.download")
                        && (!isRestoreLogged || message.toHost().equals(survivor.getName())));
    scenario.holdMessages("group.lease_checkpoint");
    SnapshotJob job = scenario.startRestore("first", "{}");
    scenario.simulator.runFor(Duration.ofSeconds(2));
    if (isRestoreLogged) {
      scenario.simulator.waitUntil(
          () ->
              survivor.getReplicas().stream()
                  .anyMatch(replica -> replica.getGroup().needsCheckpoint()));
    }
    scenario.client = survivor;
    scenario.getOtherNodes().forEach(SimulatedNode::crash);
    return new InterruptedRestore(job, downloads);
  }
}
