package com.kavra.search.cluster.search.statistics;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.cluster.search.SearchEnvironment;
import com.kavra.search.cluster.search.serving.Futures;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.transport.Lane;
import com.kavra.search.transport.MessageType;
import com.kavra.search.transport.Transport;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes all nodes agree on the {@link Schedule} of an index, which assigns a version to each state
 * of its shards.
 *
 * <p>A schedule changes only for states that no finished search has read. The builder first
 * invalidates it on every node, then reads the progress of the shards, and changes it for later
 * states. A node without a valid schedule, also one that has just started, fetches it before it
 * answers a search. Only a node that cannot reach the builder continues with the schedule that it
 * has. See journal/bug-pages-differ-during-version-change.md. Thread-safe.
 */
final class ScheduleExchange {
  private static final MessageType<VersionId, Boolean> INVALIDATE =
      new MessageType<>(
          "statistics.schedule",
          Lane.INTERACTIVE,
          VersionId.CODEC,
          Codec.of((writer, value) -> writer.writeBoolean(value), reader -> reader.readBoolean()));

  private static final MessageType<IndexId, Schedule> GET_SCHEDULE =
      new MessageType<>(
          "statistics.get_schedule",
          Lane.INTERACTIVE,
          Codec.of(
              (writer, indexId) -> writer.writeLong(indexId.value()),
              reader -> new IndexId(reader.readLong())),
          Schedule.CODEC);

  private static final MessageType<VersionId, StatisticsVersion> GET_VERSION =
      new MessageType<>(
          "statistics.get_version", Lane.BULK, VersionId.CODEC, StatisticsVersion.CODEC);

  /** Searches wait this long for a node that has stopped responding, and is not yet suspected. */
  private static final Duration REPLY_TIMEOUT = Duration.ofMillis(250);

  private static final Duration SYNCHRONIZATION_TIMEOUT = Duration.ofSeconds(2);

  private final Transport transport;
  private final SerialExecutor executor;
  private final VersionStore store;

  /** The changes for which this node has invalidated a schedule. They never fail. */
  private final Map<IndexId, CompletableFuture<?>> runningChanges = new ConcurrentHashMap<>();

  record VersionId(IndexId indexId, long number) {
    static final Codec<VersionId> CODEC =
        Codec.of(
            (writer, id) -> writer.writeLong(id.indexId.value()).writeLong(id.number),
            reader -> new VersionId(new IndexId(reader.readLong()), reader.readLong()));
  }

  /**
   * The versions of one index.
   *
   * @param activeNumber the version of the states up to {@code point}, or 0
   */
  record Schedule(long activeNumber, @Nullable ActivationPoint point) {
    static final Codec<Schedule> CODEC =
        Codec.of(
            (writer, schedule) ->
                writer
                    .writeLong(schedule.activeNumber)
                    .writeNullable(schedule.point, ActivationPoint.CODEC::write),
            reader ->
                new Schedule(reader.readLong(), reader.readNullable(ActivationPoint.CODEC::read)));

    static final Comparator<Schedule> OLDEST_FIRST =
        Comparator.comparingLong(Schedule::getNewestNumber)
            .thenComparingLong(Schedule::activeNumber);

    long getNewestNumber() {
      return point == null ? activeNumber : point.versionNumber();
    }
  }

  private record PeerReply<R>(NodeId peer, R body) {}

  ScheduleExchange(SearchEnvironment environment, VersionStore store) {
    this.store = store;
    transport = environment.transport();
    executor = environment.executor();
    transport.register(INVALIDATE, this::receiveInvalidation);
    transport.register(
        GET_SCHEDULE,
        (_, indexId) ->
            runningChanges
                .getOrDefault(indexId, completedFuture(null))
                .thenApply(_ -> store.getSchedule(indexId)));
    transport.register(GET_VERSION, (_, id) -> completedFuture(store.getVersion(id)));
  }

  /** Runs {@code change} while neither this node nor any responsive peer has a valid schedule. */
  CompletableFuture<Void> changeSchedule(
      VersionId id, List<NodeId> peers, Supplier<CompletableFuture<Void>> change) {
    return changeSchedule(id, peers, change, REPLY_TIMEOUT);
  }

  private CompletableFuture<Void> changeSchedule(
      VersionId id,
      List<NodeId> peers,
      Supplier<CompletableFuture<Void>> change,
      Duration replyTimeout) {
    CompletableFuture<Void> attemptEnd = new CompletableFuture<>();
    runningChanges.put(id.indexId(), attemptEnd);
    invalidateUntil(id.indexId(), attemptEnd);
    return sendToAll(peers, INVALIDATE, id, replyTimeout)
        .thenComposeAsync(
            replies ->
                replies.size() < peers.size()
                    ? completedFuture(false)
                    : change.get().thenApply(_ -> true),
            executor)
        .whenComplete(
            (_, _) -> {
              runningChanges.remove(id.indexId(), attemptEnd);
              attemptEnd.complete(null);
            })
        .thenCompose(
            isChanged -> {
              if (isChanged) {
                return completedFuture(null);
              }
              // Searches continue while a longer timeout tells slow peers from failed ones.
              return sendToAll(peers, INVALIDATE, id, VersionExchange.INSTALL_TIMEOUT)
                  .thenCompose(
                      replies ->
                          changeSchedule(
                              id,
                              replies.stream().map(PeerReply::peer).toList(),
                              change,
                              replyTimeout.multipliedBy(2)));
            });
  }

  /** Makes {@code peer} fetch this node's schedule, unless its own includes version {@code id}. */
  void sendInvalidation(NodeId peer, VersionId id) {
    transport.send(peer, INVALIDATE, id, VersionExchange.INSTALL_TIMEOUT);
  }

  /** Adopts the newest schedule of {@code peers}, with its versions. Searches wait for that. */
  void fetchSchedule(IndexId indexId, List<NodeId> peers) {
    invalidateUntil(
        indexId,
        sendToAll(peers, GET_SCHEDULE, indexId, REPLY_TIMEOUT)
            .thenCompose(
                replies ->
                    replies.isEmpty()
                        ? sendToAll(peers, GET_SCHEDULE, indexId, SYNCHRONIZATION_TIMEOUT)
                        : completedFuture(replies))
            .thenCompose(
                replies ->
                    replies.stream()
                        .max(Comparator.comparing(PeerReply::body, Schedule.OLDEST_FIRST))
                        .map(newest -> adoptSchedule(indexId, newest.peer, newest.body))
                        .orElse(completedFuture(null))));
  }

  private CompletableFuture<Boolean> receiveInvalidation(NodeId sender, VersionId id) {
    boolean isOutdated = store.getSchedule(id.indexId()).getNewestNumber() < id.number();
    if (isOutdated) {
      fetchSchedule(id.indexId(), List.of(sender));
    }
    return completedFuture(isOutdated);
  }

  private CompletableFuture<Void> adoptSchedule(IndexId indexId, NodeId peer, Schedule schedule) {
    ActivationPoint point = schedule.point();
    return fetchVersion(peer, new VersionId(indexId, schedule.activeNumber()))
        .thenRun(() -> store.activateVersion(indexId, schedule.activeNumber()))
        .thenCompose(
            _ ->
                point == null
                    ? completedFuture(null)
                    : fetchVersion(peer, new VersionId(indexId, point.versionNumber()))
                        .thenRun(() -> store.scheduleStagedVersion(point)));
  }

  private CompletableFuture<Void> fetchVersion(NodeId peer, VersionId id) {
    return store.needsVersion(id)
        ? transport
            .send(peer, GET_VERSION, id, VersionExchange.INSTALL_TIMEOUT)
            .thenAccept(store::stageVersion)
        : completedFuture(null);
  }

  private void invalidateUntil(IndexId indexId, CompletableFuture<?> synchronization) {
    CompletableFuture<Void> end = new CompletableFuture<>();
    store.invalidateScheduleUntil(indexId, end);
    executor.schedule(SYNCHRONIZATION_TIMEOUT, () -> end.complete(null));
    synchronization.whenComplete((_, _) -> end.complete(null));
  }

  /** Returns the replies that arrive within {@code timeout}. */
  private <Q, R> CompletableFuture<List<PeerReply<R>>> sendToAll(
      List<NodeId> peers, MessageType<Q, R> type, Q request, Duration timeout) {
    return Futures.collectAll(
            peers.stream()
                .map(
                    peer ->
                        transport
                            .send(peer, type, request, timeout)
                            .thenApply(body -> Optional.of(new PeerReply<>(peer, body)))
                            .exceptionally(_ -> Optional.empty()))
                .toList())
        .thenApply(replies -> replies.stream().flatMap(Optional::stream).toList());
  }
}
