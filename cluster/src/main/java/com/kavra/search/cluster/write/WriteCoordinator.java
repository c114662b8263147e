package com.kavra.search.cluster.write;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.cluster.ClusterAdmin;
import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.cluster.shard.ShardClient;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.scheduler.HeapReservation;
import com.kavra.search.scheduler.SerialExecutor;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;

/**
 * Accepts client writes on any node, and answers each once it is quorum-applied (I2), refused for
 * good, or out of time with an unknown outcome (I4).
 *
 * <p>Thread-safe. Documents are validated and encoded on the calling thread. Routing, batching and
 * retries run on one executor.
 */
public final class WriteCoordinator {
  /** How long a write is retried unless the client says otherwise. */
  public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);

  /** A pending write exists as its source and in encoded form. */
  private static final int PENDING_COPY_COUNT = 2;

  /**
   * The chunk in flight also exists in a batch, a log entry, their decoded forms and the write
   * buffer.
   */
  private static final int IN_FLIGHT_COPY_COUNT = 7;

  private final ClusterMapSource mapSource;
  private final SerialExecutor executor;

  private final WriteValidator validator;
  private final PendingBulk.Context bulkContext;
  private final BulkInbox inbox;
  private final WriteAdmission admission;
  private final LongAdder rejectedWriteCount = new LongAdder();

  /**
   * @param random used only during this call
   */
  public WriteCoordinator(
      ShardClient shardClient,
      ClusterMapSource mapSource,
      ClusterAdmin admin,
      SerialExecutor executor,
      RandomGenerator random,
      WriteSettings settings) {
    this.mapSource = mapSource;
    this.executor = executor;

    admission = new WriteAdmission(settings.maxPendingBytes(), executor.getMonotonicNanos());
    inbox = new BulkInbox(executor, settings.batchDelay());
    validator = new WriteValidator(new DocumentIdGenerator(random));
    WriteRouter router =
        new WriteRouter(
            new ChannelContext(shardClient, mapSource, executor),
            new SchemaResolver(validator, mapSource, admin, executor));
    bulkContext =
        new PendingBulk.Context(
            new ChunkSelector(settings.maxChunkBytes(), mapSource), router::submitGroup, executor);
  }

  /**
   * Executes {@code requests} and returns one outcome for each, in order. Writes to one id apply in
   * that order. The future never fails, and its dependants must not block.
   */
  public CompletableFuture<List<WriteOutcome>> write(
      List<WriteRequest> requests, Duration timeout) {
    if (requests.isEmpty()) {
      return completedFuture(List.of());
    }
    long sizeBytes = 0;
    long maxWriteBytes = 0;
    for (WriteRequest request : requests) {
      long writeBytes = PendingWrite.estimateSizeBytes(request);
      sizeBytes += writeBytes;
      maxWriteBytes = Math.max(maxWriteBytes, writeBytes);
    }
    long startNanos = executor.getMonotonicNanos();
    KavraException error = admission.tryAdmit(sizeBytes, startNanos);
    if (error != null) {
      return rejectWrites(requests.size(), error);
    }
    HeapReservation reservation;
    try {
      reservation =
          HeapReservation.reserveBytes(
              PENDING_COPY_COUNT * sizeBytes + IN_FLIGHT_COPY_COUNT * maxWriteBytes);
    } catch (KavraException e) {
      admission.releaseRequest(sizeBytes, 0);
      return rejectWrites(requests.size(), e);
    }
    long admittedBytes = sizeBytes;
    List<PendingWrite> writes;
    try {
      writes = requests.stream().map(PendingWrite::new).toList();
      validator.validateUntilSchemaChange(writes, mapSource.getMap());
    } catch (RuntimeException | Error e) {
      reservation.close();
      admission.releaseRequest(admittedBytes, 0);
      throw e;
    }
    PendingBulk bulk = new PendingBulk(writes, startNanos + timeout.toNanos(), bulkContext);
    CompletableFuture<List<WriteOutcome>> outcomes =
        bulk.getResult()
            .whenComplete((_, _) -> reservation.close())
            .whenComplete(
                (_, _) ->
                    admission.releaseRequest(
                        admittedBytes, executor.getMonotonicNanos() - startNanos));
    inbox.addBulk(bulk);
    return outcomes;
  }

  /**
   * Throws a 429 if {@link #write} would refuse a request now. That spares an overloaded node
   * parsing a bulk request and rendering a failure for each item.
   */
  public void checkAdmission() {
    KavraException error = admission.findRefusal(executor.getMonotonicNanos());
    if (error != null) {
      rejectedWriteCount.increment();
      throw error;
    }
  }

  /** Returns the estimated size of the writes that are admitted and unanswered. */
  public long getPendingBytes() {
    return admission.getPendingBytes();
  }

  /** Returns how many writes got 429 at admission. An unparsed bulk request counts once. */
  public long getRejectedWriteCount() {
    return rejectedWriteCount.sum();
  }

  private CompletableFuture<List<WriteOutcome>> rejectWrites(int writeCount, KavraException error) {
    rejectedWriteCount.add(writeCount);
    return completedFuture(Collections.nCopies(writeCount, new WriteOutcome.Failure(error)));
  }
}
