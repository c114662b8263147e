package com.kavra.search.cluster.snapshot;

import static com.google.common.base.Preconditions.checkState;

import com.kavra.search.cluster.search.serving.Futures;
import com.kavra.search.cluster.snapshot.SnapshotMessages.Capture;
import com.kavra.search.cluster.snapshot.SnapshotMessages.UploadRequest;
import com.kavra.search.cluster.snapshot.repository.SnapshotContent.StoredIndex;
import com.kavra.search.cluster.snapshot.repository.SnapshotContent.StoredShard;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.mapping.IndexSchema;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores one index of a snapshot. After a failure it captures the index again, and the files that
 * have arrived are not copied twice. Used once, on the control executor.
 */
final class IndexBackup {
  private static final Logger LOGGER = LoggerFactory.getLogger(IndexBackup.class);

  /** Both must be used up: an outage fails many attempts quickly, and a restart few slowly. */
  private static final int MIN_ATTEMPT_COUNT = 6;

  private static final Duration MIN_RETRY_PERIOD = Duration.ofSeconds(30);

  private final JobRun run;
  private final SnapshotContext context;
  private final IndexMetadata index;
  private final Duration tombstoneRetention;
  private final ReplicaChoice replicaChoice = new ReplicaChoice();
  private int failureCount;
  private long firstFailureNanos;
  private String lastFailureMessage = "";

  IndexBackup(JobRun run, IndexMetadata index, Duration tombstoneRetention) {
    this.run = run;
    this.index = index;
    this.tombstoneRetention = tombstoneRetention;
    context = run.context();
  }

  CompletableFuture<StoredIndex> storeIndex() {
    return run.pollUntilPresent(
        () -> runAttempt().thenApply(Optional::of).exceptionally(this::handleFailure));
  }

  private CompletableFuture<StoredIndex> runAttempt() {
    JobRun.requireIndex(context.getMap(), index.id(), index.name());
    long startNanos = getNanos();
    return new IndexCapture(run, index, replicaChoice)
        .capturePartitions()
        .thenCompose(
            capturesByPartition -> {
              checkCaptureDuration(capturesByPartition, Duration.ofNanos(getNanos() - startNanos));
              return uploadCaptures(capturesByPartition);
            });
  }

  /**
   * An id changes its partition only after its tombstone has expired (I9). Checkpoints that are
   * closer in time than that cannot both hold it.
   */
  private void checkCaptureDuration(
      Map<PartitionId, Capture> capturesByPartition, Duration duration) {
    long slotPartCount =
        capturesByPartition.entrySet().stream()
            .map(entry -> Map.entry(entry.getKey().slot(), entry.getValue().id()))
            .distinct()
            .count();
    if (slotPartCount > index.slotCount() && duration.compareTo(tombstoneRetention) >= 0) {
      throw ErrorType.UNAVAILABLE.createException(
          "the checkpoints took %d ms, which is longer than shard.tombstone_retention",
          duration.toMillis());
    }
  }

  private CompletableFuture<StoredIndex> uploadCaptures(
      Map<PartitionId, Capture> capturesByPartition) {
    Map<Capture, List<PartitionId>> partitionsByCapture = new LinkedHashMap<>();
    capturesByPartition.forEach(
        (partition, capture) ->
            partitionsByCapture.computeIfAbsent(capture, _ -> new ArrayList<>()).add(partition));
    IndexSchema newestSchema =
        partitionsByCapture.keySet().stream()
            .map(Capture::schema)
            .max(Comparator.comparingLong(IndexSchema::epoch))
            .orElseThrow();
    return Futures.collectUntilFailure(
            partitionsByCapture.entrySet().stream()
                .map(entry -> uploadCapture(entry.getKey(), entry.getValue()))
                .toList())
        .thenApply(shards -> new StoredIndex(index.withSchema(newestSchema), shards));
  }

  private CompletableFuture<StoredShard> uploadCapture(
      Capture capture, List<PartitionId> partitions) {
    List<PartitionId> dropped = new ArrayList<>(capture.heldPartitions());
    dropped.removeAll(Set.copyOf(partitions));
    UploadRequest request = new UploadRequest(capture.id());
    int attemptNumber = failureCount;
    return run.pollUntilPresent(
        () -> {
          // An upload of a failed attempt loses its pin, which is no fault of its node.
          checkState(attemptNumber == failureCount, "attempt %s is over", attemptNumber);
          return replicaChoice
              .recordOutcome(
                  capture.nodeId(),
                  context.sendRequest(capture.nodeId(), SnapshotMessages.UPLOAD, request))
              .thenApply(
                  result ->
                      Optional.ofNullable(result.files())
                          .map(files -> new StoredShard(partitions, dropped, files)));
        });
  }

  private Optional<StoredIndex> handleFailure(Throwable failure) {
    String message = KavraException.from(failure).getMessage();
    if (failureCount++ == 0) {
      firstFailureNanos = getNanos();
    }
    if (failureCount >= MIN_ATTEMPT_COUNT
        && getNanos() - firstFailureNanos > MIN_RETRY_PERIOD.toNanos()) {
      throw ErrorType.SNAPSHOT_FAILED.createException("index [%s]: %s", index.name(), message);
    }
    if (!message.equals(lastFailureMessage)) {
      lastFailureMessage = message;
      LOGGER.warn("An attempt to store index [{}] failed: {}", index.name(), message);
    }
    return Optional.empty();
  }

  private long getNanos() {
    return context.getExecutor().getMonotonicNanos();
  }
}
