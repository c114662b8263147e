package com.kavra.search.simulation.scenario;

import static com.kavra.search.simulation.scenario.ShopFixture.ALIAS;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.AliasAction;
import com.kavra.search.cluster.snapshot.SnapshotInfo;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.AliasOptions;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.model.job.JobState;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulationSettings;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** However a name gets another index, it never repeats a pair of {@code _seq_no} and term. */
final class PrimaryTermScenarioTest {
  private enum Replacement {
    RESTORE,
    RENAMED_RESTORE,
    ALIAS_SWAP,
    REMOVAL_THEN_ADDITION,
    ADDITION_THEN_REMOVAL,
    DELETION_THEN_ADDITION,
    CREATION_WITH_ALIAS,
    WRITE_INDEX_CHANGE,
    LIVE_REINDEX
  }

  private final Set<Long> terms = new HashSet<>();
  private ShopFixture shop;
  private SnapshotInfo snapshot;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void eachIndexOfANameHasAnotherTerm(long seed) {
    startCluster(seed);
    List<Replacement> replacements = new ArrayList<>(List.of(Replacement.values()));
    replacements.addAll(List.copyOf(replacements));
    Collections.shuffle(replacements, new SplittableRandom(seed));

    for (int i = 0; i < replacements.size(); i++) {
      replaceIndex(replacements.get(i), "index-" + i);

      assertThat(terms.add(writeDocument(ALIAS)))
          .as("a new term after %s", replacements.subList(0, i + 1))
          .isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"plain", "renamed"})
  void clustersWithEqualHistoriesRestoreAnIndexWithDifferentTerms(String name) {
    for (long seed = 1; seed <= 3; seed++) {
      shop = ShopFixture.start(seed, /* nodeCount= */ 3);
      shop.createIndex("plain", /* shardCount= */ 1, /* replicaCount= */ 0);
      shop.simulator.waitFor(shop.startSnapshot("plain", "plain"));
      snapshot = shop.awaitSnapshots().getLast();
      shop.deleteIndex("plain");
      shop.restoreSnapshot(snapshot, name);

      assertThat(terms.add(writeDocument(name))).as("a new term with seed %d", seed).isTrue();
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"V4", "V5"})
  void restoreWithoutAliasesChangesTheTermOfANameThatHadAnIndex(FeatureVersion version) {
    shop = ShopFixture.start(/* seed= */ 1, /* nodeCount= */ 3, version);
    shop.createIndex("plain", /* shardCount= */ 1, /* replicaCount= */ 0);
    shop.simulator.waitFor(shop.startSnapshot("plain", "plain"));
    snapshot = shop.awaitSnapshots().getLast();
    shop.deleteIndex("plain");

    for (String name : List.of("plain", "renamed")) {
      Set<Long> nameTerms = new HashSet<>(name.equals("plain") ? Set.of(1L) : Set.of());
      for (int i = 0; i < 2; i++) {
        shop.restoreSnapshot(snapshot, name);
        assertThat(nameTerms.add(writeDocument(name))).as("a new term of [%s]", name).isTrue();
        shop.deleteIndex(name);
      }
    }
  }

  @Test
  void indicesThatGetAnAliasTogetherHaveDifferentTerms() {
    startCluster(/* seed= */ 1);
    shop.createIndex("second", /* shardCount= */ 1, /* replicaCount= */ 0);

    shop.updateAliases(
        new AliasAction(
            AliasAction.Type.ADD, "first", "shared", new AliasOptions(null, true), null),
        new AliasAction(AliasAction.Type.ADD, "second", "shared"));
    long firstTerm = writeDocument("shared");
    shop.updateAliases(new AliasAction(AliasAction.Type.REMOVE, "first", "shared"));

    assertThat(writeDocument("shared")).isNotEqualTo(firstTerm);
  }

  @Test
  void indexThatIsCreatedWithAReleasedAliasHasAnotherTerm() {
    startCluster(/* seed= */ 1);

    shop.updateAliases(new AliasAction(AliasAction.Type.REMOVE, "first", ALIAS));
    shop.createIndex("second", /* shardCount= */ 1, /* replicaCount= */ 0, ALIAS);

    assertThat(terms).doesNotContain(writeDocument(ALIAS));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void remainingIndexOfAnAliasGetsANewTerm(boolean deletesWriteIndex) {
    startCluster(/* seed= */ 1);
    shop.createIndex("second", /* shardCount= */ 1, /* replicaCount= */ 0);
    shop.updateAliases(createWriteFlag("second", true));
    terms.add(writeDocument(ALIAS));
    // Like an index that has shared its alias since release 0.4.0.
    assertThat(writeDocument("first")).isEqualTo(1);

    if (deletesWriteIndex) {
      shop.deleteIndex("second");
    } else {
      shop.updateAliases(new AliasAction(AliasAction.Type.REMOVE, "second", ALIAS));
    }

    assertThat(terms).doesNotContain(writeDocument(ALIAS));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void indexThatIsCreatedUnderAReleasedAliasHasAnotherTerm(boolean deletesIndex) {
    startCluster(/* seed= */ 1);

    if (deletesIndex) {
      shop.deleteIndex("first");
    } else {
      shop.updateAliases(new AliasAction(AliasAction.Type.REMOVE, "first", ALIAS));
    }
    shop.createIndex(ALIAS, /* shardCount= */ 1, /* replicaCount= */ 0);

    assertThat(terms).doesNotContain(writeDocument(ALIAS));
  }

  @Test
  void indexThatIsCreatedUnderTheNameOfADeletedIndexHasTerm1() {
    startCluster(/* seed= */ 1);

    shop.deleteIndex("first");
    shop.createIndex("first", /* shardCount= */ 1, /* replicaCount= */ 0);

    assertThat(writeDocument("first")).isEqualTo(1);
  }

  @Test
  void aliasThatIsReleasedAtFeatureVersion4GetsAnotherTerm() {
    assertReleasedAliasGetsAnotherTerm(FeatureVersion.V4, /* finalizesUpgrade= */ false);
  }

  @Test
  void aliasThatIsReleasedBeforeTheFinalizationGetsAnotherTermAfterIt() {
    assertReleasedAliasGetsAnotherTerm(FeatureVersion.V4, /* finalizesUpgrade= */ true);
    // Its first index has term 1, as under a controller of release 0.4.0.
    assertReleasedAliasGetsAnotherTerm(FeatureVersion.V3, /* finalizesUpgrade= */ true);
  }

  private void assertReleasedAliasGetsAnotherTerm(
      FeatureVersion version, boolean finalizesUpgrade) {
    SimulationSettings settings = SimulationSettings.DEFAULT.withFeatureVersion(version);
    shop =
        new ShopFixture(
            NodeClient.connectToController(
                SimulatedCluster.start(/* seed= */ 1, /* nodeCount= */ 3, settings)));
    shop.createIndex("first", /* shardCount= */ 1, /* replicaCount= */ 0, ALIAS);
    long firstTerm = writeDocument(ALIAS);

    shop.updateAliases(new AliasAction(AliasAction.Type.REMOVE, "first", ALIAS));
    if (finalizesUpgrade) {
      shop.simulator.waitFor(shop.client.getAdmin().finalizeUpgrade());
    }
    shop.createIndex(ALIAS, /* shardCount= */ 1, /* replicaCount= */ 0);

    assertThat(writeDocument(ALIAS)).isNotEqualTo(firstTerm);
  }

  @Test
  void aliasOfAnIndexThatARecoveryHasLostGetsAnotherTerm() {
    RecoveryFixture recovery = new RecoveryFixture(/* seed= */ 1);
    recovery.loseChangeFromMap(
        client ->
            client
                .getAdmin()
                .updateAliases(
                    List.of(
                        new AliasAction(
                            AliasAction.Type.ADD, SimulatedCluster.INDEX_NAME, ALIAS))));
    recovery.getClient().runRecovery();
    shop = new ShopFixture(recovery.getClient());

    shop.createIndex("second", /* shardCount= */ 1, /* replicaCount= */ 0, ALIAS);

    assertThat(writeDocument(ALIAS)).isNotEqualTo(writeDocument(SimulatedCluster.INDEX_NAME));
  }

  @Test
  void restoreOfAHighTermThatARecoveryHasLostGetsAnotherTerm() {
    loseRestoreOfAHighTerm(() -> {});

    restoreHighTerm();

    assertThat(terms).doesNotContain(writeDocument("restored"));
  }

  /** The restore advances the ids of moves by more than a recovery of the map skips. */
  @Test
  void recoveryAdoptsAMoveThatFollowedALostRestoreOfAHighTerm() {
    List<ShardId> owners = new ArrayList<>();
    loseRestoreOfAHighTerm(
        () -> {
          owners.add(getOwner());
          movePartition();
          owners.add(getOwner());
        });

    assertThat(getOwner()).isEqualTo(owners.getLast());
    movePartition();
    assertThat(getOwner()).isEqualTo(owners.getFirst());
    assertThat(shop.client.countDocuments(SimulatedCluster.INDEX_NAME)).isEqualTo(20);
  }

  private void loseRestoreOfAHighTerm(Runnable laterChange) {
    RecoveryFixture recovery = new RecoveryFixture(/* seed= */ 1);
    recovery.loseChangeFromMap(
        client -> {
          shop = new ShopFixture(client);
          shop.simulator.waitFor(shop.startSnapshot("first", SimulatedCluster.INDEX_NAME));
          snapshot = shop.awaitSnapshots().getFirst();
          restoreHighTerm();
          terms.add(writeDocument("restored"));
          laterChange.run();
          return CompletableFuture.completedFuture(null);
        });
    recovery.getClient().runRecovery();
    shop = new ShopFixture(recovery.getClient());
  }

  /** The term is that of a cluster whose metadata group was recovered five times. */
  private void restoreHighTerm() {
    shop.simulator.waitFor(
        shop.startRestore(
            snapshot, "restored", index -> index.withPredecessorCount(5_000_000_000L)));
  }

  private ShardId getOwner() {
    return shop.cluster
        .getNewestMap()
        .getRouting(shop.cluster.getIndex().id())
        .findShard(Scenario.PARTITION);
  }

  /** Moves {@link Scenario#PARTITION} to the other shard of its index. */
  private void movePartition() {
    ShardId target =
        shop.cluster.getNewestMap().getShards(shop.cluster.getIndex().id()).stream()
            .map(ShardInfo::id)
            .filter(id -> !id.equals(getOwner()))
            .findFirst()
            .orElseThrow();
    shop.simulator.waitFor(
        shop.client.getAdmin().startMove(SimulatedCluster.INDEX_NAME, Scenario.PARTITION, target));
    shop.simulator.waitUntil(() -> shop.cluster.getNewestMap().getMoves().isEmpty());
  }

  @Test
  void aliasThatPrecedesAThousandReleasedNamesGetsAnotherTerm() {
    startCluster(/* seed= */ 1);
    shop.updateAliases(new AliasAction(AliasAction.Type.REMOVE, "first", ALIAS));

    for (int batch = 0; batch < 20; batch++) {
      for (AliasAction.Type type : List.of(AliasAction.Type.ADD, AliasAction.Type.REMOVE)) {
        shop.updateAliases(
            IntStream.range(50 * batch, 50 * (batch + 1))
                .mapToObj(number -> new AliasAction(type, "first", "alias-" + number))
                .toArray(AliasAction[]::new));
      }
    }
    shop.createIndex(ALIAS, /* shardCount= */ 1, /* replicaCount= */ 0);

    assertThat(terms).doesNotContain(writeDocument(ALIAS));
  }

  @Test
  void newAliasKeepsTheTerm() {
    startCluster(/* seed= */ 1);

    shop.updateAliases(new AliasAction(AliasAction.Type.ADD, "first", "unused"));

    assertThat(writeDocument("unused")).isEqualTo(1);
  }

  private void startCluster(long seed) {
    shop = ShopFixture.start(seed, /* nodeCount= */ 3);
    shop.createIndex("first", /* shardCount= */ 1, /* replicaCount= */ 0, ALIAS);
    terms.add(writeDocument(ALIAS));
    shop.simulator.waitFor(shop.startSnapshot("first", ALIAS));
    snapshot = shop.awaitSnapshots().getFirst();
  }

  /** Leaves one index, which has the alias. */
  private void replaceIndex(Replacement replacement, String next) {
    String current = shop.client.getIndex(ALIAS).name();
    AliasAction addition = new AliasAction(AliasAction.Type.ADD, next, ALIAS);
    AliasAction removal = new AliasAction(AliasAction.Type.REMOVE, current, ALIAS);
    if (replacement == Replacement.RESTORE || replacement == Replacement.RENAMED_RESTORE) {
      shop.deleteIndex(current);
      shop.restoreSnapshot(snapshot, replacement == Replacement.RESTORE ? "first" : next);
      return;
    }
    String[] aliases =
        replacement == Replacement.CREATION_WITH_ALIAS ? new String[] {ALIAS} : new String[0];
    shop.createIndex(next, /* shardCount= */ 1, /* replicaCount= */ 0, aliases);
    switch (replacement) {
      case ALIAS_SWAP -> shop.updateAliases(removal, addition);
      case REMOVAL_THEN_ADDITION -> {
        shop.updateAliases(removal);
        shop.updateAliases(addition);
      }
      case ADDITION_THEN_REMOVAL -> shop.updateAliases(addition);
      case DELETION_THEN_ADDITION -> {
        shop.deleteIndex(current);
        shop.updateAliases(addition);
        return;
      }
      case WRITE_INDEX_CHANGE -> {
        shop.updateAliases(createWriteFlag(current, true), createWriteFlag(next, false));
        shop.updateAliases(createWriteFlag(current, false), createWriteFlag(next, true));
      }
      case LIVE_REINDEX -> {
        shop.simulator.waitFor(
            shop.startLiveReindex(next, /* deletesSource= */ false, JobState.UNTHROTTLED));
        shop.waitUntilTasksEnd();
      }
      default -> {}
    }
    shop.deleteIndex(current);
  }

  private static AliasAction createWriteFlag(String index, boolean isWriteIndex) {
    return new AliasAction(
        AliasAction.Type.ADD, index, ALIAS, new AliasOptions(null, isWriteIndex), null);
  }

  /** Returns the primary term of the write. */
  private long writeDocument(String name) {
    WriteOutcome outcome =
        shop.simulator
            .waitFor(shop.client.startBulk(ShopFixture.createWrite(name, 0, 1)))
            .getFirst();
    return ((WriteOutcome.Success) outcome).primaryTerm();
  }
}
