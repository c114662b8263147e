package com.kavra.search.cluster.search.get;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.kavra.search.cluster.search.fanout.DistinctReplicas;
import com.kavra.search.cluster.search.fanout.NodeReply;
import com.kavra.search.cluster.search.fanout.ReadDispatcher;
import com.kavra.search.cluster.search.fanout.ReadOperation;
import com.kavra.search.cluster.search.fanout.ReadPlan;
import com.kavra.search.cluster.search.fanout.ReadScope;
import com.kavra.search.cluster.search.fanout.RetentionCheck;
import com.kavra.search.cluster.search.protocol.ReadMessages;
import com.kavra.search.cluster.search.protocol.ReadRequest;
import com.kavra.search.cluster.search.protocol.ReadResponse;
import com.kavra.search.cluster.search.serving.ActiveRead;
import com.kavra.search.cluster.search.serving.Futures;
import com.kavra.search.cluster.search.serving.ReadHandler;
import com.kavra.search.cluster.search.serving.ReadServer;
import com.kavra.search.engine.DocumentState;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.IndexNameResolver;
import com.kavra.search.model.cluster.IndexScope;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.model.job.JobIndex;
import com.kavra.search.scheduler.SearchClass;
import com.kavra.search.scheduler.memory.MemoryAccount;
import com.kavra.search.transport.Lane;
import com.kavra.search.transport.MessageType;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads documents by id. A read covers the id's slot in every generation, with the same barrier and
 * exact cover as a search. At most one of those partitions holds the id (I9). Thread-safe.
 */
public final class GetService {
  private static final MessageType<ReadRequest<List<String>>, ReadResponse<List<DocumentState>>>
      GET =
          ReadMessages.createReadType(
              "document.get",
              Lane.INTERACTIVE,
              Codec.of(
                  (writer, ids) -> writer.writeList(ids, BinaryWriter::writeString),
                  reader -> reader.readList(BinaryReader::readString)),
              Codec.of(
                  (writer, documents) -> writer.writeList(documents, DocumentState.CODEC::write),
                  reader -> reader.readList(DocumentState.CODEC::read)));

  /** A request may name thousands of indices, and a node coordinates a limited number of reads. */
  private static final int MAX_CONCURRENT_READ_COUNT = 64;

  private final ReadDispatcher dispatcher;
  private final RetentionCheck retentionCheck;

  public GetService(ReadDispatcher dispatcher, ReadServer server, RetentionCheck retentionCheck) {
    this.retentionCheck = retentionCheck;
    this.dispatcher = dispatcher;
    server.register(GET, new GetHandler());
  }

  /** Returns one result for each request, in order. The future does not fail. */
  public CompletableFuture<List<GetResult>> getDocuments(
      List<GetRequest> requests, IndexScope indexScope, MemoryAccount memoryAccount) {
    Map<String, Set<String>> idsByIndex = new LinkedHashMap<>();
    for (GetRequest request : requests) {
      idsByIndex.computeIfAbsent(request.index(), _ -> new LinkedHashSet<>()).add(request.id());
    }
    IndexNameResolver names = dispatcher.getMap().getNameResolver();
    Map<String, Set<String>> unknown =
        Maps.filterKeys(idsByIndex, name -> names.findIndices(name).isEmpty());
    // Only unknown names need the controller, and they share one request to it.
    CompletableFuture<Map<GetRequest, GetResult>> lateReads =
        unknown.isEmpty()
            ? CompletableFuture.completedFuture(Map.of())
            : dispatcher
                .confirmLatestMap()
                .thenCompose(
                    map ->
                        readKnownIndices(
                            unknown, map.getNameResolver(), indexScope, memoryAccount));
    return readKnownIndices(idsByIndex, names, indexScope, memoryAccount)
        .thenCompose(
            results ->
                lateReads.handle(
                    (lateResults, failure) -> {
                      if (failure == null) {
                        results.putAll(lateResults);
                      }
                      return requests.stream()
                          .map(
                              request ->
                                  Objects.requireNonNullElseGet(
                                      results.get(request),
                                      () -> failUnknownIndex(request, failure)))
                          .toList();
                    }));
  }

  /** Returns one result for each of {@code ids}, in order, from the given replicas, or fails. */
  public CompletableFuture<List<GetResult>> readDocuments(
      JobIndex source, List<String> ids, DistinctReplicas replicas, MemoryAccount memoryAccount) {
    return dispatcher.runRead(
        ReadMessages.DEFAULT_TIMEOUT,
        memoryAccount,
        (scope, map) -> {
          IndexMetadata index = map.resolveIndex(source.id(), source.name());
          return readPartitions(scope, replicas.restrictPlan(createPlan(map, index, ids)), ids)
              .thenApply(
                  replies -> {
                    replicas.recordReplies(replies, map);
                    return createResults(index, ids, replies);
                  });
        });
  }

  private static GetResult failUnknownIndex(GetRequest request, @Nullable Throwable mapFailure) {
    return new GetResult.Failed(
        request.index(),
        request.id(),
        mapFailure == null
            ? IndexNameResolver.createNotFoundException(request.index())
            : KavraException.from(mapFailure));
  }

  private CompletableFuture<Map<GetRequest, GetResult>> readKnownIndices(
      Map<String, Set<String>> idsByIndex,
      IndexNameResolver names,
      IndexScope indexScope,
      MemoryAccount memoryAccount) {
    return Futures.collectWithConcurrency(
            Maps.filterKeys(idsByIndex, name -> !names.findIndices(name).isEmpty()).entrySet(),
            MAX_CONCURRENT_READ_COUNT,
            entry ->
                readIndex(entry.getKey(), List.copyOf(entry.getValue()), indexScope, memoryAccount))
        .thenApply(
            indexResults -> {
              Map<GetRequest, GetResult> results = new HashMap<>();
              indexResults.forEach(results::putAll);
              return results;
            });
  }

  private CompletableFuture<Map<GetRequest, GetResult>> readIndex(
      String name, List<String> ids, IndexScope indexScope, MemoryAccount memoryAccount) {
    return dispatcher
        .<Map<GetRequest, GetResult>>runRead(
            ReadMessages.DEFAULT_TIMEOUT,
            memoryAccount,
            (scope, map) -> readSlots(scope, map, name, ids, indexScope))
        .exceptionally(
            failure -> {
              Map<GetRequest, GetResult> results = new HashMap<>();
              KavraException error = KavraException.from(failure);
              ids.forEach(
                  id ->
                      results.put(new GetRequest(name, id), new GetResult.Failed(name, id, error)));
              return results;
            });
  }

  private CompletableFuture<Map<GetRequest, GetResult>> readSlots(
      ReadScope scope, ClusterMap map, String name, List<String> ids, IndexScope indexScope) {
    // First, because the error for an alias of several indices names them.
    indexScope.checkIndices(name, map.getNameResolver().findIndices(name));
    IndexMetadata index = map.getNameResolver().findSingleIndex(name);
    if (index == null) {
      throw IndexNameResolver.createNotFoundException(name);
    }
    return readPartitions(scope, createPlan(map, index, ids), ids)
        .thenApply(
            replies ->
                Maps.uniqueIndex(
                    createResults(index, ids, replies),
                    result -> new GetRequest(name, result.id())));
  }

  private static ReadPlan createPlan(ClusterMap map, IndexMetadata index, List<String> ids) {
    return ReadPlan.createForSlots(
        map, index, ids.stream().map(index::computeSlot).distinct().toList());
  }

  private static CompletableFuture<List<NodeReply<List<DocumentState>>>> readPartitions(
      ReadScope scope, ReadPlan plan, List<String> ids) {
    return scope.readPartitions(
        plan,
        new ReadOperation<>(
            GET,
            /* pointInTimeType= */ null,
            ReadOperation.NO_AFFINITY,
            documents ->
                documents.stream()
                    .mapToLong(document -> requireNonNull(document.source()).length)
                    .sum(),
            _ -> ids,
            /* dependsOnSchema= */ false));
  }

  private List<GetResult> createResults(
      IndexMetadata index, List<String> ids, List<NodeReply<List<DocumentState>>> replies) {
    retentionCheck.checkReplies(replies);
    Map<String, DocumentState> documents = new HashMap<>();
    for (NodeReply<List<DocumentState>> reply : replies) {
      reply.body().forEach(document -> documents.put(document.id(), document));
    }
    return ids.stream().map(id -> createResult(index, id, documents.get(id))).toList();
  }

  private static GetResult createResult(
      IndexMetadata index, String id, @Nullable DocumentState document) {
    byte[] source = document == null ? null : document.source();
    return document == null || source == null
        ? new GetResult.Missing(index.name(), id)
        : new GetResult.Found(
            index.name(),
            id,
            document.version(),
            document.sequenceNumber(),
            index.getPrimaryTerm(),
            source,
            index.schema().mapping().getOptions().getSourceFilter());
  }

  private static final class GetHandler implements ReadHandler<List<String>, List<DocumentState>> {
    @Override
    public int computeShape(List<String> ids) {
      return Integer.highestOneBit(ids.size());
    }

    @Override
    public CompletableFuture<List<DocumentState>> executeRead(ActiveRead read, List<String> ids) {
      return read.submitTaskForEachView(
              SearchClass.SIMPLE, viewIndex -> new LookupTask(read.getViews().get(viewIndex), ids))
          .thenApply(documents -> documents.stream().flatMap(List::stream).toList());
    }
  }
}
