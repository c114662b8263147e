package com.kavra.search.cluster.snapshot;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.kavra.search.cluster.snapshot.repository.Repository;
import com.kavra.search.cluster.snapshot.repository.SnapshotAttempt;
import com.kavra.search.cluster.snapshot.repository.SnapshotContent;
import com.kavra.search.cluster.snapshot.repository.SnapshotSummary;
import com.kavra.search.model.cluster.RepositoryInfo;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Commits a snapshot, and fails only if the commit cannot take effect later. Once its write has
 * begun, it waits for a stalled or unavailable repository while the job is active. Used once, on
 * the control executor.
 */
final class SnapshotCommit {
  /** The first state leads to the second or third, and the third to the last. */
  private enum State {
    VERIFYING,
    CANCELLED,
    WRITING,
    RETURNED
  }

  private final JobRun run;
  private final RepositoryInfo info;
  private final SnapshotAttempt attempt;
  private final SnapshotSummary summary;
  private final SnapshotContent content;
  private final AtomicReference<State> state = new AtomicReference<>(State.VERIFYING);

  /** Whether the service may have kept the write to apply it after an outage. */
  private boolean wasUnavailable;

  SnapshotCommit(
      JobRun run, SnapshotAttempt attempt, SnapshotSummary summary, SnapshotContent content) {
    this.run = run;
    this.info = run.reference().repository();
    this.attempt = attempt;
    this.summary = summary;
    this.content = content;
  }

  CompletableFuture<Void> commitSnapshot() {
    return run.context()
        .runOnRepository(info, this::verifyAndWrite)
        .exceptionallyCompose(
            failure ->
                state.compareAndSet(State.VERIFYING, State.CANCELLED)
                    ? failedFuture(failure)
                    : run.pollUntilPresent(this::fetchOutcome)
                        .thenCompose(isFinished -> continueAfterFailure(isFinished, failure)));
  }

  private void verifyAndWrite(Repository repository) throws IOException {
    repository.commitSnapshot(
        (_, _) -> {
          if (!state.compareAndSet(State.VERIFYING, State.WRITING)) {
            throw new IOException("the commit was cancelled");
          }
          try {
            attempt.commitSnapshot(summary, content);
          } finally {
            state.set(State.RETURNED);
          }
        },
        summary,
        content);
  }

  /** Returns whether the snapshot has finished, or nothing while that is unknown. */
  private CompletableFuture<Optional<Boolean>> fetchOutcome() {
    if (state.get() == State.WRITING) {
      wasUnavailable = true;
      return completedFuture(Optional.empty());
    }
    return run.context()
        .callRepository(info, repository -> repository.isDurablyFinished(summary.id()))
        .handle(
            (isFinished, failure) -> {
              wasUnavailable |= failure != null;
              return Optional.ofNullable(isFinished);
            });
  }

  private CompletableFuture<Void> continueAfterFailure(boolean isFinished, Throwable failure) {
    if (isFinished) {
      return completedFuture(null);
    }
    return wasUnavailable
        ? new SnapshotCommit(run, attempt, summary, content).commitSnapshot()
        : failedFuture(failure);
  }
}
