package com.kavra.search.server.http;

import static com.kavra.search.server.http.RawConnection.formatHead;
import static com.kavra.search.server.http.RawConnection.formatJsonRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import com.kavra.search.cluster.ClusterAdmin;
import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.scheduler.MemoryBudget;
import com.kavra.search.server.http.RawConnection.Response;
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
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A request is answered, and its memory released, if its handler stalls or throws. */
class ExchangeTest {
  private final MemoryBudget budget = new MemoryBudget(64 << 20);

  /** The result of every call to the cluster. */
  private final CompletableFuture<Object> clusterReply = new CompletableFuture<>();

  private HttpServer server;
  private RawConnection connection;

  @BeforeEach
  void startServer() throws IOException {
    ClusterAdmin admin = Reflection.newProxy(ClusterAdmin.class, (_, _, _) -> clusterReply);
    ClusterMapSource mapSource =
        Reflection.newProxy(ClusterMapSource.class, (_, _, _) -> clusterReply);
    Router router = new Router();
    new IndexEndpoints(mapSource, admin).register(router);
    new AliasEndpoints(mapSource, admin).register(router);
    new RepositoryEndpoints(mapSource, null).register(router);
    new SnapshotEndpoints(mapSource, null).register(router);
    for (Role role : List.of(Role.SEARCH, Role.WRITE, Role.ADMIN)) {
      router.register(
          Route.of(role, "POST", "/_throw/" + role + "/{step}").withBody(),
          ExchangeTest::throwInStep);
    }
    HttpLimits limits = new HttpLimits(1 << 20, 100, Duration.ofMinutes(1));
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

  @Test
  @ExpectedToFail(
      value = "administrative requests ignore their timeout",
      withExceptions = AssertionError.class)
  void stalledChangeIsAnsweredAtItsTimeout() throws IOException {
    connection.send(formatHead("PUT /shop?timeout=1ms"));
    await().pollDelay(Duration.ZERO).until(() -> clusterReply.getNumberOfDependents() > 0);
    clusterReply.completeOnTimeout(null, 1, TimeUnit.SECONDS);

    assertThat(connection.readResponse().body()).doesNotContain("\"acknowledged\":true");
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
