package com.kavra.search.server.http.connection;

import static com.kavra.search.server.http.RawConnection.formatHead;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import com.google.common.base.Stopwatch;
import com.kavra.search.scheduler.memory.MemoryBudget;
import com.kavra.search.server.http.AccessPolicy;
import com.kavra.search.server.http.ApiKeys;
import com.kavra.search.server.http.Caller;
import com.kavra.search.server.http.HttpLimits;
import com.kavra.search.server.http.HttpServerConfig;
import com.kavra.search.server.http.InlineScheduler;
import com.kavra.search.server.http.RawConnection;
import com.kavra.search.server.http.RawConnection.Response;
import com.kavra.search.server.http.ResponseCounts;
import com.kavra.search.server.http.RestHandler;
import com.kavra.search.server.http.RestResponse;
import com.kavra.search.server.http.Role;
import com.kavra.search.server.http.Route;
import com.kavra.search.server.http.Router;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.LoggerFactory;

class HttpSecurityTest {
  private static final InetSocketAddress ADDRESS =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  private static final AccessPolicy WITH_KEYS =
      new AccessPolicy(
          new ApiKeys(
              Map.of(
                  ApiKeys.computeDigest("search-key"), new Caller("search", Role.SEARCH),
                  ApiKeys.computeDigest("write-key"), new Caller("write", Role.WRITE),
                  ApiKeys.computeDigest("admin-key"), new Caller("admin", Role.ADMIN))),
          Set.of());

  private final AtomicInteger handledCount = new AtomicInteger();
  private HttpServer server;

  @AfterEach
  void stopServer() {
    if (server != null) {
      server.close();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "search-key, 200, 403, 403",
    "write-key, 200, 200, 403",
    "admin-key, 200, 200, 200",
    "unknown-key, 401, 401, 401"
  })
  void roleLimitsWhatAKeyMayDo(String key, int searchStatus, int writeStatus, int adminStatus)
      throws IOException {
    startServer(HttpServerConfig.of(ADDRESS, WITH_KEYS));
    String header = "Authorization: ApiKey " + key;

    assertStatus(formatHead("GET /search", header), searchStatus);
    assertStatus(formatHead("POST /write", header), writeStatus);
    assertThat(assertStatus(formatHead("POST /admin", header), adminStatus).body())
        .doesNotContain(key);
  }

  @ParameterizedTest
  @CsvSource({
    "write-key, /admin, write, 403",
    "admin-key, /admin?unknown, admin, 400",
    "old-key, /admin, anonymous, 401"
  })
  void refusedAdminRequestIsAudited(String key, String uri, String callerName, int status)
      throws IOException {
    startServer(HttpServerConfig.of(ADDRESS, WITH_KEYS));
    assertThat(
            recordAuditLines(formatHead("POST " + uri, "Authorization: ApiKey " + key), status, 1))
        .singleElement()
        .asString()
        .contains("POST \"/admin\" caller=\"" + callerName, "status=" + status);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"a\\\"hidden\"", "hidden", "'hidden'", "[\"a\", \"hidden\"]"})
  void credentialInAnAdminBodyIsNotAudited(String value) throws IOException {
    startServer(HttpServerConfig.of(ADDRESS, AccessPolicy.LOCAL));
    String body = "{\"secret_key\": %s, \"bucket\": \"shown\"}".formatted(value);

    assertThat(recordAuditLines(RawConnection.formatJsonRequest("POST /admin", body), 200, 1))
        .anyMatch(line -> line.contains("shown"))
        .noneMatch(line -> line.contains("hidden"));
  }

  @Test
  void floodOfRefusalsLogsFewAndShortLines() throws IOException {
    startServer(HttpServerConfig.of(ADDRESS, WITH_KEYS));
    String request =
        formatHead("POST /admin/" + "x".repeat(10_000), "Authorization: ApiKey search-key");
    Stopwatch stopwatch = Stopwatch.createStarted();

    List<String> lines = recordAuditLines(request, 403, 200);

    assertThat(lines)
        .isNotEmpty()
        .allMatch(line -> line.length() < 400)
        .hasSizeLessThanOrEqualTo(10 * Math.toIntExact(stopwatch.elapsed().toSeconds() + 3));
  }

  @ParameterizedTest
  @CsvSource({
    "GET /search, search-key, 200",
    "GET /search, unknown-key, 401",
    "POST /admin, search-key, 403"
  })
  void traceHeadersAreEchoed(String request, String key, int status) throws IOException {
    startServer(HttpServerConfig.of(ADDRESS, WITH_KEYS));
    String traceParent = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01";

    assertThat(
            assertStatus(
                    formatHead(
                        request,
                        "Authorization: ApiKey " + key,
                        "x-opaque-id: a\tb" + "c".repeat(300),
                        "traceparent: " + traceParent),
                    status)
                .headers())
        .containsEntry("x-opaque-id", "a?b" + "c".repeat(253))
        .containsEntry("traceparent", traceParent);
  }

  @Test
  void publicRouteNeedsNoKeyWithParameters() throws IOException {
    startServer(HttpServerConfig.of(ADDRESS, WITH_KEYS));

    assertStatus(formatHead("GET /public?pretty"), 200);
    assertStatus(formatHead("GET /search?/public"), 401);
  }

  @Test
  void keyIsAcceptedAsBearerTokenAndAsBasicPassword() throws IOException {
    startServer(HttpServerConfig.of(ADDRESS, WITH_KEYS));
    String basic = Base64.getEncoder().encodeToString("anyone:search-key".getBytes(UTF_8));

    assertStatus(formatHead("GET /search", "Authorization: Bearer search-key"), 200);
    assertStatus(formatHead("GET /search", "Authorization: Basic " + basic), 200);
    assertStatus(formatHead("GET /search", "Authorization: Basic ???"), 401);
    assertStatus(formatHead("GET /search", "Authorization: search-key"), 401);
  }

  @Test
  void everyRequestOfAConnectionNeedsItsOwnKey() throws IOException {
    startServer(HttpServerConfig.of(ADDRESS, WITH_KEYS));
    try (RawConnection connection = new RawConnection(server)) {
      connection.send(formatHead("POST /admin", "Authorization: ApiKey admin-key")).readResponse();

      assertThat(connection.send(formatHead("GET /unknown")).readResponse().status())
          .isEqualTo(401);
    }
  }

  @Test
  void connectionWithoutAValidKeyGetsABoundedNumberOfResponses() throws IOException {
    startServer(HttpServerConfig.of(ADDRESS, WITH_KEYS));

    try (RawConnection connection = new RawConnection(server)) {
      for (int i = 1; i < 100; i++) {
        assertThat(connection.send(formatHead("GET /search")).readResponse().headers())
            .doesNotContainKey("connection");
      }
      assertThat(connection.send(formatHead("GET /search")).readResponse().headers())
          .containsEntry("connection", "close");
    }
  }

  @ParameterizedTest
  @CsvSource({"other-key, write, 401", "held-key, search, 403", "held-key, admin, 200"})
  void keyIsCheckedAgainWhenItsRequestStarts(
      String newKey, String newRole, int status, @TempDir Path directory) throws IOException {
    ApiKeys keys =
        new ApiKeys(Map.of(ApiKeys.computeDigest("held-key"), new Caller("a", Role.WRITE)));
    startServer(HttpServerConfig.of(ADDRESS, new AccessPolicy(keys, Set.of())));

    try (RawConnection connection = new RawConnection(server)) {
      connection.send(
          formatHead(
              "POST /write",
              "Authorization: ApiKey held-key",
              "Content-Type: application/json",
              "Content-Length: 2",
              "Expect: 100-continue"));
      assertThat(connection.readHead().status()).isEqualTo(100);
      keys.reloadKeys(
          Files.writeString(
              directory.resolve("api-keys.json"),
              "[{\"name\":\"a\",\"role\":\"%s\",\"sha256\":\"%s\"}]"
                  .formatted(newRole, ApiKeys.computeDigest(newKey))));

      assertThat(connection.send("{}").readResponse().status()).isEqualTo(status);
      assertThat(handledCount).hasValue(status == 200 ? 1 : 0);
    }
  }

  @Test
  void connectionWithoutAValidKeyIsClosedAfterTheTimeout() throws IOException {
    HttpLimits limits = new HttpLimits(1000, 10, Duration.ofMillis(100), Duration.ofHours(1));
    startServer(new HttpServerConfig(ADDRESS, WITH_KEYS, null, limits));
    try (RawConnection connection = new RawConnection(server)) {
      assertThat(connection.isClosedByServer()).isTrue();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "POST /write, Origin: http://localhost, 200",
    "POST /write, Origin: http://shop.example, 403",
    "POST /write, Origin: http://localhost:8080, 403",
    "POST /write, Origin: null, 403",
    "OPTIONS /write, Origin: http://shop.example, 403",
    "GET /search, Sec-Fetch-Site: same-origin, 200",
    "GET /search, Sec-Fetch-Site: same-site, 403",
    "GET /search, Sec-Fetch-Site: cross-site, 403",
    "GET /search, Host: 127.0.0.1:9200, 200",
    "GET /search, Host: [::1]:9200, 200",
    "GET /search, Host: Search.Example:9200, 200",
    "GET /search, Host: rebound.example:9200, 403",
    "GET /search, Host: 127.0.0.1.example, 403",
    "GET /search, Host: localhost.example, 403"
  })
  void otherOriginsAndReboundNamesAreRefused(String request, String header, int status)
      throws IOException {
    startServer(HttpServerConfig.of(ADDRESS, new AccessPolicy(null, Set.of("search.example"))));

    assertThat(assertStatus(formatHead(request, header), status).headers())
        .containsEntry("x-content-type-options", "nosniff")
        .doesNotContainKey("access-control-allow-origin");
  }

  @Test
  void linkFromAnotherSiteMayOpenAPageButNotPostAForm() throws IOException {
    startServer(HttpServerConfig.of(ADDRESS, AccessPolicy.LOCAL));
    String[] navigation = {"Sec-Fetch-Site: cross-site", "Sec-Fetch-Dest: document"};

    assertStatus(formatHead("GET /search", navigation), 200);
    assertStatus(formatHead("POST /write", navigation), 403);
  }

  @ParameterizedTest
  @ValueSource(strings = {"text/plain", "application/x-www-form-urlencoded", "multipart/form-data"})
  void contentTypesOfHtmlFormsAreRefused(String type) throws IOException {
    startServer(HttpServerConfig.of(ADDRESS, AccessPolicy.LOCAL));

    assertStatus(
        formatHead("POST /write", "Content-Type: " + type, "Content-Length: 2") + "{}", 406);
  }

  @Test
  void httpsServerAnswersOnlyOverTls(@TempDir Path directory) throws Exception {
    X509Bundle identity =
        new CertificateBuilder()
            .subject("CN=node")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    Path certificate = Files.writeString(directory.resolve("crt"), identity.getCertificatePEM());
    Path key = Files.writeString(directory.resolve("key"), identity.getPrivateKeyPEM());
    startServer(HttpServerConfig.of(ADDRESS, AccessPolicy.LOCAL).withHttps(certificate, key));
    SSLContext client = SSLContext.getInstance("TLS");
    client.init(null, new TrustManager[] {identity.toTrustManager()}, null);

    try (RawConnection secure =
            new RawConnection(
                client
                    .getSocketFactory()
                    .createSocket(ADDRESS.getAddress(), server.getAddress().getPort()));
        RawConnection plain = new RawConnection(server)) {
      assertThat(secure.send(formatHead("GET /search")).readResponse().status()).isEqualTo(200);
      assertThatIOException()
          .isThrownBy(() -> plain.send(formatHead("GET /search")).readResponse());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"[secret]", "[]", "[{\"role\":\"admin\",\"sha256\":\"secret\"}]"})
  void invalidKeyFileIsRefusedWithoutQuotingIt(String content, @TempDir Path directory)
      throws IOException {
    Path file = Files.writeString(directory.resolve("api-keys.json"), content);

    assertThatIOException()
        .isThrownBy(() -> ApiKeys.load(file))
        .withMessageContaining("api-keys.json")
        .withMessageNotContaining("secret")
        .withNoCause();
  }

  private List<String> recordAuditLines(String request, int expectedStatus, int requestCount)
      throws IOException {
    Logger logger = (Logger) LoggerFactory.getLogger(AuditLog.class);
    ListAppender<ILoggingEvent> appender = new ListAppender<>();
    appender.start();
    logger.addAppender(appender);

    for (int i = 0; i < requestCount; i++) {
      assertStatus(request, expectedStatus);
    }
    logger.detachAppender(appender);
    return appender.list.stream().map(ILoggingEvent::getFormattedMessage).toList();
  }

  /** Also checks that the handler ran only if the request was accepted. */
  private Response assertStatus(String request, int expectedStatus) throws IOException {
    try (RawConnection connection = new RawConnection(server)) {
      Response response = connection.send(request).readResponse();
      assertThat(response.status()).as(request).isEqualTo(expectedStatus);
      assertThat(handledCount.getAndSet(0)).isEqualTo(expectedStatus == 200 ? 1 : 0);
      return response;
    }
  }

  private void startServer(HttpServerConfig config) throws IOException {
    RestHandler handler = _ -> RestResponse.ofValue(handledCount.incrementAndGet()).toFuture();
    Router router = new Router();
    router.register(Route.of(Role.PUBLIC, "GET", "/public"), handler);
    router.register(Route.of(Role.SEARCH, "GET", "/search"), handler);
    router.register(Route.of(Role.WRITE, "POST", "/write").withBody(), handler);
    router.register(Route.of(Role.ADMIN, "POST", "/admin", "/admin/{name}").withBody(), handler);
    server =
        HttpServer.start(
            config,
            router,
            new InlineScheduler(MemoryBudget.createUnlimited()),
            new ResponseCounts());
  }
}
