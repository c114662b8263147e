package com.kavra.search.server.http.connection;

import static com.kavra.search.server.http.RawConnection.formatHead;
import static com.kavra.search.server.http.RawConnection.formatJsonRequest;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.mapping.IndexSettings;
import com.kavra.search.model.mapping.MappingParser;
import com.kavra.search.scheduler.CurrentTask;
import com.kavra.search.scheduler.ExpensiveWorkMode;
import com.kavra.search.scheduler.SchedulerConfig;
import com.kavra.search.scheduler.workers.CoreScheduler;
import com.kavra.search.server.http.AccessPolicy;
import com.kavra.search.server.http.HttpServerConfig;
import com.kavra.search.server.http.RawConnection;
import com.kavra.search.server.http.ResponseCounts;
import com.kavra.search.server.http.RestResponse;
import com.kavra.search.server.http.Role;
import com.kavra.search.server.http.Route;
import com.kavra.search.server.http.Router;
import com.kavra.search.server.rest.document.WriteEndpoints;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Short requests that cause long work leave the event loop. */
final class EventLoopWorkTest {
  private final Router router = new Router();

  /** Its serialization is quick only on a search worker. */
  record SlowValue(String threadName) {
    @Override
    public String threadName() {
      long endNanos = System.nanoTime() + Duration.ofSeconds(10).toNanos();
      while (!getThreadName().equals("search") && System.nanoTime() - endNanos < 0) {
        CurrentTask.pollPreemption();
      }
      return getThreadName();
    }
  }

  @Test
  void slowRenderingStartsAgainOnAWorker() throws IOException {
    router.register(
        Route.of(Role.SEARCH, "GET", "/value"),
        _ -> RestResponse.ofJson(200, json -> json.writePOJO(new SlowValue(""))).toFuture());

    assertThat(sendRequest(formatHead("GET /value"))).isEqualTo("{\"threadName\":\"search\"}");
  }

  @ParameterizedTest
  @CsvSource({"a*%2Cb*, http", "'a*,b*,c*,d*,e*%2Cf*', search"})
  void manyPatternsAreResolvedOnAWorker(String expression, String expectedThreadName)
      throws IOException {
    router.register(
        Route.of(Role.SEARCH, "GET", "/{index}"),
        request ->
            request
                .applyInPart(CompletableFuture.completedFuture(""), _ -> getThreadName())
                .thenApply(RestResponse::ofValue));

    assertThat(sendRequest(formatHead("GET /" + expression)))
        .isEqualTo("\"%s\"", expectedThreadName);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          {"properties": {"title": {"type": "text", "fields": {"raw": {"type": "keyword"}}}}}; http
          {"properties": {"sold": {"type": "date", "format": "%syyyy"}}}; http-large
          {"dynamic_templates": [{"all": {"match_pattern": "regex", "match": "%s", "mapping": {}}}]}; http-large
          """)
  void costlyMappingMovesValidationOffTheEventLoop(String mappingJson, String expectedThreadName)
      throws IOException {
    IndexMetadata index =
        IndexMetadata.create(
            new IndexId(1),
            "listings",
            0,
            IndexSettings.DEFAULTS,
            MappingParser.parse(Json.MAPPER.readTree(mappingJson.formatted("yyyy||".repeat(100)))));
    ClusterMap map =
        ClusterMap.EMPTY.applyChanges(List.of(new MapChange.PutIndex(index.asOpen(List.of()))));
    WriteEndpoints.Coordinator coordinator =
        (_, _, _, _) -> {
          throw ErrorType.VALIDATION.createException("validated on [%s]", getThreadName());
        };
    new WriteEndpoints(coordinator, _ -> {}, () -> map, _ -> {}).register(router);
    String document = "{\"title\": \"%s\"}".formatted("a".repeat(30_000));

    assertThat(sendRequest(formatJsonRequest("PUT /listings/_doc/1", document)))
        .contains("validated on [%s]".formatted(expectedThreadName));
  }

  @Test
  void monitoringWithManyNamesDoesNotDependOnTheWorkers() throws IOException {
    router.register(
        Route.of(Role.SEARCH, "GET", "/{index}").asMonitoring(),
        request -> {
          String handlerThreadName = getThreadName();
          return request
              .applyInPart(
                  CompletableFuture.completedFuture(""),
                  _ -> handlerThreadName + " " + getThreadName())
              .thenApply(RestResponse::ofValue);
        });

    assertThat(sendRequest(formatHead("GET /a,b,c,d,e,f")))
        .isEqualTo("\"http-monitoring http-monitoring\"");
  }

  private String sendRequest(String request) throws IOException {
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (CoreScheduler scheduler =
            CoreScheduler.start(new SchedulerConfig(1, ExpensiveWorkMode.COOPERATIVE));
        HttpServer server =
            HttpServer.start(
                HttpServerConfig.of(address, AccessPolicy.LOCAL),
                router,
                scheduler,
                new ResponseCounts());
        RawConnection connection = new RawConnection(server)) {
      return connection.send(request).readResponse().body();
    }
  }

  private static String getThreadName() {
    return Thread.currentThread().getName().replaceAll("-\\d+", "");
  }
}
