package com.kavra.search.cluster.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class ReadSequencerTest {
  private final ReadSequencer<String> sequencer = new ReadSequencer<>();
  private final List<CompletableFuture<String>> startedReads = new ArrayList<>();

  @Test
  void readsOfARepositoryAreSharedAndSequential() {
    CompletableFuture<String> first = submitRead("backups", "a");
    CompletableFuture<String> second = submitRead("backups", "b");
    submitRead("backups", "b").cancel(true);
    CompletableFuture<String> repeated = submitRead("backups", "b");
    assertThat(startedReads).hasSize(1);

    startedReads.getFirst().completeExceptionally(new IllegalStateException("damaged"));
    startedReads.get(1).complete("content");

    assertThat(first).isCompletedExceptionally();
    assertThat(second).isCompletedWithValue("content");
    assertThat(repeated).isCompletedWithValue("content");
    assertThat(startedReads).hasSize(2);
    assertThat(submitRead("backups", "b")).isNotDone();
  }

  @Test
  void stalledRepositoryDelaysNoOther() {
    CompletableFuture<String> stalled = submitRead("stalled", "a");
    CompletableFuture<String> other = submitRead("backups", "a");

    startedReads.get(1).complete("content");

    assertThat(other).isCompletedWithValue("content");
    assertThat(stalled).isNotDone();
  }

  private CompletableFuture<String> submitRead(String repositoryName, String snapshotId) {
    return sequencer.submitRead(
        repositoryName,
        snapshotId,
        () -> {
          startedReads.add(new CompletableFuture<>());
          return startedReads.getLast();
        });
  }
}
