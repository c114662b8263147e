package com.kavra.search.cluster.search.query;

import com.kavra.search.cluster.search.SearchResponse;
import com.kavra.search.cluster.search.serving.ReadServer;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.scheduler.InlineStep;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Coordinates the searches that other nodes have forwarded to this one. Thread-safe. */
final class ForwardingServer implements ReadServer.ExternalReads {
  /** The sender reports the timeout, and then cancels the search. */
  private static final Duration TIMEOUT_MARGIN = Duration.ofMillis(200);

  private final QueryService service;
  private final ReadServer server;
  private final Map<Key, RunningSearch> searches = new ConcurrentHashMap<>();

  private record Key(NodeId sender, long requestId) {}

  private record RunningSearch(
      CoordinatedSearch search, CompletableFuture<SearchResponse> response) {}

  ForwardingServer(QueryService service, ReadServer server) {
    this.service = service;
    this.server = server;
  }

  /** See {@link QueryMessages#FORWARD}. */
  CompletableFuture<Optional<ForwardedResult>> coordinateSearch(
      NodeId sender, ForwardedSearch request) {
    if (!server.isInFullService()) {
      throw new KavraException(ErrorType.UNAVAILABLE, "the node is warming up, slow or overloaded");
    }
    ClusterMap map = service.getDispatcher().getMap();
    IndexMetadata index = map.findIndex(request.indexId());
    if (index == null) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    service.checkCredit(map, index);
    ParsedSearch parsed =
        InlineStep.tryCall(
            service.getEnvironment().executor()::getMonotonicNanos,
            () -> ParsedSearch.parse(request.json()));
    if (parsed == null) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    server
        .getJitterMeter()
        .recordForwardedSearch(service.getEnvironment().executor().getMonotonicNanos());
    service
        .getDispatcher()
        .recordCoordinatorRole(request.coordinatorRank(), request.coordinatorCount());
    CoordinatedSearch search =
        new CoordinatedSearch(service, request, parsed.withNowMillis(request.nowMillis()));
    CompletableFuture<SearchResponse> response =
        service.getDispatcher().runRead(TIMEOUT_MARGIN.plusMillis(request.timeoutMillis()), search);
    Key key = new Key(sender, request.requestId());
    searches.put(key, new RunningSearch(search, response));
    return response.handle(
        (value, failure) -> {
          searches.remove(key);
          return failure == null
              ? Optional.of(createResult(request, search, value))
              : translateFailure(failure);
        });
  }

  @Override
  public boolean isWorking(NodeId sender, long requestId) {
    RunningSearch running = findSearch(sender, requestId);
    return running != null && !running.search.isStalled();
  }

  @Override
  public void cancelRead(NodeId sender, long requestId) {
    RunningSearch running = findSearch(sender, requestId);
    if (running != null) {
      running.response.cancel(/* mayInterruptIfRunning= */ false);
    }
  }

  private @Nullable RunningSearch findSearch(NodeId sender, long requestId) {
    return searches.get(new Key(sender, requestId));
  }

  private ForwardedResult createResult(
      ForwardedSearch request, CoordinatedSearch search, SearchResponse response) {
    double rate =
        service
            .getForwarder()
            .getForwarding(request.indexId())
            .computeCoordinatedRate(service.getEnvironment().executor().getMonotonicNanos());
    return ForwardedResult.fromResponse(
        response, search.getTrace(), (int) rate, server.getJitterMeter().getExcessLossPercent());
  }

  /** The sender repeats a search that has an error of its own, and so reports that as usual. */
  private static Optional<ForwardedResult> translateFailure(Throwable failure) {
    KavraException error = KavraException.from(failure);
    if (error.getType() == ErrorType.BUSY
        || (error.getType() == ErrorType.UNAVAILABLE
            && !(error instanceof ForwardedSearch.DeclinedException))) {
      throw error;
    }
    return Optional.empty();
  }
}
