package com.kavra.search.acceptance.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.AppenderBase;
import com.kavra.search.acceptance.HttpsClients;
import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.cli.security.SecurityDirectory;
import com.kavra.search.client.RestClient;
import com.kavra.search.server.http.Role;
import com.kavra.search.server.node.KavraNode;
import com.kavra.search.server.node.NodeConfig;
import java.net.http.HttpClient;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.slf4j.LoggerFactory;

/** Three nodes with generated certificates and keys, in this JVM so that their log can be read. */
class SecuredClusterIT {
  private static final int NODE_COUNT = 3;
  private static final String HOST = "127.0.0.1";
  private static final Logger ROOT_LOGGER =
      (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);

  private static final class LogRecorder extends AppenderBase<ILoggingEvent> {
    final StringBuilder text = new StringBuilder();

    @Override
    protected void append(ILoggingEvent event) {
      text.append(event.getFormattedMessage())
          .append(ThrowableProxyUtil.asString(event.getThrowableProxy()));
    }
  }

  private static final LogRecorder log = new LogRecorder();
  private static final List<KavraNode> nodes = new ArrayList<>();
  private static final Map<Role, String> keys = new EnumMap<>(Role.class);
  private static HttpClient httpClient;
  private static int basePort;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    log.start();
    ROOT_LOGGER.addAppender(log);
    SecurityDirectory secrets = new SecurityDirectory(directory.resolve("secrets"));
    secrets.initialize(List.of(HOST));
    for (Role role : Role.KEY_ROLES) {
      keys.put(role, Files.readString(secrets.getApiKeyFile(role)).strip());
    }
    httpClient = HttpsClients.createHttpClient(secrets);
    basePort = TestCluster.findBasePort(NODE_COUNT);
    for (int index = 0; index < NODE_COUNT; index++) {
      Map<String, String> properties =
          Map.of(
              "node.name",
              "node-" + index,
              "data.directory",
              directory.resolve("node-" + index).toString(),
              "http.port",
              Integer.toString(basePort + index),
              "cluster.seeds",
              HOST + ":" + (basePort + 1000),
              "security.directory",
              secrets.getHostDirectory(HOST).toString(),
              "security.https",
              "true");
      nodes.add(KavraNode.start(NodeConfig.parse(properties, /* bootstrap= */ index == 0)));
    }
    RestClient admin = createClient(0, keys.get(Role.ADMIN));
    admin.get("/_cluster/health?timeout=100s&wait_for_nodes=" + NODE_COUNT).requireSuccess();
    admin.put("/shop", "").requireSuccess();
  }

  @AfterAll
  static void stopClusterAndCheckItsLog() {
    nodes.parallelStream().forEach(KavraNode::close);
    ROOT_LOGGER.detachAppender(log);
    assertThat(log.text).isNotEmpty().doesNotContain(keys.values()).doesNotContain("PRIVATE KEY");
  }

  @Test
  void metricsShowWhenCertificatesExpire() {
    assertThat(createClient(0, keys.get(Role.SEARCH)).get("/metrics").body())
        .containsPattern("certificate_expiry_timestamp_seconds\\{file=\"ca.crt\"} [1-9]")
        .containsPattern("certificate_expiry_timestamp_seconds\\{file=\"node.crt\"} [1-9]");
  }

  @Test
  void onlyReadinessNeedsNoKey() {
    RestClient client = createClient(0, null);
    await().until(() -> client.get("/_ready").status() == 200);
    assertThat(client.get("/_kavra/cluster/stats").status()).isEqualTo(401);
    assertThat(client.delete("/_ready").status()).isEqualTo(405);
  }

  @Test
  void writeThroughOneNodeIsFoundThroughAnother() {
    createClient(1, keys.get(Role.WRITE))
        .put("/shop/_doc/lamp", "{\"title\":\"lamp\"}")
        .requireSuccess();

    assertThat(
            createClient(2, keys.get(Role.SEARCH))
                .post("/shop/_count", "{\"query\":{\"match\":{\"title\":\"lamp\"}}}")
                .requireSuccess()
                .get("count")
                .asInt())
        .isEqualTo(1);
  }

  /**
   * The unknown parameter stops a request that has passed the role check, before it has an effect.
   */
  @ParameterizedTest
  @CsvSource({
    "SEARCH, GET /",
    "SEARCH, GET /metrics",
    "SEARCH, GET /_kavra/console",
    "SEARCH, GET /_kavra/cluster",
    "SEARCH, GET /_cat/shards",
    "SEARCH, GET /shop/_doc/1",
    "SEARCH, POST /shop/_search",
    "SEARCH, POST /_msearch",
    "SEARCH, POST /_mget",
    "SEARCH, POST /shop/_search/point_in_time",
    "SEARCH, DELETE /_search/point_in_time",
    "ADMIN, GET /_search/point_in_time/_all",
    "ADMIN, DELETE /_search/point_in_time/_all",
    "WRITE, PUT /shop/_doc/1",
    "WRITE, POST /shop/_doc",
    "WRITE, PUT /shop/_create/1",
    "WRITE, POST /shop/_update/1",
    "WRITE, DELETE /shop/_doc/1",
    "WRITE, POST /_bulk",
    "ADMIN, PUT /other",
    "ADMIN, DELETE /shop",
    "ADMIN, PUT /shop/_mapping",
    "ADMIN, PUT /shop/_settings",
    "ADMIN, POST /_aliases",
    "ADMIN, PUT /shop/_alias/a",
    "ADMIN, DELETE /shop/_alias/a",
    "ADMIN, POST /_kavra/shop/move",
    "ADMIN, DELETE /_kavra/moves/1",
    "ADMIN, POST /_kavra/shop/rollover",
    "ADMIN, POST /_kavra/nodes/node-1/drain",
    "ADMIN, POST /_kavra/indexing/pause",
    "ADMIN, POST /_kavra/indexing/resume"
  })
  void endpointRequiresItsRole(Role requiredRole, String request) {
    assertThat(sendForStatus(request, null)).isEqualTo(401);
    assertThat(sendForStatus(request, keys.get(Role.ADMIN) + "x")).isEqualTo(401);
    keys.forEach(
        (role, key) ->
            assertThat(sendForStatus(request, key))
                .as("%s", role)
                .isEqualTo(role.compareTo(requiredRole) < 0 ? 403 : 400));
  }

  private static int sendForStatus(String request, String key) {
    String[] methodAndPath = request.split(" ", 2);
    return createClient(0, key)
        .send(methodAndPath[0], methodAndPath[1] + "?unknown", BodyPublishers.noBody())
        .status();
  }

  private static RestClient createClient(int nodeIndex, String key) {
    return new RestClient(
        httpClient,
        "https://" + HOST + ":" + (basePort + nodeIndex),
        key,
        RestClient.DEFAULT_TIMEOUT);
  }
}
