package com.kavra.search.acceptance.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import com.google.common.base.Splitter;
import com.kavra.search.acceptance.HttpsClients;
import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.cli.security.SecurityDirectory;
import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import com.kavra.search.server.http.ApiKeys;
import com.kavra.search.server.http.Role;
import com.kavra.search.server.node.KavraNode;
import com.kavra.search.server.node.NodeConfig;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Pattern;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/** Keys that are limited to indices, and the reloading of keys and certificates. */
final class AccessControlIT {
  private static final String HOST = "127.0.0.1";
  private static final String LIMITED_KEY = "limited-key";
  private static final String GRANTS =
      "{'search':['live','filtered*'],'write':['shop-*','filtered-write']}";
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @TempDir static Path directory;
  private static SecurityDirectory secrets;
  private static KavraNode node;
  private static int basePort;
  private static String adminKey;
  private static RestClient admin;
  private static RestClient limited;

  @BeforeAll
  static void startNodeAndWriteDocuments() throws Exception {
    secrets = createSecrets("secrets");
    adminKey = Files.readString(secrets.getApiKeyFile(Role.ADMIN)).strip();
    writeKeyFile(LIMITED_KEY, "'indices':" + GRANTS);
    basePort = TestCluster.findBasePort(3);
    node = startNode(0, 0, secrets);
    admin = createClient(0, secrets, adminKey);
    limited = createClient(0, secrets, LIMITED_KEY);
    for (String index : List.of("shop-a", "catalogue", "payroll")) {
      sendRequest(admin, "PUT /%s/_doc/1 {'title':'%s oak'}".formatted(index, index))
          .requireSuccess();
    }
    for (String request :
        List.of(
            "PUT /catalogue/_alias/live",
            "PUT /payroll/_alias/staff",
            "PUT /payroll/_alias/filtered-write {'filter':{'ids':{'values':['2']}}}",
            "PUT /shop-a/_alias/filtered-shop {'filter':{'ids':{'values':['2']}}}")) {
      sendRequest(admin, request).requireSuccess();
    }
  }

  @AfterAll
  static void stopNode() {
    node.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "GET /payroll/_search",
        "GET /staff/_count",
        "GET /shop-a,payroll/_search",
        "GET /absent/_search",
        "GET /absent/_search?ignore_unavailable=true",
        "GET /payroll/_search?scroll=1m",
        "POST /payroll/_search/point_in_time?keep_alive=1m",
        "GET /payroll/_doc/1",
        "GET /staff/_source/1",
        "GET /payroll/_explain/1?q=title:oak",
        "GET /payroll/_mapping",
        "GET /payroll/_settings",
        "HEAD /payroll",
        "POST /payroll/_refresh",
        "GET /catalogue/_search",
        "PUT /payroll/_doc/2 {}",
        "PUT /live/_doc/2 {}",
        "PUT /absent/_doc/2 {}",
        "DELETE /staff/_doc/1",
        "POST /payroll/_update/1 {'doc':{}}",
        "GET /filtered-write/_search",
        "GET /filtered-write/_mapping",
        "GET /filtered-write/_doc/1",
        "DELETE /filtered-write/_doc/1",
        "GET /_cat/indices",
        "GET /_ltr/_model",
        "GET /_ltr/_model/a",
        "PUT /_ltr/_featureset/a {}",
        "DELETE /_ltr",
        "GET /_alias",
        "GET /_kavra/cluster",
        "GET /metrics",
        "GET /_snapshot",
        "GET /_snapshot/main/_all",
        "POST /_snapshot/main/one/_restore",
        "PUT /payroll/_alias/shop-b",
        "DELETE /shop-a",
        "POST /payroll/_delete_by_query {'query':{'match_all':{}}}"
      })
  void refusesRequestsOutsideTheScope(String request) {
    assertThat(sendRequest(limited, request).status()).isEqualTo(403);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "_all|catalogue shop-a",
        "*|catalogue shop-a",
        "s*|shop-a",
        "pay*|''",
        "live|catalogue",
        "*,-live|shop-a",
        "filtered*|''",
        "filtered-shop|''"
      })
  void patternsMatchOnlyAllowedNames(String expression, String expectedIndices) {
    assertThat(
            limited
                .get("/" + expression + "/_search")
                .requireSuccess()
                .findValuesAsString("_index"))
        .containsExactlyInAnyOrderElementsOf(
            Splitter.on(' ').omitEmptyStrings().split(expectedIndices));
  }

  @Test
  void keyHasItsOwnRateMetricsAndSlowLogLines() throws IOException {
    Logger logger =
        (Logger) LoggerFactory.getLogger("com.kavra.search.cluster.search.query.SlowLog");
    ListAppender<ILoggingEvent> slowLog = new ListAppender<>();
    slowLog.list = new CopyOnWriteArrayList<>();
    slowLog.start();
    logger.addAppender(slowLog);
    sendRequest(admin, "PUT /catalogue/_settings {'search.slowlog.threshold.query.warn':'0ms'}")
        .requireSuccess();
    RestClient crawler = createClient(0, secrets, "crawler-key");
    writeKeyFile("crawler-key", "'name':'crawler','role':'search','searches_per_second':0.0001");
    try {
      await().atMost(TIMEOUT).until(() -> crawler.get("/").isSuccess());

      JsonNode first =
          sendRequest(crawler, "POST /catalogue/_msearch {}\n{}\n{}\n{}\n").requireSuccess();
      RestResponse second = crawler.get("/catalogue/_search");

      assertThat(first.findValuesAsString("status")).containsExactly("200", "429");
      assertThat(second.status()).isEqualTo(429);
      assertThat(second.getErrorReason()).contains("[crawler]", "searches_per_second");
      crawler.get("/catalogue/_doc/1").requireSuccess();
      admin.get("/catalogue/_search").requireSuccess();
      assertThat(admin.get("/metrics").body())
          .contains(
              "kavra_search_caller_answered_total{index=\"catalogue\",key=\"crawler\"} 1.0",
              "kavra_search_caller_rejected_total{index=\"catalogue\",key=\"crawler\"} 1.0");
      await()
          .until(
              () ->
                  slowLog.list.stream()
                      .anyMatch(
                          line -> line.getFormattedMessage().contains("\"key\":\"crawler\"")));
    } finally {
      logger.detachAppender(slowLog);
      writeKeyFile(LIMITED_KEY, "'indices':" + GRANTS);
      await().atMost(TIMEOUT).until(() -> limited.get("/").isSuccess());
    }
  }

  @Test
  void descriptionsOmitOtherIndices() {
    for (String path : List.of("/_mapping", "/_settings")) {
      assertThat(limited.get(path).requireSuccess().propertyNames())
          .containsExactly("catalogue", "shop-a");
    }
    assertThat(limited.get("/pay*/_search?allow_no_indices=false").status()).isEqualTo(404);
  }

  @Test
  void itemsOfABatchFailAlone() {
    JsonNode bulk =
        sendRequest(
                limited,
                """
        POST /shop-a/_bulk {'delete':{'_index':'payroll','_id':'1'}}
        {'update':{'_id':'1'}}
        {'doc':{'price':1}}
        {'delete':{'_index':'live','_id':'1'}}
        """)
            .requireSuccess();
    JsonNode searches =
        sendRequest(limited, "POST /shop-a/_msearch {'index':'payroll'}\n{}\n{}\n{}\n")
            .requireSuccess();
    JsonNode gets =
        sendRequest(
                limited, "POST /shop-a/_mget {'docs':[{'_index':'staff','_id':'1'},{'_id':'1'}]}")
            .requireSuccess();

    assertThat(bulk.findValuesAsString("status")).containsExactly("403", "200", "403");
    assertThat(searches.findValuesAsString("status")).containsExactly("403", "200");
    assertThat(gets.at("/docs/0/error/reason").asString()).contains("API key", "[staff]");
    assertThat(gets.at("/docs/1/_source/price").asInt()).isEqualTo(1);
    admin.get("/payroll/_doc/1").requireSuccess();
  }

  @ParameterizedTest
  @CsvSource({"live, 200", "shop-a, 200", "payroll, 403", "filtered-write, 403", "_all, 403"})
  void scrollAndPointInTimeIdsOfAnotherKeyGrantNothing(String expression, int expectedStatus) {
    String scrollId =
        admin
            .get("/" + expression + "/_search?scroll=1m&size=1")
            .requireSuccess()
            .get("_scroll_id")
            .asString();
    String pointInTimeId =
        admin
            .post("/" + expression + "/_search/point_in_time?keep_alive=1m", "")
            .requireSuccess()
            .get("pit_id")
            .asString();

    assertThat(limited.get("/_search/scroll/" + scrollId).status()).isEqualTo(expectedStatus);
    assertThat(
            sendRequest(limited, "POST /_search {'pit':{'id':'%s'}}".formatted(pointInTimeId))
                .status())
        .isEqualTo(expectedStatus);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'role':'search','indices':{'search':['a']}",
        "'indices':['a']",
        "'indices':{}",
        "'indices':{'admin':['a']}",
        "'indices':{'search':'a'}",
        "'indices':{'search':['*','-a']}",
        "'indices':{'write':['a,b']}"
      })
  void refusesMalformedLimits(String fields) throws IOException {
    Path file =
        Files.writeString(directory.resolve("malformed.json"), formatKeyFile(LIMITED_KEY, fields));

    assertThatThrownBy(() -> ApiKeys.load(file)).hasMessageContainingAll("entry 2", "[indices]");
  }

  @Test
  void removalOfAnAliasEndsItsScrollButNotItsPointInTime() {
    sendRequest(admin, "PUT /payroll/_alias/shop-paged").requireSuccess();
    RestResponse scroll = limited.get("/shop-paged/_search?scroll=1m&size=1");
    RestResponse pointInTime = limited.post("/shop-paged/_search/point_in_time?keep_alive=1m", "");
    sendRequest(admin, "DELETE /payroll/_alias/shop-paged").requireSuccess();
    sendRequest(admin, "PUT /payroll/_doc/later {}").requireSuccess();
    String scrollId = scroll.requireSuccess().get("_scroll_id").asString();
    String search =
        "POST /_search {'pit':{'id':%s}}".formatted(pointInTime.requireSuccess().get("pit_id"));

    assertThat(limited.get("/_search/scroll/" + scrollId).status()).isEqualTo(403);
    assertThat(sendRequest(limited, search).requireSuccess().findValuesAsString("_id"))
        .containsExactly("1");
  }

  @Test
  void replacedKeyIsRefusedOnItsOpenConnectionAndABadFileChangesNothing() throws IOException {
    limited.get("/").requireSuccess();
    String reference =
        Files.readString(ApiTarget.getProjectDirectory().resolve("docs/reference/api.md"));
    writeKeyFile(
        "new-key",
        Pattern.compile("\"DIGEST\", (.*)}")
            .matcher(reference)
            .results()
            .findFirst()
            .orElseThrow()
            .group(1));
    await().atMost(TIMEOUT).until(() -> limited.get("/").status() == 401);

    writeKeyFile(LIMITED_KEY, "'role':'unknown'");
    waitForReloadFailure(admin, true);
    createClient(0, secrets, "new-key").get("/live/_doc/1").requireSuccess();

    writeKeyFile(LIMITED_KEY, "'indices':" + GRANTS);
    waitForReloadFailure(admin, false);
    limited.get("/").requireSuccess();
  }

  @Test
  void newAuthorityServesClientsAndPeersOnlyOnceItsFilesFit() throws Exception {
    SecurityDirectory oldSecrets = createSecrets("old");
    SecurityDirectory newSecrets = createSecrets("new");
    String key = Files.readString(oldSecrets.getApiKeyFile(Role.ADMIN)).strip();
    try (KavraNode _ = startNode(1, 1, oldSecrets)) {
      RestClient connected = createClient(1, oldSecrets, key);
      copyHostFiles(newSecrets, oldSecrets, "ca.crt", "node.crt");
      waitForReloadFailure(connected, true);
      createClient(1, oldSecrets, key).get("/").requireSuccess();

      copyHostFiles(newSecrets, oldSecrets, "node.key");
      waitForReloadFailure(connected, false);

      RestClient outdated = createClient(1, oldSecrets, key);
      assertThatThrownBy(() -> outdated.get("/")).hasCauseInstanceOf(SSLException.class);
      try (KavraNode _ = startNode(2, 1, newSecrets)) {
        createClient(1, newSecrets, key)
            .get("/_cluster/health?wait_for_nodes=2&timeout=60s")
            .requireSuccess();
      }
    }
  }

  private static void copyHostFiles(
      SecurityDirectory source, SecurityDirectory target, String... names) throws IOException {
    for (String name : names) {
      Files.write(
          target.getHostDirectory(HOST).resolve(name),
          Files.readAllBytes(source.getHostDirectory(HOST).resolve(name)));
    }
  }

  private static void waitForReloadFailure(RestClient client, boolean isExpected) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(client.get("/metrics").body())
                    .containsPattern("(?m)^kavra_security_reload_failed " + (isExpected ? 1 : 0)));
  }

  private static SecurityDirectory createSecrets(String name) throws Exception {
    SecurityDirectory created = new SecurityDirectory(directory.resolve(name));
    created.initialize(List.of(HOST));
    return created;
  }

  private static void writeKeyFile(String key, String fields) throws IOException {
    Files.writeString(
        secrets.getHostDirectory(HOST).resolve("api-keys.json"), formatKeyFile(key, fields));
  }

  private static String formatKeyFile(String key, String fields) {
    return "[{'role':'admin','sha256':'%s'},{'sha256':'%s',%s}]"
        .formatted(ApiKeys.computeDigest(adminKey), ApiKeys.computeDigest(key), fields)
        .replace('\'', '"');
  }

  private static KavraNode startNode(int nodeIndex, int seedIndex, SecurityDirectory nodeSecrets)
      throws IOException {
    Map<String, String> properties =
        Map.of(
            "node.name",
            "node-" + nodeIndex,
            "data.directory",
            directory.resolve("node-" + nodeIndex).toString(),
            "http.port",
            Integer.toString(basePort + nodeIndex),
            "cluster.seeds",
            HOST + ":" + (basePort + seedIndex + 1000),
            "security.directory",
            nodeSecrets.getHostDirectory(HOST).toString(),
            "security.https",
            "true");
    return KavraNode.start(NodeConfig.parse(properties, /* bootstrap= */ nodeIndex == seedIndex));
  }

  private static RestClient createClient(int nodeIndex, SecurityDirectory trusted, String key)
      throws IOException {
    return HttpsClients.createClient(trusted, HOST, basePort + nodeIndex, key);
  }

  /** Sends a method, a path and an optional body, whose single quotes stand for double ones. */
  private static RestResponse sendRequest(RestClient client, String request) {
    String[] parts = request.split(" ", 3);
    return client.send(
        parts[0],
        parts[1],
        BodyPublishers.ofString(parts.length < 3 ? "" : parts[2].replace('\'', '"')));
  }
}
