package com.kavra.search.server.http.connection;

import static com.kavra.search.server.http.RawConnection.formatHead;
import static com.kavra.search.server.http.RawConnection.formatJsonRequest;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Range;
import com.google.common.primitives.Bytes;
import com.kavra.search.model.ErrorType;
import com.kavra.search.scheduler.memory.MemoryAccount;
import com.kavra.search.scheduler.memory.MemoryBudget;
import com.kavra.search.server.http.AccessPolicy;
import com.kavra.search.server.http.HttpLimits;
import com.kavra.search.server.http.HttpServerConfig;
import com.kavra.search.server.http.InlineScheduler;
import com.kavra.search.server.http.RawConnection;
import com.kavra.search.server.http.RawConnection.Response;
import com.kavra.search.server.http.RawJson;
import com.kavra.search.server.http.ResponseCounts;
import com.kavra.search.server.http.RestRequest;
import com.kavra.search.server.http.RestResponse;
import com.kavra.search.server.http.Role;
import com.kavra.search.server.http.Route;
import com.kavra.search.server.http.Router;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HttpServerTest {
  private static final int MAX_BODY_BYTES = 800_000;
  private static final String JSON_TYPE = "Content-Type: application/json";

  /** The responses of the started {@code /read} and {@code /write} requests. */
  private final BlockingQueue<CompletableFuture<RestResponse>> started =
      new LinkedBlockingQueue<>();

  private volatile boolean wasLastStartDisconnected;
  private final ResponseCounts responseCounts = new ResponseCounts();
  private MemoryBudget budget = new MemoryBudget(MAX_BODY_BYTES * 21L / 10);
  private HttpServer server;
  private RawConnection connection;

  @BeforeEach
  void startServer() throws IOException {
    startServer(Duration.ofMinutes(1));
  }

  private void startServer(Duration transferTimeout) throws IOException {
    startServer(transferTimeout, /* connectionAge= */ Duration.ofHours(1));
  }

  private void startServer(Duration transferTimeout, Duration connectionAge) throws IOException {
    Router router = new Router();
    router.register(
        Route.of(Role.WRITE, "POST", "/echo").withBody(),
        request ->
            RestResponse.ofJson(200, json -> RawJson.writeValue(json, request.getBody()))
                .toFuture());
    router.register(
        Route.of(Role.SEARCH, "GET HEAD", "/name/{name}"),
        request -> createText(request.getPathVariable("name")).toFuture());
    router.register(Route.of(Role.SEARCH, "GET", "/zeros/{count}"), HttpServerTest::createZeros);
    router.register(Route.of(Role.WRITE, "POST", "/zeros/{count}"), HttpServerTest::createZeros);
    router.register(
        Route.of(Role.SEARCH, "GET", "/monitor/{count}").asMonitoring(),
        HttpServerTest::createZeros);
    router.register(
        Route.of(Role.SEARCH, "GET POST", "/search/{count}").withBody().asSearch(),
        HttpServerTest::createZeros);
    router.register(Route.of(Role.SEARCH, "GET", "/read"), this::startDeferred);
    router.register(Route.of(Role.WRITE, "POST", "/write").withBody(), this::startDeferred);
    HttpLimits limits = new HttpLimits(MAX_BODY_BYTES, 100, transferTimeout, connectionAge);
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    server =
        HttpServer.start(
            new HttpServerConfig(address, AccessPolicy.LOCAL, null, limits),
            router,
            new InlineScheduler(budget),
            responseCounts);
    connection = new RawConnection(server);
  }

  @AfterEach
  void stopServer() throws IOException {
    connection.close();
    await().pollDelay(Duration.ZERO).until(() -> budget.getUsedBytes() == 0);
    server.close();
  }

  @Test
  void decodesEachPathSegmentSeparately() throws IOException {
    assertThat(connection.send(formatHead("GET /name/a%2Fb+%C3%A9ü")).readResponse().body())
        .isEqualTo("a/b+éü");
  }

  @Test
  void absoluteTargetReplacesTheHostHeader() throws IOException {
    assertThat(
            connection
                .send(formatHead("GET http://localhost:1/name/a?human"))
                .readResponse()
                .body())
        .isEqualTo("a");
    assertThat(connection.send(formatHead("GET http://other.test/name/a")).readResponse().status())
        .isEqualTo(403);
  }

  @Test
  void oldConnectionAnnouncesItsCloseAndAnIdleOneIsClosed() throws IOException {
    stopServer();
    startServer(Duration.ofMinutes(1), /* connectionAge= */ Duration.ofMillis(500));
    try (RawConnection idleConnection = new RawConnection(server)) {
      await()
          .pollInterval(Duration.ofMillis(10))
          .until(
              () ->
                  connection
                      .send(formatHead("GET /name/a"))
                      .readResponse()
                      .headers()
                      .get("connection"),
              "close"::equals);

      assertThat(connection.isClosedByServer()).isTrue();
      assertThat(idleConnection.isClosedByServer()).isTrue();
    }
  }

  @Test
  void headResponseHasLengthButNoBody() throws IOException {
    connection.send(formatHead("HEAD /name/abc") + formatHead("GET /name/next"));

    assertThat(connection.readHead().headers()).containsEntry("content-length", "3");
    assertThat(connection.readResponse().body()).isEqualTo("next");
  }

  @Test
  void pipelinedReadsRunConcurrentlyAndAnswerInOrder() throws Exception {
    connection.send(formatHead("GET /read") + formatHead("GET /nowhere") + formatHead("GET /read"));
    CompletableFuture<RestResponse> first = takeStarted();
    takeStarted().complete(createText("third"));
    first.complete(createText("first"));

    assertThat(connection.readResponse().body()).isEqualTo("first");
    assertThat(connection.readResponse().status()).isEqualTo(400);
    assertThat(connection.readResponse().body()).isEqualTo("third");
  }

  @Test
  void pipelinedRequestWaitsForAnEarlierWrite() throws Exception {
    connection.send(formatJsonRequest("POST /write", "{}") + formatHead("GET /read"));
    CompletableFuture<RestResponse> write = takeStarted();

    assertThat(started.poll(100, TimeUnit.MILLISECONDS)).isNull();
    write.complete(createText("written"));
    takeStarted().complete(createText("read"));
    assertThat(connection.readResponse().body()).isEqualTo("written");
    assertThat(connection.readResponse().body()).isEqualTo("read");
  }

  @Test
  void answersMoreRequestsThanThePipelineHolds() throws IOException {
    StringBuilder requests = new StringBuilder();
    for (int index = 0; index < 300; index++) {
      requests.append(formatHead("GET /name/" + index));
    }
    connection.send(requests.toString());

    for (int index = 0; index < 300; index++) {
      assertThat(connection.readResponse().body()).isEqualTo(Integer.toString(index));
    }
  }

  @Test
  void disconnectCancelsTheRequest() throws Exception {
    connection.send(formatHead("GET /read"));
    CompletableFuture<RestResponse> response = takeStarted();
    connection.close();

    await().until(response::isCancelled);
  }

  @Test
  void failedWriteOfAClosedConnectionEndsItsLaterWrites() throws Exception {
    connection.send(formatHead("GET /read") + formatJsonRequest("POST /write", "{}").repeat(3));
    CompletableFuture<RestResponse> read = takeStarted();
    connection.close();
    await().until(read::isCancelled);

    takeStarted().completeExceptionally(ErrorType.UNAVAILABLE.createException("no leader"));

    await().until(() -> budget.getUsedBytes() == 0 || !started.isEmpty());
    assertThat(started).isEmpty();
  }

  @Test
  void disconnectCancelsNoPipelinedWrite() throws Exception {
    connection.send(
        formatHead("GET /read")
            + formatJsonRequest("POST /write", "{}").repeat(2)
            + formatHead("GET /read"));
    CompletableFuture<RestResponse> read = takeStarted();
    connection.close();
    await().until(read::isCancelled);

    assertThat(takeStarted().complete(createText("first"))).isTrue();
    assertThat(takeStarted().complete(createText("second"))).isTrue();
    await().until(() -> budget.getUsedBytes() == 0);
    assertThat(started).isEmpty();
    assertThat(wasLastStartDisconnected).isTrue();
  }

  @Test
  void gzipBodyWithATruncatedSecondMemberIsRefused() throws IOException {
    byte[] first = compress("[1");
    byte[] second = compress(",2]");

    assertThat(sendCompressed(Bytes.concat(first, second)).body()).isEqualTo("[1,2]");
    for (int length = 1; length < second.length; length++) {
      assertThat(sendCompressed(Bytes.concat(first, Arrays.copyOf(second, length))).status())
          .isEqualTo(400);
    }
  }

  @Test
  void drainAnswersTheRequestsThatOutlastItsTimeout() throws Exception {
    connection.send(formatJsonRequest("POST /write", "{}").repeat(2));
    takeStarted();

    server.drain(Duration.ZERO);

    assertThat(connection.readResponse().body()).contains("write_outcome_unknown");
    assertThat(connection.readResponse().status()).isEqualTo(503);
    assertThat(connection.isClosedByServer()).isTrue();
    assertThat(started).isEmpty();
  }

  @Test
  void readsChunkedAndCompressedBodies() throws IOException {
    connection.send(formatHead("POST /echo", JSON_TYPE, "Transfer-Encoding: chunked"));
    assertThat(connection.send("2\r\n[1\r\n3\r\n,2]\r\n0\r\n\r\n").readResponse().body())
        .isEqualTo("[1,2]");

    String body = createJsonString(150_000);
    assertThat(sendCompressed(compress(body)).body()).isEqualTo(body);
    assertThat(sendCompressed(compress("\uFEFF{}")).body()).isEqualTo("{}");
  }

  @Test
  void asksForTheBodyOnlyIfTheHeadIsAcceptable() throws IOException {
    connection.send(
        formatHead("POST /echo", JSON_TYPE, "Content-Length: 2", "Expect: 100-continue"));
    assertThat(connection.readHead().status()).isEqualTo(100);
    assertThat(connection.send("{}").readResponse().body()).isEqualTo("{}");

    connection.send(
        formatHead("POST /echo", JSON_TYPE, "Content-Length: 999999", "Expect: 100-continue"));
    assertThat(connection.readResponse().status()).isEqualTo(413);
    assertThat(connection.isClosedByServer()).isTrue();
  }

  @Test
  void oversizedBodyGets413InEveryEncodingAndKeepsTheConnection() throws IOException {
    String body = createJsonString(MAX_BODY_BYTES + 1);
    assertThat(connection.send(formatJsonRequest("POST /echo", body)).readResponse().status())
        .isEqualTo(413);

    connection.send(formatHead("POST /echo", JSON_TYPE, "Transfer-Encoding: chunked"));
    connection.send(Integer.toHexString(body.length()) + "\r\n" + body + "\r\n0\r\n\r\n");
    assertThat(connection.readResponse().status()).isEqualTo(413);

    assertThat(sendCompressed(compress(body)).status()).isEqualTo(413);
    assertThat(sendCompressed(new byte[] {1, 2, 3}).body()).contains("not valid gzip");
  }

  @Test
  void largeBodiesPastTheBudgetGet429WhileSmallRequestsPass() throws Exception {
    String request = formatJsonRequest("POST /write", createJsonString(MAX_BODY_BYTES));
    try (RawConnection holder = new RawConnection(server)) {
      holder.send(request);
      CompletableFuture<RestResponse> held = takeStarted();

      Response refused = connection.send(request).readResponse();
      assertThat(refused.status()).isEqualTo(429);
      assertThat(refused.headers()).containsKey("retry-after");
      assertThat(connection.send(formatHead("GET /name/a")).readResponse().status()).isEqualTo(200);
      held.complete(createText("done"));
      assertThat(holder.readResponse().status()).isEqualTo(200);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          GET /nowhere        | 400 | no handler found for uri [/nowhere]
          DELETE /echo        | 405 | allowed: [POST]
          GET /name/a?colour=1 | 400 | unrecognized parameter: [colour]
          GET /name/%zz       | 400 | malformed uri
          GET /name/caf%E9    | 400 | not encoded in UTF-8
          GET /name/a         | 400 | does not support having a body
          """)
  void errorNamesTheCause(String request, int status, String message) throws IOException {
    Response response = connection.send(formatJsonRequest(request, "{}")).readResponse();

    assertThat(response.status()).isEqualTo(status);
    assertThat(response.body()).contains(message);
  }

  @Test
  void malformedHeadGets400AndClosesTheConnection() throws IOException {
    connection.send(formatHead("GET /name/a") + formatHead("POST /echo", "Content-Length: x"));

    assertThat(connection.readResponse().status()).isEqualTo(200);
    assertThat(connection.readResponse().status()).isEqualTo(400);
    assertThat(connection.isClosedByServer()).isTrue();
  }

  @Test
  void incompleteHeadTimesOut() throws IOException {
    stopServer();
    startServer(Duration.ofMillis(500));
    connection.send("GET /name/a HTTP/1.1\r\n" + "a:b\r\n".repeat(3000));

    assertThat(connection.readResponse().status()).isEqualTo(408);
    assertThat(connection.isClosedByServer()).isTrue();
  }

  @Test
  void incompleteBodyTimesOut() throws IOException {
    stopServer();
    startServer(Duration.ofMillis(100));
    connection.send(formatHead("POST /echo", JSON_TYPE, "Content-Length: 10") + "{");

    assertThat(connection.readResponse().status()).isEqualTo(408);
    assertThat(connection.isClosedByServer()).isTrue();
  }

  @Test
  void filtersAndIndentsWithoutRoundingNumbers() throws IOException {
    String body = "{\"a\":[{\"b\":19.90,\"c\":2},{\"c\":3}],\"d\":{\"b\":1,\"e\":{}}}";
    assertThat(echo("?filter_path=**.b,-d", body)).isEqualTo("{\"a\":[{\"b\":19.90}]}");
    assertThat(echo("?filter_path=-a,-*.b", body)).isEqualTo("{\"d\":{\"e\":{}}}");
    assertThat(echo("?pretty", "{\"a\":19.90}")).isEqualTo("{\n  \"a\" : 19.90\n}\n");
  }

  @Test
  void drainFinishesRunningRequestsAndClosesIdleConnections() throws Exception {
    connection.send(formatHead("GET /read"));
    CompletableFuture<RestResponse> running = takeStarted();
    try (RawConnection idle = new RawConnection(server)) {
      idle.send(formatHead("GET /name/a")).readResponse();
      Thread drain = Thread.ofVirtual().start(() -> server.drain(Duration.ofMinutes(1)));

      assertThat(idle.isClosedByServer()).isTrue();
      assertThat(drain.isAlive()).isTrue();
      running.complete(createText("done"));
      assertThat(connection.readResponse().headers()).containsEntry("connection", "close");
      assertThat(drain.join(Duration.ofSeconds(20))).isTrue();
    }
  }

  @Test
  void reformatsANumberThatNoTypeCanHold() throws IOException {
    assertThat(echo("?filter_path=a", "{\"a\":[1e99999999999,-0.0],\"b\":1}"))
        .isEqualTo("{\"a\":[1e99999999999,-0.0]}");
  }

  @Test
  void oversizedResponseIsRefusedUnlessItReportsAWrite() throws IOException {
    Response read = connection.send(formatHead("GET /zeros/500000")).readResponse();
    Response write = connection.send(formatHead("POST /zeros/500000")).readResponse();

    assertThat(read.status()).isEqualTo(413);
    assertThat(read.body()).contains(Long.toString(budget.getMaxRequestBytes()));
    assertThat(write.body()).hasSize(1_000_001);
  }

  @Test
  void searchesThatTheBudgetRefusesAreCounted() throws IOException {
    try (MemoryAccount account = budget.openAccount()) {
      account.reserveUnconditionally(budget.getLimitBytes());

      for (String request :
          new String[] {
            formatHead("GET /zeros/1"),
            formatHead("GET /search/1"),
            formatJsonRequest("POST /search/1", "{}")
          }) {
        assertThat(connection.send(request).readResponse().status()).isEqualTo(429);
      }
      assertThat(responseCounts.getShedSearchCount()).isEqualTo(2);
    }
  }

  @Test
  void monitoringAnswersWhenTheBudgetIsExhausted() throws IOException {
    try (MemoryAccount account = budget.openAccount()) {
      account.reserveUnconditionally(budget.getLimitBytes());

      assertThat(connection.send(formatHead("GET /zeros/1")).readResponse().status())
          .isEqualTo(429);
      assertThat(connection.send(formatHead("GET /monitor/9000")).readResponse().status())
          .isEqualTo(200);
    }
  }

  @Test
  void incompleteHeadIsChargedToTheBudget() throws IOException {
    connection.send("GET /name/a HTTP/1.1\r\n" + "a:b\r\n".repeat(3000));
    await().until(budget::isContended);
    try (MemoryAccount account = budget.openAccount();
        RawConnection other = new RawConnection(server)) {
      account.reserveUnconditionally(MAX_BODY_BYTES / 2);
      other.send(formatJsonRequest("POST /echo", createJsonString(MAX_BODY_BYTES)));
      assertThat(other.readResponse().status()).isEqualTo(429);
    }

    Response response = connection.readResponse();

    assertThat(response.status()).isEqualTo(429);
    assertThat(connection.isClosedByServer()).isTrue();
  }

  @Test
  void slowUploadKeepsItsMemoryUntilAnotherRequestIsRefused() throws IOException {
    String request = formatJsonRequest("POST /echo", createJsonString(MAX_BODY_BYTES));
    String smallRequest = formatJsonRequest("POST /echo", "[1]");
    try (RawConnection small = new RawConnection(server);
        RawConnection other = new RawConnection(server)) {
      small.send(smallRequest.substring(0, smallRequest.length() - 1));
      connection.send(request.substring(0, request.length() - 1));
      await()
          .during(Duration.ofMillis(2500))
          .atMost(Duration.ofSeconds(30))
          .until(() -> budget.getUsedBytes() > MAX_BODY_BYTES);

      assertThat(other.send(request).readResponse().status()).isEqualTo(429);

      assertThat(connection.readResponse().status()).isEqualTo(429);
      assertThat(connection.send("\"" + smallRequest).readResponse().body()).isEqualTo("[1]");
      assertThat(small.send("]").readResponse().body()).isEqualTo("[1]");
    }
  }

  @Test
  void responseOfAWriteOutlastsContention() throws IOException {
    stopServer();
    budget = new MemoryBudget(80 << 20);
    startServer();

    connection.send(formatHead("POST /zeros/12000000"));
    await()
        .during(Duration.ofMillis(2500))
        .atMost(Duration.ofSeconds(30))
        .until(budget::isContended);

    assertThat(connection.readResponse().body()).hasSize(24_000_001);
  }

  @ParameterizedTest
  @CsvSource({"GET /name/, 200", "GET /unknown/, 400"})
  void waitingHeadsAreChargedAndStopTheReadingOfMore(String prefix, int status) throws Exception {
    int requestCount = 100;
    String requests =
        formatJsonRequest("POST /write", "{}")
            + formatHead(prefix + "x".repeat(15_000)).repeat(requestCount);
    try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Future<?> sending = executor.submit(() -> connection.send(requests));
      CompletableFuture<RestResponse> write = takeStarted();
      try {
        await()
            .during(Duration.ofMillis(200))
            .until(
                budget::getUsedBytes,
                Range.closed(budget.getLimitBytes() / 2, budget.getLimitBytes() / 4 * 3));
      } finally {
        write.complete(createText("written"));
        assertThat(connection.readResponse().status()).isEqualTo(200);
        for (int i = 0; i < requestCount; i++) {
          assertThat(connection.readResponse().status()).isEqualTo(status);
        }
      }
      sending.get();
    }
  }

  @Test
  void disconnectCancelsNoWriteBeyondThePipelineLimit() throws Exception {
    connection.send(formatJsonRequest("POST /write", "{}").repeat(200));
    CompletableFuture<RestResponse> first = takeStarted();
    connection.close();
    await().until(first::isCancelled);

    for (int i = 1; i < 200; i++) {
      assertThat(takeStarted().complete(createText("written"))).isTrue();
    }
  }

  @Test
  void clientThatDoesNotReadLosesContendedMemory() throws IOException {
    stopServer();
    budget = new MemoryBudget(64 << 20);
    startServer();

    connection.send(formatHead("GET /zeros/12000000"));

    await().pollInterval(Duration.ofMillis(5)).until(budget::isContended);
    await().atMost(Duration.ofSeconds(30)).until(() -> budget.getUsedBytes() == 0);
  }

  private static CompletableFuture<RestResponse> createZeros(RestRequest request) {
    int[] zeros = new int[Integer.parseInt(request.getPathVariable("count"))];
    return RestResponse.ofJson(200, json -> json.writeArray(zeros, 0, zeros.length)).toFuture();
  }

  private String echo(String query, String body) throws IOException {
    return connection.send(formatJsonRequest("POST /echo" + query, body)).readResponse().body();
  }

  private CompletableFuture<RestResponse> startDeferred(RestRequest request) {
    wasLastStartDisconnected = request.isDisconnected();
    CompletableFuture<RestResponse> response =
        request.cancelOnDisconnect(new CompletableFuture<>());
    started.add(response);
    return response;
  }

  private CompletableFuture<RestResponse> takeStarted() throws InterruptedException {
    CompletableFuture<RestResponse> response = started.poll(20, TimeUnit.SECONDS);
    assertThat(response).as("a started request").isNotNull();
    return response;
  }

  private Response sendCompressed(byte[] body) throws IOException {
    String head =
        formatHead(
            "POST /echo", JSON_TYPE, "Content-Encoding: gzip", "Content-Length: " + body.length);
    return connection.send(head).send(body).readResponse();
  }

  private static byte[] compress(String text) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (GZIPOutputStream gzip = new GZIPOutputStream(bytes)) {
      gzip.write(text.getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }

  private static String createJsonString(int byteCount) {
    return '"' + "x".repeat(byteCount - 2) + '"';
  }

  private static RestResponse createText(String text) {
    return RestResponse.ofBytes(200, "text/plain", text.getBytes(UTF_8));
  }
}
