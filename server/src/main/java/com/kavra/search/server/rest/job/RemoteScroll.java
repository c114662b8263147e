package com.kavra.search.server.rest.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.net.UrlEscapers;
import com.kavra.search.cluster.job.RemoteSource;
import com.kavra.search.engine.search.result.FetchedDocument;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.codec.RequestTrees;
import com.kavra.search.model.job.JobRequest;
import com.kavra.search.scheduler.memory.MemoryAccount;
import com.kavra.search.scheduler.memory.MemoryBudget;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** A scroll of another OpenSearch cluster. One request runs at a time, on a virtual thread. */
final class RemoteScroll implements RemoteSource {
  /** Outlasts the longest time for which a job waits for an unavailable shard. */
  private static final String KEEP_ALIVE = "30m";

  private static final int CHUNK_BYTES = 64 << 10;

  /** A response exists in a growing buffer, as an array, and as documents. */
  private static final int RESPONSE_COPY_COUNT = 4;

  private final RemoteConnection connection;
  private final String indexExpression;
  private final JobRequest request;
  private final HttpClient client;
  private final MemoryAccount account;
  private final AtomicReference<@Nullable String> scrollId = new AtomicReference<>();
  private final AtomicReference<@Nullable List<FetchedDocument>> firstPage =
      new AtomicReference<>();

  RemoteScroll(
      RemoteConnection connection,
      String indexExpression,
      JobRequest request,
      MemoryBudget budget) {
    this.connection = connection;
    this.indexExpression = indexExpression;
    this.request = request;
    client = connection.createClient();
    account = budget.openAccount();
  }

  @Override
  public CompletableFuture<Long> startSearch() {
    ObjectNode body =
        RequestTrees.parseObject(request.search().getBytes(UTF_8))
            .put("version", true)
            .put("sort", "_doc");
    return fetchPage(
            "/%s/_search?scroll=%s"
                .formatted(UrlEscapers.urlPathSegmentEscaper().escape(indexExpression), KEEP_ALIVE),
            body)
        .thenApply(
            page -> {
              firstPage.set(page.documents);
              return page.totalCount;
            });
  }

  @Override
  public CompletableFuture<List<FetchedDocument>> readPage() {
    List<FetchedDocument> documents = firstPage.getAndSet(null);
    return documents != null
        ? completedFuture(documents)
        : fetchPage(
                "/_search/scroll",
                Json.MAPPER
                    .createObjectNode()
                    .put("scroll", KEEP_ALIVE)
                    .put("scroll_id", scrollId.get()))
            .thenApply(page -> page.documents);
  }

  @Override
  public String getDescription() {
    return "[%s][%s]".formatted(connection, indexExpression);
  }

  @Override
  public void close() {
    account.close();
    String id = scrollId.getAndSet(null);
    if (id == null) {
      client.shutdownNow();
      return;
    }
    HttpRequest deletion =
        connection.createRequest(
            "DELETE", "/_search/scroll", Json.MAPPER.createObjectNode().put("scroll_id", id));
    var _ =
        client
            .sendAsync(deletion, HttpResponse.BodyHandlers.ofInputStream())
            .whenComplete((_, _) -> client.shutdownNow());
  }

  /** Only a 429 is retryable: after any other failure the scroll may have advanced. */
  private CompletableFuture<RemotePage> fetchPage(String path, ObjectNode body) {
    return CompletableFuture.supplyAsync(
            () -> sendRequest(connection.createRequest("POST", path, body)),
            Thread::startVirtualThread)
        .orTimeout(connection.getResponseTimeout().toMillis(), TimeUnit.MILLISECONDS)
        .handle(
            (response, failure) -> {
              if (failure != null) {
                throw createError(KavraException.unwrap(failure).toString());
              }
              return parseResponse(response.status(), response.body());
            });
  }

  @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
  private record Response(int status, byte[] body) {}

  private Response sendRequest(HttpRequest httpRequest) {
    account.releaseAbove(0);
    try {
      HttpResponse<InputStream> response =
          client.send(httpRequest, HttpResponse.BodyHandlers.ofInputStream());
      try (InputStream input = response.body()) {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        for (byte[] chunk = input.readNBytes(CHUNK_BYTES);
            chunk.length > 0;
            chunk = input.readNBytes(CHUNK_BYTES)) {
          account.reserve((long) RESPONSE_COPY_COUNT * chunk.length);
          body.write(chunk);
        }
        return new Response(response.statusCode(), body.toByteArray());
      }
    } catch (IOException | InterruptedException e) {
      throw new CompletionException(e);
    }
  }

  private RemotePage parseResponse(int status, byte[] body) {
    if (status != 200) {
      ErrorType type =
          status == 429
              ? ErrorType.BUSY
              : status < 500 ? ErrorType.ILLEGAL_ARGUMENT : ErrorType.INTERNAL;
      throw type.createException(
          "[%s] answered with status %d: %.1000s",
          connection, status, connection.redactText(new String(body, UTF_8)));
    }
    try {
      RemotePage page = JsonCursor.parse(body, RemotePage::new);
      scrollId.set(page.scrollId);
      page.checkComplete();
      return page;
    } catch (KavraException e) {
      throw createError(e.getMessage());
    }
  }

  private KavraException createError(String cause) {
    return ErrorType.INTERNAL.createException(
        "cannot read from [%s]: %s", connection, connection.redactText(cause));
  }
}
