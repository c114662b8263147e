package com.kavra.search.cluster.shard;

import com.kavra.search.cluster.AsyncSteps;
import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.cluster.shard.LeaderDirectory.Leader;
import com.kavra.search.cluster.shard.aggregation.AggregationMode;
import com.kavra.search.cluster.shard.aggregation.AggregatorClient;
import com.kavra.search.cluster.shard.ownership.MoveId;
import com.kavra.search.cluster.shard.ownership.MoveStatus;
import com.kavra.search.cluster.shard.ownership.ShardLocation;
import com.kavra.search.cluster.shard.protocol.AggregationMessages.RoutedBatch;
import com.kavra.search.cluster.shard.protocol.BatchResult;
import com.kavra.search.cluster.shard.protocol.CommandResult;
import com.kavra.search.cluster.shard.protocol.ComparisonState;
import com.kavra.search.cluster.shard.protocol.LeaderReply;
import com.kavra.search.cluster.shard.protocol.ShardCommand;
import com.kavra.search.cluster.shard.protocol.ShardMessages;
import com.kavra.search.cluster.shard.protocol.ShardMessages.CommandRequest;
import com.kavra.search.cluster.shard.protocol.ShardMessages.LeadershipTransferRequest;
import com.kavra.search.cluster.shard.protocol.ShardMessages.MoveRequest;
import com.kavra.search.cluster.shard.protocol.ShardMessages.VoterChangeRequest;
import com.kavra.search.cluster.shard.protocol.WriteBatch;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.replication.PhaseTimes;
import com.kavra.search.replication.PhaseTimes.Phase;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.transport.MessageType;
import com.kavra.search.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends commands to the leader of any shard. Thread-safe; futures complete on any thread.
 *
 * <p>Every operation is idempotent, and its future completes when the effect is quorum-applied
 * (I2). The client follows leader changes for a few seconds, and then fails with a 503. The
 * operation may still take effect after that, and the caller repeats it.
 */
public final class ShardClient {
  private static final Duration RETRY_PERIOD = Duration.ofSeconds(5);
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(2);

  /** Long, because a new voter first copies the shard. */
  private static final Duration VOTER_CHANGE_TIMEOUT = Duration.ofSeconds(20);

  private final LeaderRelay relay;
  private final AggregatorClient aggregatorClient;
  private final SerialExecutor executor;
  private final LeaderDirectory leaderDirectory;
  private final PhaseTimes phaseTimes;

  public ShardClient(
      Transport transport,
      ClusterMapSource mapSource,
      SerialExecutor executor,
      PhaseTimes phaseTimes) {
    this(transport, mapSource, executor, phaseTimes, AggregationMode.AUTO);
  }

  public ShardClient(
      Transport transport,
      ClusterMapSource mapSource,
      SerialExecutor executor,
      PhaseTimes phaseTimes,
      AggregationMode aggregationMode) {
    this.phaseTimes = phaseTimes;
    this.aggregatorClient = new AggregatorClient(transport, mapSource, executor, aggregationMode);
    this.relay = new LeaderRelay(transport);
    this.executor = executor;
    this.leaderDirectory = new LeaderDirectory(relay, mapSource, executor);
  }

  public LeaderDirectory getLeaderDirectory() {
    return leaderDirectory;
  }

  /**
   * Makes one attempt to apply {@code batch}. Never fails.
   *
   * @param flushExecutor null unless the attempt may pass an aggregator, in one message with those
   *     that this executor's queued tasks start
   */
  public CompletableFuture<LeaderReply<BatchResult>> sendBatch(
      LeaderRoute route,
      ShardId shardId,
      WriteBatch batch,
      Duration timeout,
      @Nullable Executor flushExecutor) {
    long startNanos = executor.getMonotonicNanos();
    var request = new ShardMessages.WriteBatchRequest(shardId, batch);
    CompletableFuture<LeaderReply<BatchResult>> attempt =
        flushExecutor == null || route.relay() != null
            ? null
            : aggregatorClient.trySendBatch(
                new RoutedBatch(route.leader(), request), timeout, flushExecutor);
    if (attempt == null) {
      attempt = relay.sendRequest(route, ShardMessages.WRITE, request, timeout);
    }
    return attempt.handle(
        (reply, failure) -> {
          phaseTimes.recordDuration(
              Phase.BATCH_ROUND_TRIP, executor.getMonotonicNanos() - startNanos);
          return failure == null ? reply : LeaderReply.fromFailure(failure);
        });
  }

  /** Makes the shard use {@code schema} and refuse requests with older schema epochs. */
  public CompletableFuture<Void> changeSchema(ShardInfo shard, IndexSchema schema) {
    return executeWithoutResult(shard, new ShardCommand.ChangeSchema(schema));
  }

  /** Makes the shard refuse all later reads and writes. */
  public CompletableFuture<Void> suspendServing(ShardInfo shard) {
    return suspendServing(shard, new ShardCommand.DeleteIndex());
  }

  /** Like {@link #suspendServing(ShardInfo)}, unless the shard ignores {@code deletion}. */
  public CompletableFuture<Void> suspendServing(
      ShardInfo shard, ShardCommand.DeleteIndex deletion) {
    return executeWithoutResult(shard, deletion);
  }

  /** Creates empty partitions, ignoring any that the shard has ever known. */
  public CompletableFuture<Void> createPartitions(
      ShardInfo shard, List<PartitionId> partitions, long mapLineage) {
    return executeWithoutResult(shard, new ShardCommand.CreatePartitions(partitions, mapLineage));
  }

  /**
   * Seals partitions, and returns those that are now sealed here. The rest are fenced or owned by
   * another shard.
   *
   * @param nextGenerationShards gives, for each of {@code partitions}, the shard of the same slot
   *     in the next generation, whose creation must be quorum-applied
   */
  public CompletableFuture<List<PartitionId>> sealPartitions(
      ShardInfo shard,
      List<PartitionId> partitions,
      Function<PartitionId, ShardInfo> nextGenerationShards) {
    Map<ShardLocation, List<PartitionId>> partitionsByLocation = new LinkedHashMap<>();
    for (PartitionId partition : partitions) {
      partitionsByLocation
          .computeIfAbsent(
              ShardLocation.of(nextGenerationShards.apply(partition)), _ -> new ArrayList<>())
          .add(partition);
    }
    List<ShardCommand.SealGroup> groups = new ArrayList<>();
    partitionsByLocation.forEach(
        (location, members) -> groups.add(new ShardCommand.SealGroup(members, location)));
    return execute(
            ShardLocation.of(shard), new ShardCommand.Seal(groups), CommandResult.Covered.class)
        .thenApply(CommandResult.Covered::partitions);
  }

  /** Retires the partitions that are sealed and empty, and returns those that are now retired. */
  public CompletableFuture<List<PartitionId>> retirePartitions(
      ShardInfo shard, List<PartitionId> partitions) {
    return execute(
            ShardLocation.of(shard),
            new ShardCommand.Retire(partitions),
            CommandResult.Covered.class)
        .thenApply(CommandResult.Covered::partitions);
  }

  /**
   * Starts a move unless it has started, and returns its status. The source drives it from then on;
   * call again until the phase is final. A move whose source does not own the partition is reported
   * as aborted.
   */
  public CompletableFuture<MoveStatus> startMove(ShardInfo source, MoveId move, ShardInfo target) {
    return sendToLeader(
        ShardLocation.of(source),
        ShardMessages.CONTROL_MOVE,
        new MoveRequest(source.id(), move, ShardLocation.of(target)),
        ATTEMPT_TIMEOUT);
  }

  /** Like {@link #startMove}, but asks for an abort. A move that has activated still completes. */
  public CompletableFuture<MoveStatus> abortMove(ShardInfo source, MoveId move) {
    return sendToLeader(
        ShardLocation.of(source),
        ShardMessages.CONTROL_MOVE,
        new MoveRequest(source.id(), move, null),
        ATTEMPT_TIMEOUT);
  }

  /** Like {@link #startMove} and {@link #abortMove} for several moves. Needs feature version 6. */
  public CompletableFuture<List<MoveStatus>> controlMoves(
      ShardInfo source, ShardInfo target, List<MoveId> startedMoves, List<MoveId> abortedMoves) {
    return sendToLeader(
            ShardLocation.of(source),
            ShardMessages.CONTROL_MOVES,
            new ShardMessages.MovesRequest(
                source.id(), ShardLocation.of(target), startedMoves, abortedMoves),
            ATTEMPT_TIMEOUT)
        .thenApply(ShardMessages.MoveStatuses::statuses);
  }

  /** Calls {@link ReplicatedGroup#changeVoters} on the leader. */
  public CompletableFuture<List<NodeId>> changeVoters(
      ShardInfo shard, long changeNumber, List<NodeId> newVoters) {
    return sendToLeader(
            ShardLocation.of(shard),
            ShardMessages.CHANGE_VOTERS,
            new VoterChangeRequest(shard.id(), changeNumber, newVoters),
            VOTER_CHANGE_TIMEOUT)
        .thenApply(result -> ((CommandResult.Voters) result).voters());
  }

  /** Calls {@link ReplicatedGroup#transferLeadership} on the leader. */
  public CompletableFuture<Void> transferLeadership(ShardInfo shard, NodeId target) {
    return sendToLeader(
            ShardLocation.of(shard),
            ShardMessages.TRANSFER_LEADERSHIP,
            new LeadershipTransferRequest(shard.id(), target),
            ATTEMPT_TIMEOUT)
        .thenAccept(_ -> {});
  }

  /** Returns the state of the comparison of replicas, as the leader has applied it. */
  public CompletableFuture<ComparisonState> getComparisonState(ShardInfo shard) {
    return sendToLeader(
        ShardLocation.of(shard), ShardMessages.GET_COMPARISON, shard.id(), ATTEMPT_TIMEOUT);
  }

  /**
   * Makes the leader of {@code shard} start a comparison of its replicas, after any running one.
   */
  public CompletableFuture<Void> requestComparison(ShardInfo shard) {
    return executeWithoutResult(shard, new ShardCommand.RequestComparison());
  }

  /** Appends any command to the log of {@code shard}. */
  public <R extends CommandResult> CompletableFuture<R> execute(
      ShardLocation shard, ShardCommand command, Class<R> resultType) {
    return sendToLeader(
            shard,
            ShardMessages.COMMAND,
            new CommandRequest(shard.shardId(), command),
            ATTEMPT_TIMEOUT)
        .thenApply(resultType::cast);
  }

  private CompletableFuture<Void> executeWithoutResult(ShardInfo shard, ShardCommand command) {
    return execute(ShardLocation.of(shard), command, CommandResult.Done.class).thenAccept(_ -> {});
  }

  private <Q, R> CompletableFuture<R> sendToLeader(
      ShardLocation shard,
      MessageType<Q, LeaderReply<R>> type,
      Q request,
      Duration attemptTimeout) {
    return CompletableFuture.completedFuture(shard)
        .thenCompose(
            _ -> {
              LeaderCall<R> call =
                  new LeaderCall<>(
                      shard, route -> relay.sendRequest(route, type, request, attemptTimeout));
              call.startAttempt();
              return call.result;
            });
  }

  /** One operation. Only one of its steps runs at a time. */
  private final class LeaderCall<R> {
    final ShardLocation shard;
    final Function<LeaderRoute, CompletableFuture<LeaderReply<R>>> sender;
    final CompletableFuture<R> result = new CompletableFuture<>();
    final long deadlineNanos = executor.getMonotonicNanos() + RETRY_PERIOD.toNanos();

    LeaderCall(
        ShardLocation shard, Function<LeaderRoute, CompletableFuture<LeaderReply<R>>> sender) {
      this.shard = shard;
      this.sender = sender;
    }

    void startAttempt() {
      Leader cached = leaderDirectory.findCachedLeader(shard.shardId());
      if (cached != null) {
        sendRequest(cached.route());
        return;
      }
      AsyncSteps.propagateFailure(
          result,
          leaderDirectory
              .probeLeader(shard)
              .thenAccept(
                  found ->
                      found.ifPresentOrElse(
                          leader -> sendRequest(leader.route()),
                          () -> retryOrFail("no replica is the leader"))));
    }

    void sendRequest(LeaderRoute route) {
      AsyncSteps.propagateFailure(
          result,
          sender
              .apply(route)
              .exceptionally(LeaderReply::fromFailure)
              .thenAccept(
                  reply -> {
                    switch (reply) {
                      case LeaderReply.Accepted<R>(R value) -> result.complete(value);
                      case LeaderReply.Failed<R> failed -> {
                        leaderDirectory.invalidateRoute(shard.shardId(), route);
                        retryOrFail(failed.message());
                      }
                    }
                  }));
    }

    void retryOrFail(String reason) {
      if (executor.getMonotonicNanos() - deadlineNanos < 0) {
        executor.schedule(RETRY_DELAY, () -> AsyncSteps.runStep(result, this::startAttempt));
      } else {
        result.completeExceptionally(
            ErrorType.UNAVAILABLE.createException(
                "shard %s did not confirm the command: %s", shard.shardId(), reason));
      }
    }
  }
}
