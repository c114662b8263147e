package com.kavra.search.simulation.workload;

import static com.kavra.search.simulation.cluster.SimulatedCluster.INDEX_NAME;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.kavra.search.cluster.search.SearchResponse;
import com.kavra.search.cluster.search.get.GetRequest;
import com.kavra.search.cluster.search.get.GetResult;
import com.kavra.search.engine.search.result.FetchedDocument;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.replication.simulated.SimulatedProcess;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.engine.Listing;
import com.kavra.search.simulation.workload.ClientObserver.Read;
import com.kavra.search.simulation.workload.ClientObserver.SeenDocument;
import com.kavra.search.simulation.workload.ClientObserver.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Clients that write, delete, get, search and count a few documents through random nodes. The set
 * of ids grows with time, so that later generations get some. An acknowledged write is often read
 * back at once through another node, which is when a stale answer is most likely.
 */
public final class Workload {
  private static final Logger LOGGER = LoggerFactory.getLogger(Workload.class);
  private static final int MAX_ID_COUNT = 40;
  private static final List<String> ALL_IDS =
      IntStream.range(0, MAX_ID_COUNT).mapToObj(number -> "id-" + number).toList();

  private static final ParsedSearch COUNT =
      ParsedSearch.parse("{\"size\": 0, \"track_total_hits\": true}".getBytes(UTF_8));

  private record PendingRequest(SimulatedProcess coordinator, CompletableFuture<?> answer) {}

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final SplittableRandom random;
  private final List<ClientObserver> observers = new ArrayList<>();
  private final List<PendingRequest> pendingRequests = new ArrayList<>();
  private final Map<String, Long> lastSequenceNumbers = new HashMap<>();
  private final List<String> failures = new ArrayList<>();
  private Duration writeTimeout = Duration.ofSeconds(30);
  private double dynamicFieldProbability;
  private int idCount = 4;
  private long lastValue;
  private long runId;
  private boolean isRunning;
  private int successCount;

  public Workload(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    this.random = simulator.getRandom().split();
  }

  public void addObserver(ClientObserver observer) {
    observers.add(observer);
  }

  public void setWriteTimeout(Duration timeout) {
    writeTimeout = timeout;
  }

  /** Makes some writes add a field to the mapping, which needs the controller. */
  public void setDynamicFieldProbability(double probability) {
    dynamicFieldProbability = probability;
  }

  /** Sends requests in bursts, on average every {@code meanInterval}, until {@link #stop}. */
  public void start(Duration meanInterval) {
    isRunning = true;
    scheduleRequest(++runId, meanInterval);
  }

  /** Stops sending, and runs until every request whose coordinator still lives is answered. */
  public void stop() {
    isRunning = false;
    runId++;
    while (!pendingRequests.isEmpty()) {
      PendingRequest request = pendingRequests.removeLast();
      if (!simulator.runUntil(
          () -> request.answer.isDone() || request.coordinator.isCrashed(),
          Duration.ofMinutes(3))) {
        throw new AssertionError("a request to " + request.coordinator + " was never answered");
      }
    }
  }

  /** Returns the errors so far, other than conflicts and missing documents. */
  public List<String> getFailures() {
    return failures;
  }

  public int getSuccessCount() {
    return successCount;
  }

  /** Returns the ids that a write may have used so far. */
  public List<String> getIds() {
    return ALL_IDS.subList(0, idCount);
  }

  /** Sends a bulk request of one to four random writes. */
  public CompletableFuture<?> sendRandomWrites(SimulatedNode node) {
    if (idCount < MAX_ID_COUNT && random.nextInt(6) == 0) {
      idCount++;
    }
    List<Write> writes = new ArrayList<>();
    List<WriteRequest> requests = new ArrayList<>();
    for (int i = random.nextBoolean() ? 1 : random.nextInt(2, 5); i > 0; i--) {
      int range = random.nextBoolean() ? idCount : 3;
      String id = ALL_IDS.get(idCount - 1 - random.nextInt(range));
      Write write = new Write(id, ++lastValue, random.nextInt(7) == 0);
      writes.add(write);
      requests.add(createRequest(write));
    }
    return sendWrites(node, writes, requests);
  }

  /** Creates or replaces the document {@code id}, which is one of {@code id-0} to {@code id-39}. */
  public CompletableFuture<WriteOutcome> indexDocument(SimulatedNode node, String id) {
    Write write = new Write(id, ++lastValue, false);
    return sendWrite(node, write, new WriteAction.Index(Listing.createSource(write.value(), null)));
  }

  public CompletableFuture<WriteOutcome> deleteDocument(SimulatedNode node, String id) {
    return sendWrite(node, new Write(id, ++lastValue, true), new WriteAction.Delete());
  }

  public CompletableFuture<?> getDocument(SimulatedNode node, String id) {
    long startNanos = simulator.getNowNanos();
    var results =
        node.getClusterNode()
            .getSearchService()
            .getDocuments(List.of(new GetRequest(INDEX_NAME, id)));
    return observeRead(
        node,
        results.thenApply(
            list ->
                switch (list.getFirst()) {
                  case GetResult.Found found ->
                      Map.of(
                          id,
                          new SeenDocument(
                              id,
                              Listing.readValue(found.source()),
                              found.version(),
                              found.seqNo()));
                  case GetResult.Missing _ -> Map.<String, SeenDocument>of();
                  case GetResult.Failed failed -> throw failed.error();
                }),
        documents ->
            notifyRead(node, new Read(startNanos, List.of(id), documents, Long.MAX_VALUE)));
  }

  public CompletableFuture<?> searchAll(SimulatedNode node) {
    return searchPage(node, 100);
  }

  public CompletableFuture<?> searchPage(SimulatedNode node, int pageSize) {
    ParsedSearch search =
        ParsedSearch.parse(
            """
      {"size": %d, "sort": ["value"], "version": true, "seq_no_primary_term": true}"""
                .formatted(pageSize)
                .getBytes(UTF_8));
    long startNanos = simulator.getNowNanos();
    return observeRead(
        node,
        node.getClusterNode().getSearchService().search(INDEX_NAME, search),
        response -> {
          observers.forEach(observer -> observer.onSearch(pageSize, response));
          observers.forEach(observer -> observer.onCount(startNanos, response.totalHits().value()));
          Map<String, SeenDocument> documents = new HashMap<>();
          for (SearchResponse.Hit hit : response.hits()) {
            FetchedDocument it = hit.document();
            documents.put(
                it.id(),
                new SeenDocument(
                    it.id(), Listing.readValue(it.source()), it.version(), it.seqNo()));
          }
          long maxValue =
              documents.size() < pageSize
                  ? Long.MAX_VALUE
                  : Listing.readValue(response.hits().getLast().document().source());
          notifyRead(node, new Read(startNanos, ALL_IDS, documents, maxValue));
        });
  }

  public CompletableFuture<?> countAll(SimulatedNode node) {
    long startNanos = simulator.getNowNanos();
    return observeRead(
        node,
        node.getClusterNode().getSearchService().search(INDEX_NAME, COUNT),
        response -> observers.forEach(it -> it.onCount(startNanos, response.totalHits().value())));
  }

  private void scheduleRequest(long run, Duration meanInterval) {
    // The skewed delay averages a fifth of its maximum.
    simulator.schedule(
        Duration.ofNanos(simulator.drawSkewedNanos(meanInterval.multipliedBy(5))),
        () -> {
          if (run == runId) {
            callRandomNode(this::sendRandomRequest);
            scheduleRequest(run, meanInterval);
          }
        });
  }

  private void callRandomNode(Consumer<SimulatedNode> client) {
    List<SimulatedNode> nodes = cluster.getServingNodes();
    if (!nodes.isEmpty()) {
      client.accept(nodes.get(random.nextInt(nodes.size())));
    }
  }

  private void sendRandomRequest(SimulatedNode node) {
    switch (random.nextInt(10)) {
      case 0, 1 -> {
        searchAll(node);
        searchPage(node, random.nextInt(1, 9));
      }
      case 2 -> countAll(node);
      case 3 -> getDocument(node, ALL_IDS.get(random.nextInt(idCount)));

      default -> sendRandomWrites(node);
    }
  }

  private WriteRequest createRequest(Write write) {
    String extraField = random.nextDouble() < dynamicFieldProbability ? "f" + write.value() : null;
    byte[] source = Listing.createSource(write.value(), extraField);
    WriteAction action =
        write.isDelete()
            ? new WriteAction.Delete()
            : switch (random.nextInt(6)) {
              case 0 -> new WriteAction.Create(source);
              case 1 -> new WriteAction.Update(source, null, false);
              case 2 -> new WriteAction.Update(source, source, false);
              default -> new WriteAction.Index(source);
            };
    Long sequenceNumber = lastSequenceNumbers.get(write.id());
    WriteCondition condition =
        action instanceof WriteAction.Index && sequenceNumber != null && random.nextInt(4) == 0
            ? new WriteCondition.IfSeqNo(sequenceNumber, WriteCondition.PRIMARY_TERM)
            : WriteCondition.NONE;
    return new WriteRequest(INDEX_NAME, write.id(), action, condition);
  }

  private CompletableFuture<WriteOutcome> sendWrite(
      SimulatedNode node, Write write, WriteAction action) {
    idCount = Math.max(idCount, ALL_IDS.indexOf(write.id()) + 1);
    WriteRequest request = new WriteRequest(INDEX_NAME, write.id(), action, WriteCondition.NONE);
    return sendWrites(node, List.of(write), List.of(request)).thenApply(List::getFirst);
  }

  private CompletableFuture<List<WriteOutcome>> sendWrites(
      SimulatedNode node, List<Write> writes, List<WriteRequest> requests) {
    LOGGER.debug("Sending {} to {}", writes, node);
    writes.forEach(write -> observers.forEach(observer -> observer.onWriteSent(write)));
    CompletableFuture<List<WriteOutcome>> outcomes =
        node.getClusterNode()
            .getWriteCoordinator()
            .write(requests, writeTimeout)
            .exceptionally(
                failure ->
                    writes.stream()
                        .<WriteOutcome>map(
                            _ -> new WriteOutcome.Failure(KavraException.from(failure)))
                        .toList());
    return trackRequest(
        node,
        outcomes,
        (list, _) -> {
          for (int i = 0; i < writes.size(); i++) {
            recordOutcome(writes.get(i), list.get(i));
          }
          observers.forEach(observer -> observer.onBulkAnswered(writes, list));
        });
  }

  private void recordOutcome(Write write, WriteOutcome outcome) {
    LOGGER.debug("{} was answered with {}", write, outcome);
    observers.forEach(observer -> observer.onWriteAnswered(write, outcome));
    switch (outcome) {
      case WriteOutcome.Success success -> {
        successCount++;
        lastSequenceNumbers.put(write.id(), success.seqNo());
        if (isRunning && random.nextInt(3) == 0) {
          simulator.schedule(Duration.ofNanos(1), () -> readBack(write.id()));
        }
      }
      case WriteOutcome.Failure(KavraException error) -> {
        if (error.getType() != ErrorType.VERSION_CONFLICT
            && error.getType() != ErrorType.DOCUMENT_MISSING) {
          failures.add(write + ": " + error.getType() + " " + error.getMessage());
        }
      }
    }
  }

  private void readBack(String id) {
    callRandomNode(
        node -> {
          if (random.nextInt(4) == 0) {
            searchAll(node);
          } else {
            getDocument(node, id);
          }
        });
  }

  private void notifyRead(SimulatedNode node, Read read) {
    LOGGER.debug("{} answered a read from {} ns: {}", node, read.startNanos(), read.documents());
    observers.forEach(observer -> observer.onRead(read));
  }

  private <T> CompletableFuture<T> observeRead(
      SimulatedNode node, CompletableFuture<T> answer, Consumer<T> onSuccess) {
    return trackRequest(
        node,
        answer,
        (value, failure) -> {
          if (failure == null) {
            successCount++;
            onSuccess.accept(value);
          } else {
            KavraException error = KavraException.from(failure);
            LOGGER.debug("A read through {} failed: {}", node, error.getMessage());
            failures.add(
                "read through " + node + ": " + error.getType() + " " + error.getMessage());
            observers.forEach(observer -> observer.onReadFailed(error));
          }
        });
  }

  /** Calls {@code onAnswer} as an event of its own, so that no future can swallow a violation. */
  private <T> CompletableFuture<T> trackRequest(
      SimulatedNode node, CompletableFuture<T> answer, BiConsumer<T, Throwable> onAnswer) {
    CompletableFuture<T> observed = new CompletableFuture<>();
    answer.whenComplete(
        (value, failure) ->
            simulator.schedule(
                Duration.ZERO,
                () -> {
                  onAnswer.accept(value, failure);
                  if (failure == null) {
                    observed.complete(value);
                  } else {
                    observed.completeExceptionally(failure);
                  }
                }));
    pendingRequests.add(new PendingRequest(node.getProcess(), observed));
    return observed;
  }
}
