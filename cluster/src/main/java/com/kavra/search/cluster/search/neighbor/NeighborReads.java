package com.kavra.search.cluster.search.neighbor;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.kavra.search.cluster.search.fanout.NodeReply;
import com.kavra.search.cluster.search.fanout.ReadDispatcher;
import com.kavra.search.cluster.search.fanout.ReadOperation;
import com.kavra.search.cluster.search.fanout.ReadPlan;
import com.kavra.search.cluster.search.fanout.ReadScope;
import com.kavra.search.cluster.search.protocol.PointInTimeRequest;
import com.kavra.search.cluster.search.protocol.ReadMessages;
import com.kavra.search.cluster.search.protocol.ReadRequest;
import com.kavra.search.cluster.search.protocol.ReadResponse;
import com.kavra.search.cluster.search.serving.ActiveRead;
import com.kavra.search.cluster.search.serving.ReadHandler;
import com.kavra.search.cluster.search.serving.ReadServer;
import com.kavra.search.cluster.search.serving.ShardView;
import com.kavra.search.cluster.search.serving.ViewSource;
import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.search.ResumableTask;
import com.kavra.search.engine.search.SnapshotSearcher;
import com.kavra.search.engine.search.neighbor.NeighborQuery;
import com.kavra.search.engine.search.neighbor.VectorSample;
import com.kavra.search.engine.vector.Codebook;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.vector.CodebookVersions;
import com.kavra.search.model.vector.Neighbor;
import com.kavra.search.scheduler.SearchClass;
import com.kavra.search.transport.Lane;
import com.kavra.search.transport.MessageType;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Both sides of the reads of vectors. They have exact cover like any search. Thread-safe. */
public final class NeighborReads {
  private static final MessageType<ReadRequest<NeighborRequest>, ReadResponse<NeighborReply>> FIND =
      ReadMessages.createReadType(
          "neighbors.find", Lane.INTERACTIVE, NeighborRequest.CODEC, NeighborReply.CODEC);
  private static final MessageType<PointInTimeRequest<NeighborRequest>, ReadResponse<NeighborReply>>
      POINT_IN_TIME_FIND = PointInTimeRequest.createType("point_in_time.find_neighbors", FIND);
  private static final MessageType<ReadRequest<VectorSample.Selection>, ReadResponse<VectorSample>>
      SAMPLE =
          ReadMessages.createReadType(
              "neighbors.sample", Lane.BULK, VectorSample.Selection.CODEC, VectorSample.CODEC);

  /** Supplies the codebooks of one node. Thread-safe. */
  @FunctionalInterface
  public interface CodebookSource {
    /** Completes with the codebook, or with none if no reachable node has it. Never fails. */
    CompletableFuture<Optional<Codebook>> obtainCodebook(long id);
  }

  private final ReadDispatcher dispatcher;
  private final SnapshotSearcher searcher;
  private final CodebookSource codebooks;

  public NeighborReads(
      ReadDispatcher dispatcher,
      ReadServer server,
      ViewSource pointsInTime,
      SnapshotSearcher searcher,
      CodebookSource codebooks) {
    this.dispatcher = dispatcher;
    this.searcher = searcher;
    this.codebooks = codebooks;
    server.register(FIND, new FindHandler());
    server.registerPointInTime(POINT_IN_TIME_FIND, pointsInTime, new FindHandler());
    server.register(SAMPLE, new SampleHandler());
  }

  /** Returns the vectors of {@code selection} in all shards of an index. */
  public CompletableFuture<VectorSample> readSample(
      IndexId indexId, VectorSample.Selection selection) {
    return dispatcher.runRead(
        ReadMessages.DEFAULT_TIMEOUT,
        (scope, map) -> {
          IndexMetadata index = map.findIndex(indexId);
          if (index == null) {
            throw ErrorType.INDEX_NOT_FOUND.createException("index %s was deleted", indexId);
          }
          scope.markExpensive();
          return scope
              .readPartitions(
                  dispatcher.getPlan(map, index),
                  new ReadOperation<>(
                      SAMPLE,
                      ReadOperation.NO_AFFINITY,
                      VectorSample::estimateMemoryBytes,
                      _ -> selection))
              .thenApply(
                  replies -> VectorSample.concatenate(Lists.transform(replies, NodeReply::body)));
        });
  }

  /** Returns the best {@code k} neighbors in the partitions of {@code plan}. */
  CompletableFuture<List<Neighbor>> findNeighbors(
      ReadScope scope, ReadPlan plan, NeighborRequest request) {
    // Several shards would each scan the codebook. This node does not wait for one that it lacks.
    Codebook codebook =
        plan.routes().size() == 1 || request.codebookId() == CodebookVersions.NONE
            ? null
            : codebooks.obtainCodebook(request.codebookId()).getNow(Optional.empty()).orElse(null);
    return codebook == null
        ? readNeighbors(scope, plan, request)
        : scope
            .submitTask(ResumableTask.fromStep(() -> request.withRoute(codebook)))
            .thenCompose(routed -> readNeighbors(scope, plan, routed));
  }

  private CompletableFuture<List<Neighbor>> readNeighbors(
      ReadScope scope, ReadPlan plan, NeighborRequest request) {
    return scope
        .readPartitions(
            plan,
            new ReadOperation<>(
                FIND,
                POINT_IN_TIME_FIND,
                ReadOperation.NO_AFFINITY,
                NeighborReply::estimateMemoryBytes,
                _ -> request))
        .thenCompose(
            replies -> {
              NeighborReply merged =
                  NeighborReply.mergeReplies(
                      Lists.transform(replies, NodeReply::body), request.k());
              if (merged.lacksCodebook()) {
                return readNeighbors(scope, plan, request.withoutShares(CodebookVersions.NONE));
              }
              // The second read has new snapshots, so the ranks of the first are no threshold for
              // it.
              return merged.isComplete(request.k())
                  ? completedFuture(merged.neighbors())
                  : readNeighbors(scope, plan, request.withoutShares(request.codebookId()));
            });
  }

  private final class FindHandler implements ReadHandler<NeighborRequest, NeighborReply> {
    @Override
    public CompletableFuture<NeighborReply> executeRead(ActiveRead read, NeighborRequest request) {
      if (request.codebookId() == CodebookVersions.NONE) {
        return searchViews(read, request, null);
      }
      return codebooks
          .obtainCodebook(request.codebookId())
          .thenCompose(
              codebook ->
                  codebook.isEmpty()
                      ? completedFuture(NeighborReply.WITHOUT_CODEBOOK)
                      : searchViews(read, request, codebook.get()));
    }

    @Override
    public boolean isSheddable(NeighborRequest request) {
      return request.searchClass() == SearchClass.SIMPLE;
    }

    @Override
    public boolean precedesQuery() {
      return true;
    }

    /** Searches of one shape cost about the same, so it has the magnitude of {@code k}. */
    @Override
    public int computeShape(NeighborRequest request) {
      return Objects.hash(
          FIND.name(),
          request.fieldOrdinal(),
          Integer.highestOneBit(request.k()),
          request.filterJson() == null,
          request.codebookId() == CodebookVersions.NONE);
    }

    private CompletableFuture<NeighborReply> searchViews(
        ActiveRead read, NeighborRequest request, @Nullable Codebook codebook) {
      return read.submitTaskForEachView(
              request.searchClass(),
              viewIndex -> startSearch(read.getViews().get(viewIndex), request, codebook))
          .thenApply(
              replies -> {
                NeighborReply merged = NeighborReply.mergeReplies(replies, request.k());
                read.releaseMemoryBeyond(merged.estimateMemoryBytes());
                read.releaseLocalReply(merged::estimateMemoryBytes);
                return merged;
              });
    }

    private ResumableTask<NeighborReply> startSearch(
        ShardView view, NeighborRequest request, @Nullable Codebook codebook) {
      IndexSchema schema = view.snapshot().schema();
      EngineSnapshot snapshot = view.snapshot().engine();
      int limit = request.computeLimit(snapshot.getLiveDocumentCount());
      NeighborQuery query =
          new NeighborQuery(
              schema.mapping().getFields().get(request.fieldOrdinal()),
              request.row(),
              limit,
              request.minRank(),
              request.compileFilter(schema),
              request.expandsElements(),
              codebook,
              request.route());
      return searcher
          .startNeighborSearch(query, snapshot, view.getPartitionFilter())
          .mapResult(neighbors -> NeighborReply.fromShard(neighbors, limit, request.k()));
    }
  }

  private final class SampleHandler implements ReadHandler<VectorSample.Selection, VectorSample> {
    @Override
    public CompletableFuture<VectorSample> executeRead(
        ActiveRead read, VectorSample.Selection selection) {
      return read.submitTaskForEachView(
              SearchClass.EXPENSIVE,
              viewIndex -> {
                ShardView view = read.getViews().get(viewIndex);
                FieldMapping field =
                    view.snapshot().schema().mapping().getFields().get(selection.fieldOrdinal());
                return searcher.startVectorSample(
                    field, selection, view.snapshot().engine(), view.getPartitionFilter());
              })
          .thenApply(VectorSample::concatenate);
    }

    @Override
    public boolean isSheddable(VectorSample.Selection selection) {
      return false;
    }
  }
}
