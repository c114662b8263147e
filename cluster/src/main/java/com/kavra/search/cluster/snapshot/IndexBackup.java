package com.kavra.search.cluster.snapshot;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.kavra.search.cluster.search.serving.Futures;
import com.kavra.search.cluster.snapshot.SnapshotMessages.Capture;
import com.kavra.search.cluster.snapshot.SnapshotMessages.UploadRequest;
import com.kavra.search.cluster.snapshot.repository.SnapshotContent.StoredIndex;
import com.kavra.search.cluster.snapshot.repository.SnapshotContent.StoredShard;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.cluster.AliasState;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.GenerationState;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.mapping.LongWidening;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores one index of a snapshot. After a failure it captures the index again, and the files that
 * have arrived are not copied twice. Used once, on the control executor.
 */
final class IndexBackup {
  private static final Logger LOGGER = LoggerFactory.getLogger(IndexBackup.class);

  private final JobRun run;
  private final SnapshotContext context;
  private final IndexMetadata index;
  private final AliasState aliasState;
  private final Duration tombstoneRetention;
  private final ReplicaChoice replicaChoice = new ReplicaChoice();
  private final RetryBudget retryBudget = new RetryBudget();

  /** For each upload of the current attempt, the size of the files that it has yet to store. */
  private final Map<String, Long> missingBytesByCaptureId = new HashMap<>();

  private final UploadLossCounter lossCounter = new UploadLossCounter();

  /** The partitions that each node has yet to store in the current attempt. */
  private final ListMultimap<NodeId, PartitionId> pendingPartitionsByNode =
      ArrayListMultimap.create();

  /** The nodes that became unavailable during an upload of the current attempt. */
  private final Set<NodeId> lostNodes = new HashSet<>();

  private long nextAttemptNanos;

  /** The sum of the delays after lost uploads, which are no outage. */
  private long totalDelayNanos;

  private int failureCount;
  private String lastFailureMessage = "";

  IndexBackup(JobRun run, IndexMetadata index, AliasState aliasState, Duration tombstoneRetention) {
    this.aliasState = aliasState;
    this.run = run;
    this.index = index;
    this.tombstoneRetention = tombstoneRetention;
    context = run.context();
    nextAttemptNanos = getNanos();
  }

  CompletableFuture<StoredIndex> storeIndex() {
    return run.pollUntilPresent(
        () ->
            getNanos() - nextAttemptNanos < 0
                ? CompletableFuture.completedFuture(Optional.empty())
                : runAttempt().thenApply(Optional::of).exceptionally(this::handleFailure));
  }

  private CompletableFuture<StoredIndex> runAttempt() {
    JobRun.requireIndex(context.getMap(), index.id(), index.name());
    checkLayoutRecovered(context.getMap());
    long startNanos = getNanos();
    return new IndexCapture(run, index, replicaChoice)
        .capturePartitions()
        .thenCompose(
            capturesByPartition -> {
              context.getMap().checkNoUnfinishedRecovery("the snapshot");
              checkCaptureDuration(capturesByPartition, Duration.ofNanos(getNanos() - startNanos));
              return uploadCaptures(capturesByPartition);
            });
  }

  /**
   * A recovery corrects the map's generations and owners. It leaves a generation that the map had
   * lost opening, although that holds acknowledged writes.
   */
  private void checkLayoutRecovered(ClusterMap map) {
    map.checkNoUnfinishedRecovery("the snapshot");
    if (ClusterMap.getLineage(map.getVersion()) > 0
        && map.getRouting(index.id()).getAllGenerations().stream()
            .anyMatch(generation -> generation.state() == GenerationState.OPENING)) {
      throw ErrorType.UNAVAILABLE.createException("a rollover is unfinished");
    }
  }

  /**
   * An id changes its partition only after its tombstone has expired (I9). Checkpoints that are
   * closer in time than that cannot both hold a document with it. A restore removes the tombstone
   * of an id that a later generation holds.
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
    IndexMetadata definition =
        selectDefinition(
            partitionsByCapture.keySet().stream()
                .mapToLong(capture -> capture.schema().epoch())
                .max()
                .orElseThrow());
    partitionsByCapture.keySet().forEach(capture -> checkFieldTypes(capture, definition));
    return Futures.collectUntilFailure(
            partitionsByCapture.entrySet().stream()
                .map(entry -> uploadCapture(entry.getKey(), entry.getValue()))
                .toList())
        .thenApply(shards -> new StoredIndex(definition, shards));
  }

  /** A checkpoint from before a widening may hold an integer that a restore would round. */
  private static void checkFieldTypes(Capture capture, IndexMetadata definition) {
    if (LongWidening.listChangedFields(capture.schema().mapping(), definition.schema().mapping())
        .stream()
        .anyMatch(LongWidening::isWidened)) {
      throw ErrorType.UNAVAILABLE.createException(
          "a field changed from [long] to [double] after a checkpoint");
    }
  }

  /**
   * Returns the settings and the schema of one epoch, which is at least {@code capturedEpoch}, with
   * the name of {@link #index}, and the aliases and the write block of {@link #aliasState}.
   */
  private IndexMetadata selectDefinition(long capturedEpoch) {
    ClusterMap map = context.getMap();
    return Stream.of(
            JobRun.requireIndex(map, index.id(), index.name()), map.getNewestDefinition(index.id()))
        .filter(definition -> definition.schema().epoch() >= capturedEpoch)
        .findFirst()
        .map(definition -> aliasState.applyTo(definition).withName(index.name()))
        .orElseThrow(
            () ->
                ErrorType.UNAVAILABLE.createException(
                    "a shard has schema epoch %d, which the controller's map lacks",
                    capturedEpoch));
  }

  private CompletableFuture<StoredShard> uploadCapture(
      Capture capture, List<PartitionId> partitions) {
    List<PartitionId> dropped = new ArrayList<>(capture.heldPartitions());
    dropped.removeAll(Set.copyOf(partitions));
    UploadRequest request = new UploadRequest(capture.id());
    int attemptNumber = failureCount;
    missingBytesByCaptureId.put(capture.id(), capture.sizeBytes());
    pendingPartitionsByNode.putAll(capture.nodeId(), partitions);
    return run.pollUntilPresent(
        () -> {
          // An upload of a failed attempt loses its pin, which is no fault of its node.
          checkState(attemptNumber == failureCount, "attempt %s is over", attemptNumber);
          return replicaChoice
              .recordOutcome(
                  capture.nodeId(),
                  context.sendRequest(capture.nodeId(), SnapshotMessages.UPLOAD, request))
              .whenComplete(
                  (result, failure) -> {
                    if (attemptNumber != failureCount) {
                      return;
                    }
                    if (failure == null && result.files() != null) {
                      pendingPartitionsByNode.get(capture.nodeId()).removeAll(partitions);
                    } else if (failure != null
                        && KavraException.from(failure).getType() == ErrorType.UNAVAILABLE) {
                      lostNodes.add(capture.nodeId());
                    }
                  })
              .thenApply(
                  result -> {
                    missingBytesByCaptureId.replace(
                        capture.id(), capture.sizeBytes() - result.storedBytes());
                    return Optional.ofNullable(result.files())
                        .map(files -> new StoredShard(partitions, dropped, files));
                  });
        });
  }

  private Optional<StoredIndex> handleFailure(Throwable failure) {
    KavraException error = KavraException.from(failure);
    String message = error.getMessage();
    boolean wasInterrupted =
        !missingBytesByCaptureId.isEmpty() && error.getType() == ErrorType.UNAVAILABLE;
    long missingBytes =
        missingBytesByCaptureId.values().stream().reduce(Long::sum).orElse(Long.MAX_VALUE);
    missingBytesByCaptureId.clear();
    failureCount++;
    JobRun.requireIndex(context.getMap(), index.id(), index.name());
    if (retryBudget.isProgress(missingBytes)) {
      lossCounter.resetCounts();
    }
    if (!retryBudget.recordFailure(getNanos() - totalDelayNanos, missingBytes, wasInterrupted)) {
      throw ErrorType.SNAPSHOT_FAILED.createException("index [%s]: %s", index.name(), message);
    }
    recordLostUploads();
    if (!message.equals(lastFailureMessage)) {
      lastFailureMessage = message;
      LOGGER.warn("An attempt to store index [{}] failed: {}", index.name(), message);
    }
    return Optional.empty();
  }

  /** Delays the next attempt, or fails the snapshot, if an upload keeps losing its node. */
  private void recordLostUploads() {
    int lossCount =
        lossCounter.recordLoss(
            lostNodes.stream()
                .flatMap(node -> pendingPartitionsByNode.get(node).stream())
                .toList());
    lostNodes.clear();
    pendingPartitionsByNode.clear();
    if (lossCount >= UploadLossCounter.MAX_LOSS_COUNT) {
      throw ErrorType.SNAPSHOT_FAILED.createException(
          "index [%s]: an upload lost its node %d times without progress, and may be the cause",
          index.name(), lossCount);
    }
    long delayNanos = UploadLossCounter.getRetryDelay(lossCount).toNanos();
    nextAttemptNanos = getNanos() + delayNanos;
    totalDelayNanos += delayNanos;
  }

  private long getNanos() {
    return context.getExecutor().getMonotonicNanos();
  }
}
