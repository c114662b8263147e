package com.kavra.search.server.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.scheduler.Scheduler;
import com.kavra.search.server.http.Role;
import com.kavra.search.server.http.Router;
import com.kavra.search.server.rest.document.WriteEndpoints;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Runs this node's code for bulk requests without changing any data: it updates documents that do
 * not exist, without an upsert. The writes are not counted in the metrics. Thread-safe.
 */
final class WarmUpWriter implements AutoCloseable {

  private static final int UPDATES_PER_REQUEST = 50;

  private final WarmUpClient client;

  WarmUpWriter(
      WriteEndpoints.Coordinator coordinator, Supplier<ClusterMap> getMap, Scheduler scheduler)
      throws IOException {
    Router router = new Router();
    new WriteEndpoints(
            (writes, timeout, indexScope, isDisconnected) ->
                coordinator.write(
                    pinWrites(writes, getMap.get()), timeout, indexScope, isDisconnected),
            _ -> {},
            getMap,
            _ -> {})
        .register(router);
    client = new WarmUpClient(router, scheduler, Role.WRITE);
  }

  /** Blocks until one bulk request is answered. */
  void sendUpdates(String indexName) throws IOException {
    String body =
        Stream.generate(
                () -> "{\"update\":{\"_id\":\"" + UUID.randomUUID() + "\"}}\n{\"doc\":{}}\n")
            .limit(UPDATES_PER_REQUEST)
            .collect(Collectors.joining());
    client.postRequest(indexName, "_bulk?timeout=1s", body.getBytes(UTF_8));
  }

  @Override
  public void close() {
    client.close();
  }

  /** A write that names only the index would create it again if it has been deleted. */
  private static List<WriteRequest> pinWrites(List<WriteRequest> writes, ClusterMap map) {
    String indexName = writes.getFirst().index();
    IndexMetadata index =
        map.getIndices().stream()
            .filter(candidate -> candidate.name().equals(indexName))
            .findFirst()
            .orElseThrow(
                () -> ErrorType.INDEX_NOT_FOUND.createException("no such index [%s]", indexName));
    return writes.stream()
        .map(
            write ->
                new WriteRequest(
                    indexName, write.id(), write.action(), write.condition(), index.id()))
        .toList();
  }
}
