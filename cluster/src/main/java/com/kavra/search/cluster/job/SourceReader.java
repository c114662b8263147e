package com.kavra.search.cluster.job;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import com.kavra.search.cluster.search.changes.Changes;
import com.kavra.search.cluster.search.fanout.DistinctReplicas;
import com.kavra.search.cluster.search.get.GetResult;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.job.CancellationCause;
import com.kavra.search.model.job.JobIndex;
import com.kavra.search.scheduler.memory.MemoryAccount;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the source of a live reindex from two replicas of each partition, so that the destination
 * gets nothing from one wrong copy. Confined to the job executor.
 *
 * <p>Two answers for a document also differ if a write arrives between them. Such a document is
 * read again after every write that they showed is quorum-applied:
 *
 * <ul>
 *   <li>If the answers now agree, they are used.
 *   <li>A third distinct answer implies a write after the first read. The document is skipped,
 *       since a later round of changes has it.
 *   <li>The same two answers in a third pass come from differing copies. A third replica decides,
 *       and without one the job is cancelled. Two passes are too few, since a creation and a
 *       deletion can explain them.
 * </ul>
 */
final class SourceReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(SourceReader.class);
  private static final int LAST_PASS_NUMBER = 3;

  /**
   * @param confirmationNanos the duration of the scan of the second replicas
   */
  record ConfirmedChanges(Changes changes, long confirmationNanos) {}

  /** One replica's answer for an id. */
  private record Fingerprint(long version, long seqNo, long sourceHash) {
    static final Fingerprint MISSING = new Fingerprint(-1, -1, 0);

    static Fingerprint fromResult(GetResult result) {
      return result instanceof GetResult.Found found
          ? new Fingerprint(
              found.version(),
              found.seqNo(),
              Hashing.farmHashFingerprint64().hashBytes(found.source()).asLong())
          : MISSING;
    }
  }

  /** The latest replica's answer for an id, and the fingerprints of all answers, oldest first. */
  private record Reading(GetResult document, List<Fingerprint> fingerprints) {
    boolean isConfirmed() {
      return Collections.frequency(fingerprints, fingerprints.getLast()) > 1;
    }
  }

  private final JobAttempt attempt;
  private final JobContext context;
  private final JobIndex source;

  SourceReader(JobAttempt attempt, JobIndex source) {
    this.attempt = attempt;
    this.source = source;
    context = attempt.context;
  }

  /** Returns the changes that either replica has after the positions of the attempt. */
  CompletableFuture<ConfirmedChanges> readChanges(MemoryAccount account) {
    Function<DistinctReplicas, CompletableFuture<Changes>> read =
        replicas ->
            context.changeFeed().readChanges(source, attempt.changePositions, replicas, account);
    return attempt.readWithRetries(
        account,
        () -> {
          DistinctReplicas replicas = new DistinctReplicas();
          return read.apply(replicas)
              .thenComposeAsync(
                  first -> {
                    long startNanos = attempt.getNanos();
                    return read.apply(replicas.createNext())
                        .thenApply(
                            second ->
                                new ConfirmedChanges(
                                    Changes.mergeReplicas(first, second),
                                    attempt.getNanos() - startNanos));
                  },
                  context.executor());
        });
  }

  /** Counts the documents of the fenced source, or cancels the job if the replicas disagree. */
  CompletableFuture<Optional<Long>> countDocuments() {
    Function<DistinctReplicas, CompletableFuture<Long>> count =
        replicas ->
            context.callWithAccount(
                account -> attempt.scanner.countMatches(source, replicas, account));
    return attempt
        .callWithRetries(
            () -> {
              DistinctReplicas replicas = new DistinctReplicas();
              return count
                  .apply(replicas)
                  .thenComposeAsync(
                      first ->
                          count
                              .apply(replicas.createNext())
                              .thenApply(
                                  second ->
                                      first.equals(second)
                                          ? Optional.of(first)
                                          : Optional.<Long>empty()),
                      context.executor());
            })
        .thenCompose(
            result ->
                result.isPresent()
                    ? completedFuture(result)
                    : attempt.cancelJob(CancellationCause.DIFFERING_COPIES).thenApply(_ -> result));
  }

  /**
   * Passes the documents of {@code ids} to {@code handler}, a batch at a time. Reads by GET, which
   * also returns what the mapping excludes from {@code _source}.
   */
  CompletableFuture<Void> readDocuments(
      List<String> ids, Function<List<GetResult>, CompletableFuture<Void>> handler) {
    return runPass(1, ids, HashMultimap.create(), handler);
  }

  private CompletableFuture<Void> runPass(
      int passNumber,
      List<String> ids,
      SetMultimap<String, Fingerprint> fingerprintsById,
      Function<List<GetResult>, CompletableFuture<Void>> handler) {
    Deque<String> remaining = new ArrayDeque<>(ids);
    List<String> disputedIds = new ArrayList<>();
    Function<List<Reading>, CompletableFuture<Void>> handleBatch =
        readings -> {
          List<GetResult> documents = new ArrayList<>();
          for (Reading reading : readings) {
            String id = remaining.remove();
            if (reading.isConfirmed()) {
              documents.add(reading.document());
              continue;
            }
            fingerprintsById.putAll(id, reading.fingerprints());
            if (fingerprintsById.get(id).size() == 2) {
              disputedIds.add(id);
            }
          }
          return handler.apply(documents);
        };
    boolean isLastPass = passNumber == LAST_PASS_NUMBER;
    return context
        .repeatUntil(
            () ->
                remaining.isEmpty()
                    || attempt.shouldStop()
                    || (isLastPass && !disputedIds.isEmpty()),
            () ->
                context.callWithAccount(
                    account ->
                        attempt
                            .readWithRetries(
                                account, () -> readBatch(remaining, isLastPass, account))
                            .thenCompose(handleBatch)))
        .thenCompose(
            _ -> {
              if (disputedIds.isEmpty() || attempt.shouldStop()) {
                return completedFuture(null);
              }
              return isLastPass
                  ? attempt.cancelJob(CancellationCause.DIFFERING_COPIES)
                  : new JobWriter(attempt, source)
                      .openShards()
                      .thenCompose(
                          _ -> runPass(passNumber + 1, disputedIds, fingerprintsById, handler));
            });
  }

  /** Keeps only the fingerprints of the first replica's answers, so a batch is in memory once. */
  private CompletableFuture<List<Reading>> readBatch(
      Collection<String> remainingIds, boolean isLastPass, MemoryAccount account) {
    List<String> ids =
        remainingIds.stream().limit(isLastPass ? 1 : attempt.getBatchSize()).toList();
    DistinctReplicas firstReplicas = new DistinctReplicas();
    return context
        .callWithAccount(
            firstAccount ->
                fetchDocuments(ids, firstReplicas, firstAccount)
                    .thenApply(
                        documents -> documents.stream().map(Fingerprint::fromResult).toList()))
        .thenCompose(
            fingerprints -> {
              DistinctReplicas secondReplicas = firstReplicas.createNext();
              return fetchDocuments(ids, secondReplicas, account)
                  .thenApply(
                      documents ->
                          Streams.zip(
                                  documents.stream(),
                                  fingerprints.stream(),
                                  (document, first) -> createReading(List.of(first), document))
                              .toList())
                  .thenCompose(
                      readings ->
                          isLastPass && !readings.getFirst().isConfirmed()
                              ? readThirdReplica(
                                      readings.getFirst(), secondReplicas.createNext(), account)
                                  .thenApply(List::of)
                              : completedFuture(readings));
            });
  }

  /** Returns {@code reading} itself if no third replica is available. */
  private CompletableFuture<Reading> readThirdReplica(
      Reading reading, DistinctReplicas replicas, MemoryAccount account) {
    String id = reading.document().id();
    LOGGER.warn(
        "The copies of index [{}] differ in document [{}]; send POST /_kavra/comparisons",
        source.name(),
        id);
    return fetchDocuments(List.of(id), replicas, account)
        .thenApply(documents -> createReading(reading.fingerprints(), documents.getFirst()))
        .exceptionallyCompose(
            failure ->
                KavraException.from(failure).getType() == ErrorType.UNAVAILABLE
                    ? completedFuture(reading)
                    : failedFuture(failure));
  }

  private CompletableFuture<List<GetResult>> fetchDocuments(
      List<String> ids, DistinctReplicas replicas, MemoryAccount account) {
    return context
        .gets()
        .readDocuments(source, ids, replicas, account)
        .whenCompleteAsync((_, _) -> {}, context.executor());
  }

  private static Reading createReading(List<Fingerprint> earlier, GetResult document) {
    return new Reading(
        document,
        Stream.concat(earlier.stream(), Stream.of(Fingerprint.fromResult(document))).toList());
  }
}
