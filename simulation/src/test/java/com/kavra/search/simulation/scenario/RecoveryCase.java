package com.kavra.search.simulation.scenario;

import com.kavra.search.cluster.shard.protocol.ShardCommand;
import java.util.function.Consumer;

/** A state that needs a recovery, after which the index has {@code expectedCount} documents. */
@SuppressWarnings("ImmutableEnumChecker") // The lambdas have no state.
enum RecoveryCase {
  LOST_MAJORITY_DURING_A_MOVE(20, RecoveryFixture::loseMajorityDuringMove),
  DAMAGED_LOGS(20, RecoveryFixture::damageLogsOfAMajority),
  DAMAGED_IMPORTS(20, RecoveryFixture::damageEveryImport),
  OUTDATED_MAP_AND_INTACT_SHARDS(40, RecoveryFixture::loseRolloverFromMap),
  CREATION_MISSING_FROM_THE_MAP(40, fixture -> fixture.loseOpeningFromMap(/* isRestored= */ false)),
  RESTORE_MISSING_FROM_THE_MAP(40, fixture -> fixture.loseOpeningFromMap(/* isRestored= */ true)),
  RESTARTED_JOINER_AND_LOST_VOTER(
      20, fixture -> fixture.restartJoiner(/* isVoterRunning= */ false)),
  RESTARTED_JOINER_AND_DAMAGED_VOTER(
      20, fixture -> fixture.restartJoiner(/* isVoterRunning= */ true)),
  /** The moved partition has 8 of the 20 documents, and no copy of them is left. */
  REOPENED_SOURCE_AND_TARGET_WITHOUT_IMPORT(
      12, fixture -> fixture.abandonSourceAfterMove(ShardCommand.Import.class)),
  REOPENED_SOURCE_AND_TARGET_WITHOUT_ACTIVATION(
      20, fixture -> fixture.abandonSourceAfterMove(ShardCommand.Activate.class)),
  REOPENED_SOURCE_AND_TARGET_WITHOUT_FILES(20, RecoveryFixture::abandonSourceDuringMove),
  REOPENED_SOURCE_AND_WRITES_WITHOUT_FILES(
      30, fixture -> fixture.abandonFencedSourceAfterWrites(/* isMoveListed= */ true)),
  REOPENED_SOURCE_AND_UNLISTED_MOVE_WITHOUT_FILES(
      30, fixture -> fixture.abandonFencedSourceAfterWrites(/* isMoveListed= */ false)),
  REOPENED_SOURCE_AND_SEALED_PARTITION_WITHOUT_FILES(
      20, RecoveryFixture::abandonFencedSourceOfSealedPartition),
  REOPENED_SOURCE_AND_MOVE_MISSING_FROM_THE_MAP(40, RecoveryFixture::abandonSourceOfUnlistedMove);

  final int expectedCount;
  private final Consumer<RecoveryFixture> setup;

  RecoveryCase(int expectedCount, Consumer<RecoveryFixture> setup) {
    this.expectedCount = expectedCount;
    this.setup = setup;
  }

  /** Returns the client of a node that can run the recovery. */
  NodeClient startCluster(long seed) {
    RecoveryFixture fixture = new RecoveryFixture(seed);
    setup.accept(fixture);
    return fixture.getClient();
  }
}
