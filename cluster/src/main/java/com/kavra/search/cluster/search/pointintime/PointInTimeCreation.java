package com.kavra.search.cluster.search.pointintime;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Streams;
import com.kavra.search.cluster.search.IndexTarget;
import com.kavra.search.cluster.search.SearchEnvironment;
import com.kavra.search.cluster.search.fanout.NodeReply;
import com.kavra.search.cluster.search.fanout.ReadDispatcher;
import com.kavra.search.cluster.search.fanout.ReadOperation;
import com.kavra.search.cluster.search.fanout.ReadPlan;
import com.kavra.search.cluster.search.fanout.ReadScope;
import com.kavra.search.cluster.search.fanout.RetentionCheck;
import com.kavra.search.cluster.search.pointintime.PointInTimeDefinition.PinnedIndex;
import com.kavra.search.cluster.search.pointintime.PointInTimeDefinition.SnapshotLocation;
import com.kavra.search.cluster.search.pointintime.PointInTimeMessages.PinnedRead;
import com.kavra.search.cluster.search.serving.Futures;
import com.kavra.search.engine.search.ResumableTask;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.IndexNameResolver;
import com.kavra.search.model.search.PointInTimeId;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Creates a point in time in two rounds. An ordinary read pins snapshots that have every
 * acknowledged write (I5) and cover each partition once (I6). Only the replies that it accepted are
 * then retained, so a hedge leaves nothing behind.
 *
 * @param discarder closes the parts of a creation that has failed or was cancelled
 */
record PointInTimeCreation(
    IndexTarget target,
    long keepAliveMillis,
    @Nullable String keyName,
    SearchEnvironment environment,
    Consumer<PointInTimeId> discarder)
    implements ReadDispatcher.Read<PointInTimeSummary> {
  private static final SecureRandom KEY_GENERATOR = new SecureRandom();

  @Override
  public CompletableFuture<PointInTimeSummary> start(ReadScope scope, ClusterMap map) {
    map.checkJoined();
    scope.requirePromptRelease();
    return (target.needsLatestMap(map) ? scope.confirmLatestMap() : completedFuture(map))
        .thenCompose(
            latestMap ->
                scope
                    .submitTask(ResumableTask.fromStep(() -> target.resolveIndices(latestMap)))
                    .thenCompose(indices -> pinIndices(scope, latestMap, indices)));
  }

  private CompletableFuture<PointInTimeSummary> pinIndices(
      ReadScope scope, ClusterMap map, List<IndexMetadata> indices) {
    if (indices.isEmpty()) {
      throw IndexNameResolver.createNotFoundException(target.expression());
    }
    ReadOperation<Boolean, PinnedRead> operation =
        new ReadOperation<>(PointInTimeMessages.PIN, _ -> true);
    return Futures.collectUntilFailure(
            indices.stream()
                .map(index -> scope.readPartitions(ReadPlan.createForIndex(map, index), operation))
                .toList())
        .thenCompose(
            repliesByIndex -> {
              repliesByIndex.forEach(
                  new RetentionCheck(environment.tombstoneRetention())::checkReplies);
              long creationEpochMillis = environment.executor().getEpochMillis();
              return scope
                  .submitTask(
                      ResumableTask.fromStep(
                          () -> encodeDefinition(indices, repliesByIndex, creationEpochMillis)))
                  .thenCompose(
                      bytes ->
                          retainSnapshots(
                              scope,
                              repliesByIndex.stream().flatMap(List::stream).toList(),
                              creationEpochMillis,
                              bytes));
            });
  }

  private byte[] encodeDefinition(
      List<IndexMetadata> indices,
      List<List<NodeReply<PinnedRead>>> repliesByIndex,
      long creationEpochMillis) {
    return PointInTimeDefinition.CODEC.encode(
        new PointInTimeDefinition(
            target.expression(),
            creationEpochMillis,
            Streams.zip(indices.stream(), repliesByIndex.stream(), this::describeIndex).toList()));
  }

  private PinnedIndex describeIndex(IndexMetadata index, List<NodeReply<PinnedRead>> replies) {
    return new PinnedIndex(
        index,
        target.findAliasFilter(index),
        replies.stream().mapToLong(reply -> reply.body().documentCount()).sum(),
        replies.stream()
            .flatMap(
                reply ->
                    reply.body().targets().stream()
                        .map(shard -> new SnapshotLocation(reply.request().getNodeId(), shard)))
            .toList());
  }

  private CompletableFuture<PointInTimeSummary> retainSnapshots(
      ReadScope scope,
      List<NodeReply<PinnedRead>> replies,
      long creationEpochMillis,
      byte[] definition) {
    scope.reserveTemporarily(definition.length);
    PointInTimeId id =
        new PointInTimeId(replies.getFirst().request().getNodeId(), KEY_GENERATOR.nextLong());
    PointInTimeSummary summary =
        new PointInTimeSummary(
            id,
            creationEpochMillis,
            keepAliveMillis,
            replies.stream().mapToInt(reply -> reply.body().targets().size()).sum());
    List<CompletableFuture<Boolean>> confirmations = new ArrayList<>();
    int snapshotOrdinal = 0;
    for (NodeReply<PinnedRead> reply : replies) {
      PointInTimeMessages.Retain request =
          new PointInTimeMessages.Retain(
              reply.request().getRequestId(),
              reply.body().executionId(),
              summary,
              snapshotOrdinal,
              confirmations.isEmpty() ? definition : new byte[0],
              keyName);
      confirmations.add(
          scope.sendFollowUp(reply.request(), PointInTimeMessages.RETAIN, request, () -> {}));
      snapshotOrdinal += reply.body().targets().size();
    }
    CompletableFuture<List<Boolean>> confirmed = Futures.collectAll(confirmations);
    scope.runOnClose(
        () -> {
          if (confirmed.state() != Future.State.SUCCESS) {
            discarder.accept(id);
          }
        });
    return confirmed
        .exceptionallyCompose(PointInTimeService::translateFailure)
        .thenApply(_ -> summary);
  }
}
