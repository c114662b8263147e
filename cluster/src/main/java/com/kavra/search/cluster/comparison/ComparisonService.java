package com.kavra.search.cluster.comparison;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.cluster.NodeEnvironment;
import com.kavra.search.cluster.shard.ShardReplica;
import com.kavra.search.cluster.shard.ShardService;
import com.kavra.search.cluster.shard.protocol.ComparisonResult;
import com.kavra.search.cluster.shard.protocol.ComparisonResult.Outcome;
import com.kavra.search.cluster.shard.protocol.ComparisonState;
import com.kavra.search.cluster.shard.protocol.LeaderReply;
import com.kavra.search.cluster.shard.protocol.ShardMessages;
import com.kavra.search.cluster.shard.state.ComparisonApplier;
import com.kavra.search.cluster.shard.state.ShardSnapshot;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.replication.GroupStatus;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Compares the replicas of the shards that this node leads, one shard at a time, and quarantines
 * this node's replicas that differ from their majority. See journal/replica-comparison.md. Confined
 * to the control executor.
 */
public final class ComparisonService {
  private static final Logger LOGGER = LoggerFactory.getLogger(ComparisonService.class);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final Duration MIN_RETRY_DELAY = Duration.ofSeconds(30);

  /** Repeated comparisons of a shard that stays unequal run for about 5% of the time. */
  private static final int RETRY_DELAY_TO_DURATION_RATIO = 20;

  private final NodeEnvironment environment;
  private final ClusterMapSource mapSource;
  private final ShardService shardService;
  private final Duration comparisonInterval;
  private boolean isComparing;

  private ComparisonService(
      NodeEnvironment environment,
      ClusterMapSource mapSource,
      ShardService shardService,
      Duration comparisonInterval) {
    this.environment = environment;
    this.mapSource = mapSource;
    this.shardService = shardService;
    this.comparisonInterval = comparisonInterval;
  }

  /** Registers the message handlers and starts the periodic checks. Callable on any thread. */
  public static void start(
      NodeEnvironment environment,
      ClusterMapSource mapSource,
      ShardService shardService,
      Duration comparisonInterval) {
    ComparisonService service =
        new ComparisonService(environment, mapSource, shardService, comparisonInterval);
    environment
        .transport()
        .register(
            DigestPoll.GET_DIGEST, (_, request) -> completedFuture(service.getDigest(request)));
    environment
        .transport()
        .register(
            ShardMessages.GET_COMPARISON,
            (_, shardId) -> shardService.callReplica(shardId, ComparisonService::getStateOfLeader));
    environment.executor().schedule(CHECK_INTERVAL, service::checkReplicas);
  }

  private DigestPoll.DigestReply getDigest(DigestPoll.DigestRequest request) {
    ShardReplica replica = shardService.findReplica(request.shardId());
    if (replica == null) {
      return DigestPoll.DigestReply.ABSENT;
    }
    ComparisonApplier comparisons = replica.getStateMachine().getComparisons();
    return DigestPoll.DigestReply.fromScan(
        comparisons.findDigest(request.comparisonId()), comparisons.isUnconfirmedCopy());
  }

  private static CompletableFuture<LeaderReply<ComparisonState>> getStateOfLeader(
      ShardReplica replica) {
    return replica.getGroup().getStatus().isLeader()
        ? LeaderReply.from(completedFuture(replica.getStateMachine().getComparisons().getState()))
        : completedFuture(
            new LeaderReply.Failed<>(
                LeaderReply.Reason.NOT_LEADER,
                "the node does not lead shard " + replica.getShardId()));
  }

  private void checkReplicas() {
    environment.executor().schedule(CHECK_INTERVAL, this::checkReplicas);
    for (ShardReplica replica : shardService.getReplicas()) {
      ComparisonResult divergence = replica.getStateMachine().getComparisons().findDivergence();
      if (divergence != null && !replica.isQuarantined()) {
        var _ =
            transferLeadership(replica, divergence)
                .whenCompleteAsync((_, _) -> quarantineReplica(replica), environment.executor());
      }
    }
    startDueComparison();
  }

  /** Spares the shard an election timeout. */
  private static CompletableFuture<Void> transferLeadership(
      ShardReplica replica, ComparisonResult result) {
    GroupStatus status = replica.getGroup().getStatus();
    return result.getMajorityNodes().stream()
        .filter(node -> status.isLeader() && status.voters().contains(node))
        .findFirst()
        .map(replica.getGroup()::transferLeadership)
        .orElseGet(() -> completedFuture(null));
  }

  private void quarantineReplica(ShardReplica replica) {
    if (replica.isClosed() || replica.isQuarantined()) {
      return;
    }
    replica
        .enterQuarantine(environment.fileExecutor())
        .exceptionally(
            failure -> {
              LOGGER.warn("Cannot store the quarantine of shard {}", replica.getShardId(), failure);
              return null;
            });
  }

  /** Chooses at random, so that a shard whose comparisons fail delays no other for long. */
  private void startDueComparison() {
    if (isComparing) {
      return;
    }
    ClusterMap map = mapSource.getMap();
    List<ShardReplica> dueReplicas =
        shardService.getReplicas().stream()
            .filter(replica -> canLeadComparison(replica) && isDue(map, replica))
            .toList();
    if (dueReplicas.isEmpty()) {
      return;
    }
    ShardReplica replica = dueReplicas.get(environment.random().nextInt(dueReplicas.size()));
    isComparing = true;
    var _ =
        new ComparisonRun(environment, replica)
            .compareReplicas(map.getShard(replica.getShardId()).getServingReplicas())
            .whenCompleteAsync(
                (result, failure) -> {
                  isComparing = false;
                  if (failure == null) {
                    LOGGER
                        .atLevel(result.outcome() == Outcome.EQUAL ? Level.INFO : Level.WARN)
                        .log("Compared the replicas of shard {}: {}", replica.getShardId(), result);
                    startDueComparison();
                  } else {
                    LOGGER.info(
                        "The comparison of shard {} was interrupted: {}",
                        replica.getShardId(),
                        failure.getMessage());
                  }
                },
                environment.executor());
  }

  private static boolean canLeadComparison(ShardReplica replica) {
    ShardSnapshot snapshot =
        replica.getGroup().getStatus().isLeader()
            ? replica.getStateMachine().acquireSnapshot()
            : null;
    if (snapshot == null) {
      return false;
    }
    snapshot.release();
    return !snapshot.servingState().isSuspended()
        && snapshot.schema().featureVersion().isAtLeast(FeatureVersion.V4);
  }

  /** The removal may have ended the difference, for which moves and new replicas wait. */
  private static boolean hasRemovedReplica(ShardInfo shard, ComparisonResult result) {
    return result.replicas().stream()
        .anyMatch(replica -> !shard.membership().isHostedBy(replica.node()));
  }

  private boolean isDue(ClusterMap map, ShardReplica replica) {
    ShardInfo shard = map.findShard(replica.getShardId());
    if (shard == null) {
      return false;
    }
    ComparisonState state = replica.getStateMachine().getComparisons().getState();
    if (state.phase() != ComparisonState.Phase.IDLE) {
      return true;
    }
    ComparisonResult last = state.lastResult();
    long lastMillis =
        last == null ? map.getIndex(shard.indexId()).creationEpochMillis() : last.endEpochMillis();
    // A time in the future, from a wrong clock, must not postpone comparisons indefinitely.
    long ageMillis = Math.abs(environment.executor().getEpochMillis() - lastMillis);
    boolean isRetryDue =
        last != null
            && last.outcome() != Outcome.EQUAL
            && (ageMillis
                    >= Math.max(
                        MIN_RETRY_DELAY.toMillis(),
                        RETRY_DELAY_TO_DURATION_RATIO * last.durationMillis())
                || (state.hasUnresolvedDivergence() && hasRemovedReplica(shard, last)))
            && !shard.membership().isChanging()
            && shard.getServingReplicas().stream().allMatch(map::isReachable);
    return isRetryDue
        || (shard.getServingReplicas().size() > 1 && ageMillis >= comparisonInterval.toMillis());
  }
}
