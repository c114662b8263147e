package com.kavra.search.cluster.search.changes;

import com.google.common.collect.Lists;
import com.kavra.search.cluster.search.fanout.DistinctReplicas;
import com.kavra.search.cluster.search.fanout.NodeReply;
import com.kavra.search.cluster.search.fanout.ReadDispatcher;
import com.kavra.search.cluster.search.fanout.ReadOperation;
import com.kavra.search.cluster.search.fanout.ReadPlan;
import com.kavra.search.cluster.search.protocol.ReadMessages;
import com.kavra.search.cluster.search.protocol.ReadRequest;
import com.kavra.search.cluster.search.protocol.ReadResponse;
import com.kavra.search.cluster.search.serving.ReadServer;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.model.job.ChangePosition;
import com.kavra.search.model.job.JobIndex;
import com.kavra.search.scheduler.SearchClass;
import com.kavra.search.scheduler.memory.MemoryAccount;
import com.kavra.search.transport.Lane;
import com.kavra.search.transport.MessageType;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds changes by scanning the {@code _seq_no} of documents and tombstones, with the barrier and
 * exact cover of a search. It needs no log, so it works across moves and restarts. It misses a
 * delete whose tombstone has expired. Thread-safe.
 */
public final class ChangeFeed {
  /** A reader holds the results of two replicas. */
  private static final int MAX_REVISION_COUNT = 10_000;

  /**
   * @param positions a partition that is not listed starts at 0
   * @param maxRevisionCount for each shard; with 0, the reply has only the end positions
   */
  record Request(List<ChangePosition> positions, int maxRevisionCount) {}

  private static final MessageType<ReadRequest<Request>, ReadResponse<Changes>> READ =
      ReadMessages.createReadType(
          "document.changes",
          Lane.WRITE,
          Codec.ofRecord(Request.class),
          Codec.ofRecord(Changes.class));

  private final ReadDispatcher dispatcher;

  public ChangeFeed(ReadDispatcher dispatcher, ReadServer server) {
    this.dispatcher = dispatcher;
    server.register(
        READ,
        (read, request) ->
            read.submitTaskForEachView(
                    SearchClass.EXPENSIVE,
                    viewIndex -> new ChangeScanTask(read.getViews().get(viewIndex), request))
                .thenApply(parts -> Changes.mergeChanges(List.of(), parts)));
  }

  /** Returns the changes from {@code positions} on, or without those only the current positions. */
  public CompletableFuture<Changes> readChanges(
      JobIndex source,
      @Nullable List<ChangePosition> positions,
      DistinctReplicas replicas,
      MemoryAccount account) {
    return dispatcher.runRead(
        ReadMessages.DEFAULT_TIMEOUT,
        account,
        (scope, map) -> {
          ReadPlan plan = dispatcher.getPlan(map, map.resolveIndex(source.id(), source.name()));
          Request request =
              positions == null
                  ? new Request(List.of(), 0)
                  : new Request(positions, Math.ceilDiv(MAX_REVISION_COUNT, plan.routes().size()));
          scope.markExpensive();
          return scope
              .readPartitions(
                  replicas.restrictPlan(plan),
                  new ReadOperation<>(
                      READ,
                      ReadOperation.NO_AFFINITY,
                      changes ->
                          changes.revisions().stream()
                              .mapToLong(ChangeScanTask::estimateBytes)
                              .sum(),
                      _ -> request))
              .thenApply(
                  replies -> {
                    replicas.recordReplies(replies, map);
                    return Changes.mergeChanges(
                        request.positions(), Lists.transform(replies, NodeReply::body));
                  });
        });
  }
}
