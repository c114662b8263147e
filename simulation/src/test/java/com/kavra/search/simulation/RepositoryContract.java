package com.kavra.search.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.RateLimiter;
import com.kavra.search.cluster.snapshot.repository.BaseSnapshots;
import com.kavra.search.cluster.snapshot.repository.CheckpointUpload;
import com.kavra.search.cluster.snapshot.repository.FileCopier;
import com.kavra.search.cluster.snapshot.repository.PendingSnapshot;
import com.kavra.search.cluster.snapshot.repository.Repository;
import com.kavra.search.cluster.snapshot.repository.SnapshotAttempt;
import com.kavra.search.cluster.snapshot.repository.SnapshotContent;
import com.kavra.search.cluster.snapshot.repository.SnapshotContent.StoredIndex;
import com.kavra.search.cluster.snapshot.repository.SnapshotContent.StoredShard;
import com.kavra.search.cluster.snapshot.repository.SnapshotSummary;
import com.kavra.search.cluster.snapshot.repository.StallDetector;
import com.kavra.search.cluster.snapshot.repository.StoredFile;
import com.kavra.search.engine.ShardEngine;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.mapping.IndexSettings;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.simulation.engine.MemoryEngineFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Operations of a deposed controller or of a second cluster, at chosen steps of another one. */
abstract class RepositoryContract {
  static final long CLUSTER_ID = 1;
  private static final long OTHER_CLUSTER_ID = 2;

  private final FileCopier copier =
      new FileCopier(RateLimiter.create(1e12), RateLimiter.create(1e12));
  private final MemoryEngineFactory engineFactory =
      new MemoryEngineFactory(Runnable::run, (_, _, _, _) -> {});
  private final IndexMetadata index =
      IndexMetadata.create(
          IndexId.generate(new SplittableRandom(1)),
          "listings",
          0,
          IndexSettings.DEFAULTS,
          Mapping.EMPTY);

  @TempDir Path directory;
  Repository repository;

  /** Returns an empty repository. */
  abstract Repository openRepository();

  @BeforeEach
  void createRepositoryAndCheckpoint() throws IOException {
    repository = openRepository();
    repository.createRepository();
    try (ShardEngine engine =
        engineFactory.open(
            directory.resolve("shard-0"), null, index.schema(), Runnable::run, () -> {})) {
      engine.writeCheckpoint(directory.resolve("checkpoint"), new byte[] {1}).join();
    }
  }

  @Test
  void lateCommitDoesNotReplaceTheFinishedSnapshot() throws IOException {
    SnapshotAttempt deposedAttempt = repository.beginSnapshot("a", "name-a", CLUSTER_ID);
    createSnapshot("a");

    // The deposed controller has paused after its check of the name.
    assertThatThrownBy(
            () ->
                deposedAttempt.commitSnapshot(
                    repository.listSnapshots().getFirst(), new SnapshotContent(List.of())))
        .extracting(Throwables::getRootCause)
        .isInstanceOf(NoSuchFileException.class);
    assertRestorable("a");
  }

  @Test
  void lateCommitDoesNotReviveADeletedSnapshot() throws IOException {
    SnapshotAttempt deposedAttempt = repository.beginSnapshot("a", "name-a", CLUSTER_ID);
    createSnapshot("a");
    repository.deleteSnapshots(List.of("a"), List.of());
    repository.beginSnapshot("a", "name-a", CLUSTER_ID);

    assertThatThrownBy(() -> commitSnapshot(deposedAttempt, "a", new SnapshotContent(List.of())))
        .extracting(Throwables::getRootCause)
        .isInstanceOf(NoSuchFileException.class);
    assertThat(repository.listSnapshots()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletionKeepsTheBlobsOfARunningSnapshot(boolean isBlobShared) throws IOException {
    if (isBlobShared) {
      createSnapshot("a");
    }
    SnapshotAttempt attempt = repository.beginSnapshot("b", "name-b", OTHER_CLUSTER_ID);
    SnapshotContent content = uploadCheckpoint("b");

    repository.deleteSnapshots(List.of("a"), List.of());
    commitSnapshot(attempt, "b", content);

    assertThat(content.streamFiles().map(StoredFile::uploaderId))
        .containsExactly(isBlobShared ? "a" : "b");
    assertRestorable("b");
  }

  @Test
  void abortedSnapshotCannotBeCommitted() throws IOException {
    SnapshotAttempt attempt = repository.beginSnapshot("a", "name-a", CLUSTER_ID);
    repository.deleteSnapshots(List.of(), List.of("a"));

    assertThatThrownBy(() -> commitSnapshot(attempt, "a", new SnapshotContent(List.of())))
        .extracting(Throwables::getRootCause)
        .isInstanceOf(NoSuchFileException.class);
    assertThat(repository.listSnapshots()).isEmpty();
  }

  @Test
  void lateAttemptDoesNotFenceAnEarlierOne() throws IOException {
    SnapshotAttempt attempt = repository.beginSnapshot("a", "name-a", CLUSTER_ID);
    repository.beginSnapshot("a", "name-a", CLUSTER_ID);

    commitSnapshot(attempt, "a", uploadCheckpoint("a"));

    assertRestorable("a");
  }

  /** Otherwise it could reuse a blob that a paused deletion is about to remove. */
  @Test
  void discardedSnapshotCannotBeginAgain() throws IOException {
    repository.beginSnapshot("a", "name-a", CLUSTER_ID);
    repository.deleteSnapshots(List.of(), List.of("a"));

    assertThatThrownBy(() -> repository.beginSnapshot("a", "name-a", CLUSTER_ID))
        .hasMessageContaining("a deletion has discarded");
  }

  @Test
  void snapshotOfAnotherClusterIsAbandonedOnlyAfterADay() throws IOException {
    repository.beginSnapshot("own", "name-own", CLUSTER_ID);
    repository.beginSnapshot("foreign", "name-foreign", OTHER_CLUSTER_ID);

    assertThat(listAbandonedIds(Duration.ofHours(23))).containsExactly("own");
    assertThat(listAbandonedIds(Duration.ofHours(25))).containsExactly("foreign", "own");
  }

  private List<String> listAbandonedIds(Duration idleTime) throws IOException {
    return repository.listPendingSnapshots(CLUSTER_ID).stream()
        .filter(
            pending ->
                pending.isAbandoned(
                    ClusterMap.EMPTY, pending.modifiedEpochMillis() + idleTime.toMillis()))
        .map(PendingSnapshot::id)
        .toList();
  }

  void createSnapshot(String id) throws IOException {
    commitSnapshot(
        repository.beginSnapshot(id, "name-" + id, CLUSTER_ID), id, uploadCheckpoint(id));
  }

  SnapshotContent uploadCheckpoint(String id) throws IOException {
    return uploadCheckpoint(id, new BaseSnapshots());
  }

  SnapshotContent uploadCheckpoint(String id, BaseSnapshots baseSnapshots) throws IOException {
    StoredFile file =
        new CheckpointUpload(
                repository,
                id,
                index.name(),
                directory.resolve("checkpoint"),
                engineFactory,
                copier,
                baseSnapshots)
            .storeFile("content", new StallDetector());
    return new SnapshotContent(
        List.of(
            new StoredIndex(index, List.of(new StoredShard(List.of(), List.of(), List.of(file))))));
  }

  void commitSnapshot(SnapshotAttempt attempt, String id, SnapshotContent content)
      throws IOException {
    repository.commitSnapshot(
        attempt,
        new SnapshotSummary("name-" + id, id, List.of(index.name()), 1, 0, 0, null),
        content);
  }

  void assertRestorable(String id) throws IOException {
    StoredFile file = repository.readContent(id).streamFiles().findFirst().orElseThrow();
    Files.deleteIfExists(directory.resolve("content"));
    copier.downloadFile(repository, file, directory, new StallDetector());
    assertThat(directory.resolve("content"))
        .hasSameBinaryContentAs(directory.resolve("checkpoint/content"));
  }
}
