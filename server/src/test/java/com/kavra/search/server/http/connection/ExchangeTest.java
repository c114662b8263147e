package com.kavra.search.server.http.connection;

import static com.kavra.search.server.http.RawConnection.formatHead;
import static com.kavra.search.server.http.RawConnection.formatJsonRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import com.kavra.search.cluster.ClusterAdmin;
import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.scheduler.memory.MemoryBudget;
import com.kavra.search.server.http.AccessPolicy;
import com.kavra.search.server.http.HttpLimits;
import com.kavra.search.server.http.HttpServerConfig;
import com.kavra.search.server.http.InlineScheduler;
import com.kavra.search.server.http.RawConnection;
import com.kavra.search.server.http.RawConnection.Response;
import com.kavra.search.server.http.ResponseCounts;
import com.kavra.search.server.http.RestRequest;
import com.kavra.search.server.http.RestResponse;
import com.kavra.search.server.http.Role;
import com.kavra.search.server.http.Route;
import com.kavra.search.server.http.Router;
import com.kavra.search.server.rest.cluster.HealthEndpoint;
import com.kavra.search.server.rest.index.AliasEndpoints;
import com.kavra.search.server.rest.index.IndexEndpoints;
import com.kavra.search.server.rest.snapshot.RepositoryEndpoints;
import com.kavra.search.server.rest.snapshot.SnapshotEndpoints;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A request is answered, and its memory released, if its handler stalls or throws. */
class ExchangeTest {
  private final MemoryBudget budget = new MemoryBudget(64 << 20);

  /** The result of every call to the cluster. */
  private final CompletableFuture<Object> clusterReply = new CompletableFuture<>();

  private final List<Duration> adminTimeouts = new CopyOnWriteArrayList<>();

  private HttpServer server;
  private RawConnection connection;

  @BeforeEach
  void startServer() throws IOException {
    ClusterAdmin admin =
        Reflection.newProxy(
            ClusterAdmin.class,
            (proxy, method, arguments) -> {
              if (!method.getName().equals("withTimeout")) {
                return clusterReply;
              }
              adminTimeouts.add((Duration) arguments[0]);
              return proxy;
            });
    ClusterMapSource mapSource =
        Reflection.newProxy(
            ClusterMapSource.class,
            (_, method, _) -> method.getName().equals("getMap") ? ClusterMap.EMPTY : clusterReply);
    Router router = new Router();
    new IndexEndpoints(mapSource, admin).register(router);
    new HealthEndpoint(mapSource, admin).register(router);
    new AliasEndpoints(mapSource, admin).register(router);
    new RepositoryEndpoints(mapSource, null).register(router);
    new SnapshotEndpoints(mapSource, null).register(router);
    for (Role role : List.of(Role.SEARCH, Role.WRITE, Role.ADMIN)) {
      router.register(
          Route.of(role, "POST", "/_throw/" + role + "/{step}").withBody(),
          ExchangeTest::throwInStep);
    }
    HttpLimits limits = new HttpLimits(1 << 20, 100, Duration.ofMinutes(1), Duration.ofHours(1));
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    server =
        HttpServer.start(
            new HttpServerConfig(address, AccessPolicy.LOCAL, null, limits),
            router,
            new InlineScheduler(budget),
            new ResponseCounts());
    connection = new RawConnection(server);
  }

  @AfterEach
  void stopServer() throws IOException {
    await().pollDelay(Duration.ZERO).until(() -> budget.getUsedBytes() == 0);
    connection.close();
    server.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          PUT /shop | {}
          DELETE /shop | ''
          PUT /shop/_mapping | {"properties":{}}
          PUT /shop/_settings | {"max_result_window":5}
          PUT /shop/_block/write | ''
          POST /_aliases | {"actions":[{"add":{"index":"shop","alias":"a"}}]}
          PUT /shop/_alias/a | ''
          DELETE /shop/_alias/a | ''
          """)
  void stalledChangeIsAnsweredAtItsTimeout(String request, String body) throws IOException {
    Response response =
        connection.send(formatJsonRequest(request + "?timeout=5ms", body)).readResponse();

    assertThat(response.status()).isEqualTo(503);
    assertThat(response.body()).contains("[timeout] of 5 ms");
    assertThat(adminTimeouts).containsExactly(Duration.ofMillis(5));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"/shop", "/_mapping", "/_snapshot", "/_snapshot/_status", "/_cluster/health"})
  void stalledReadIsAnsweredAtItsTimeout(String path) throws IOException {
    Response response = connection.send(formatHead("GET " + path + "?timeout=5ms")).readResponse();

    assertThat(response.status()).isEqualTo(503);
    assertThat(response.body()).contains("[timeout] of 5 ms");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "?timeout=0s", "?timeout=-1", "?master_timeout=1ms"})
  void changeHasNoDeadlineWithoutAPositiveTimeout(String query) throws IOException {
    clusterReply.complete(null);

    assertThat(connection.send(formatHead("PUT /shop" + query)).readResponse().status())
        .isEqualTo(200);
    assertThat(adminTimeouts).containsExactly(Duration.ZERO);
  }

  @Test
  void bodiesOfAnsweredRequestsDoNotAccumulate() throws IOException {
    String body = "{}" + " ".repeat(512 << 10);
    for (int i = 0; i < 10; i++) {
      assertThat(
              connection
                  .send(formatJsonRequest("PUT /shop?timeout=1ms", body))
                  .readResponse()
                  .status())
          .isEqualTo(503);
    }
    assertThat(adminTimeouts).hasSize(8);
    clusterReply.complete(null);

    assertThat(connection.send(formatHead("PUT /shop?timeout=1m")).readResponse().status())
        .isEqualTo(200);
  }

  @Test
  void waitingChangeReservesItsParsedSize() throws IOException {
    String body =
        "{\"settings\":{\"analysis.filter.words\":{\"type\":\"stop\",\"stopwords\":"
            + Collections.nCopies(10_000, "\"a\"")
            + "}}}";

    connection.send(formatJsonRequest("PUT /shop", body));
    await().pollDelay(Duration.ZERO).until(() -> clusterReply.getNumberOfDependents() > 0);
    long usedBytes = budget.getUsedBytes();
    clusterReply.complete(null);

    assertThat(connection.readResponse().status()).isEqualTo(200);
    assertThat(usedBytes).as("a string has over 40 bytes").isGreaterThan(400_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"handler", "callback", "rendering"})
  void exceptionIsAnInternalError(String step) throws IOException {
    for (Role role : List.of(Role.SEARCH, Role.WRITE, Role.ADMIN)) {
      // The handler of the large body runs outside the event loop.
      for (String body : List.of("{}", "{}" + " ".repeat(100_000))) {
        Response response =
            connection
                .send(formatJsonRequest("POST /_throw/" + role + "/" + step, body))
                .readResponse();

        assertThat(response.status()).isEqualTo(500);
        assertThat(response.body()).contains("internal_server_error");
      }
    }
  }

  private static CompletableFuture<RestResponse> throwInStep(RestRequest request) {
    request.getMemoryAccount().reserve(100_000);
    RuntimeException exception = new IllegalStateException("injected exception");
    return switch (request.getPathVariable("step")) {
      case "callback" -> CompletableFuture.failedFuture(exception);
      case "rendering" ->
          RestResponse.ofJson(
                  200,
                  _ -> {
                    throw exception;
                  })
              .toFuture();
      default -> throw exception;
    };
  }
}
