package com.kavra.search.engine.storage;

import static com.kavra.search.engine.storage.EngineHarness.PARTITION;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.TombstoneTimes;
import com.kavra.search.engine.WriteOperation;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteCondition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tombstones of deletes with an external version outlast the others. */
final class TombstoneExpiryTest {
  private EngineHarness replica;

  @BeforeEach
  void openReplica(@TempDir Path directory) throws IOException {
    replica = new EngineHarness(directory, EngineHarness.createSettings(600));
  }

  @AfterEach
  void closeReplica() {
    replica.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"buffer", "checkpoint", "move"})
  void externalTombstoneStaysUntilItsTimeLeavesTheRetention(String location) throws IOException {
    replica.apply(createExternalDelete(), FeatureVersion.V6);
    replica.apply(EngineHarness.createDelete("internal"));
    long deletedAtMillis =
        TombstoneTimes.getEpochMillis(
            requireNonNull(replica.getEngine().getDocumentState(PARTITION, "external"))
                .deletedAtMillis());
    if (location.equals("checkpoint")) {
      replica.reopen(replica.writeCheckpoint());
    } else if (location.equals("move")) {
      replica.attach(replica.export(PARTITION));
    }

    assertThat(expireTombstones(/* sequenceNumberLimit= */ 1, deletedAtMillis))
        .containsExactly("external", "internal");
    assertThat(expireTombstones(Long.MAX_VALUE, deletedAtMillis)).containsExactly("external");
    assertThat(expireTombstones(Long.MAX_VALUE, deletedAtMillis)).containsExactly("external");
    assertThat(expireTombstones(/* sequenceNumberLimit= */ 0, deletedAtMillis + 1))
        .containsExactly("external");
    assertThat(expireTombstones(Long.MAX_VALUE, deletedAtMillis + 1)).isEmpty();
  }

  @Test
  void entryOfFeatureVersion5WritesAnOrdinaryTombstone() {
    replica.apply(createExternalDelete(), FeatureVersion.V5);

    assertThat(expireTombstones(Long.MAX_VALUE, /* retainedSinceMillis= */ 0)).isEmpty();
  }

  /** Returns the ids whose tombstones remain. */
  private List<String> expireTombstones(long sequenceNumberLimit, long retainedSinceMillis) {
    replica
        .getEngine()
        .expireTombstonesBelow(Map.of(PARTITION, sequenceNumberLimit), retainedSinceMillis);
    return Stream.of("external", "internal")
        .filter(id -> replica.getEngine().getDocumentState(PARTITION, id) != null)
        .toList();
  }

  private static WriteOperation createExternalDelete() {
    return new WriteOperation(
        "external",
        new WriteAction.Delete(),
        new WriteCondition.ExternalVersion(9, false),
        List.of());
  }
}
