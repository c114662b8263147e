package com.kavra.search.acceptance.operations;

import static com.kavra.search.testing.Programs.findOnPath;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.client.RestClient;
import com.kavra.search.model.codec.Json;
import com.kavra.search.replication.files.DurableFiles;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer.OrderAnnotation;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import tools.jackson.databind.node.ObjectNode;

/**
 * Drives the console in headless Chromium. The tests share a cluster, which the last ones break.
 */
@TestMethodOrder(OrderAnnotation.class)
final class ConsoleIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final String MARKUP = "<img src=x onerror=document.title=1> lamp";
  private static final String MAPPING =
      """
      {"mappings": {"properties": {
        "brand": {"type": "keyword", "fields": {"words": {"type": "text"}}},
        "name": {"type": "search_as_you_type"},
        "serial": {"type": "long"},
        "variants": {"type": "nested", "properties": {"color": {"type": "text"},
          "offers": {"type": "nested", "properties": {"seller": {"type": "text"}}}}}}}}
      """;

  /** Holds back the page's next search until {@code resumeSearch} is called. */
  private static final String DELAY_NEXT_SEARCH_SCRIPT =
      """
      const originalFetch = window.fetch;
      window.fetch = async (url, options) => {
        if (!url.pathname.endsWith("/_search")) return originalFetch(url, options);
        window.fetch = originalFetch;
        const response = await originalFetch(url, options);
        const body = await response.text();
        await new Promise((resolve) => (window.resumeSearch = resolve));
        return { ok: response.ok, text: async () => body, json: async () => JSON.parse(body) };
      };
      """;

  /** Makes the cluster appear to rebalance between two moves, with an unavailable shard. */
  private static final String EDIT_CLUSTER_SCRIPT =
      """
      const originalFetch = window.fetch;
      window.fetch = async (url, options) => {
        const response = await originalFetch(url, options);
        if (url.pathname !== "/_kavra/cluster") return response;
        const cluster = await response.json();
        const [index] = cluster.indices;
        Object.assign(cluster, { rebalancing: true, moves: [] });
        index.exact_count = false;
        index.shards[0].health = "red";
        index.generations[0].shards_by_slot[0]++;
        return Response.json(cluster);
      };
      """;

  private static TestCluster cluster;
  private static RestClient client;
  private static ChromeDriver browser;
  private static Path repository;

  @BeforeAll
  static void startProcesses(@TempDir Path directory) throws IOException {
    Optional<File> driverFile = findOnPath("chromedriver");
    assumeTrue(driverFile.isPresent(), "chromedriver is not on PATH");
    repository = directory.resolve("repository");
    cluster = TestCluster.start(directory, 3, Map.of("path.repo", repository.toString()));
    client = cluster.getClient(1);
    browser = startBrowser(driverFile.get());
    browser.get(cluster.getNode(1).getUrl() + "/_kavra/console");
  }

  @AfterAll
  static void stopProcesses() {
    if (cluster != null) {
      cluster.close();
    }
    if (browser != null) {
      browser.quit();
    }
  }

  @Test
  @Order(1)
  void searchWithoutAnIndexShowsAMessage() {
    waitForText("summary", "3 nodes");
    submitSearch("lamp");
    waitForText("search-summary", "There is no index to search");
  }

  @Test
  @Order(2)
  void showsTheClusterAndListingTextAsText() {
    client.put("/listings", MAPPING).requireSuccess();
    client.put("/listings/_doc/1", "{\"title\":\"" + MARKUP + "\"}").requireSuccess();
    client
        .put(
            "/listings/_doc/2",
            """
            {"title": "desk", "serial": 1234567890123456789, "brand": "acme works", "name": "bureau",
             "variants": [{"color": "teal", "offers": [{"seller": "ada"}]}]}
            """)
        .requireSuccess();
    client.post("/_kavra/listings/rollover", "").requireSuccess();

    waitForText("nodes", "node-0", "node-1", "node-2");
    waitForText("indices", "listings", "Generation 0", "Generation 1");
    waitForText("load", "simple p99", "429/s", "5xx/s", "writes/s", "indexing lag");
    waitForText("node-load", "node-0", "node-1", "node-2");
    assertThat(browser.findElements(By.className("slot"))).hasSize(2 * 256);

    submitSearch("lamp");
    waitForText("hits", MARKUP);
    assertThat(getText("hits")).doesNotContain("desk");
    assertThat(browser.findElements(By.tagName("img"))).isEmpty();
    assertThat(browser.getTitle()).isEqualTo("Kavra Search");
  }

  @ParameterizedTest
  @ValueSource(strings = {"works", "bureau", "teal", "ada"})
  @Order(3)
  void searchFindsEveryKindOfTextField(String word) {
    submitSearch("absent");
    waitForText("search-summary", "0 hits");
    submitSearch(word);
    waitForText("hits", "desk");
  }

  @Test
  @Order(4)
  void hitKeepsTheDigitsOfALong() {
    submitSearch("desk");
    waitForText("hits", "serial: 1234567890123456789");
  }

  @Test
  @Order(5)
  void lateResponseDoesNotReplaceNewerHits() {
    browser.executeScript(DELAY_NEXT_SEARCH_SCRIPT);
    submitSearch("desk");
    await()
        .atMost(TIMEOUT)
        .until(() -> browser.executeScript("return window.resumeSearch") != null);
    submitSearch("lamp");
    waitForText("hits", MARKUP);

    browser.executeAsyncScript("resumeSearch(); setTimeout(arguments[0])");

    assertThat(getText("hits")).contains(MARKUP).doesNotContain("desk");
  }

  @Test
  @Order(6)
  void searchDividesTheFieldsThatExceedTheLimitOfClauses() {
    ObjectNode document = Json.MAPPER.createObjectNode();
    IntStream.range(0, 300).forEach(i -> document.put("field" + i, "oak"));
    client.put("/wide/_doc/everywhere", document.toString()).requireSuccess();
    client.put("/wide/_doc/best", "{\"field99\": \"big red desk\"}").requireSuccess();
    waitForText("search-index", "wide");
    browser.findElement(By.cssSelector("option[value=wide]")).click();
    assertThat(getText("hits")).isEmpty();

    submitSearch("big red oak desk");

    waitForText("search-summary", "2 hits in wide");
    assertThat(getText("hits"))
        .containsSubsequence("best", "everywhere")
        .containsOnlyOnce("everywhere");
  }

  @Test
  @Order(7)
  void deletionOfAnIndexRemovesItsHits() {
    client.delete("/wide").requireSuccess();

    waitForText("search-summary", "Index wide was deleted");
    assertThat(getText("hits")).isEmpty();
  }

  @Test
  @Order(8)
  void showsRebalancingBetweenMovesAndHidesAPartialCount() {
    waitForText("indices", "listings: 2 documents");
    browser.executeScript(EDIT_CLUSTER_SCRIPT);
    waitForText("summary", "rebalancing");
    waitForText("moves", "Rebalancing: 1 partitions moved");
    waitForText("indices", "listings: document count unknown, 1 of");

    browser.navigate().refresh();
    waitForText("indices", "listings: 2 documents");
  }

  @Test
  @Order(9)
  void failedSearchRemovesEarlierHits() {
    submitSearch("lamp");
    waitForText("hits", MARKUP);
    browser.executeScript(
        "document.getElementById('search-index').selectedOptions[0].value = 'absent';"
            + "document.getElementById('search-form').requestSubmit()");
    waitForText("search-summary", "no such index");
    assertThat(getText("hits")).isEmpty();
  }

  @Test
  @Order(10)
  void failedRestoreIsAProblem() throws IOException {
    client
        .put("/_snapshot/backups", "{\"type\":\"fs\",\"settings\":{\"location\":\".\"}}")
        .requireSuccess();
    client.put("/_snapshot/backups/one?wait_for_completion=true", "").requireSuccess();
    assertThat(getText("problems")).doesNotContain("restore or deletion failed");
    DurableFiles.deleteRecursively(repository.resolve("kavra-blobs"));
    client.post(
        "/_snapshot/backups/one/_restore?wait_for_completion=true",
        "{\"rename_pattern\":\".+\",\"rename_replacement\":\"copy\"}");
    waitForText("problems", "restore or deletion failed");
  }

  @Test
  @Order(11)
  void drainShowsProgressAndRemovingTheNodeIsNoProblem() throws IOException {
    // The drain cannot finish while the only node that could take the replicas is paused.
    cluster.getLocalCluster().start(4);
    cluster.sendSignal(3, "STOP");
    client.post("/_kavra/nodes/node-2/drain", "").requireSuccess();
    waitForText("moves", "Draining node-2, replicas left: 1");
    cluster.sendSignal(3, "CONT");
    await().atMost(Duration.ofSeconds(90)).until(() -> getText("nodes").contains("drained"));
    cluster.waitUntilGreen();

    cluster.getNode(2).kill();
    waitForText("nodes", "drained, stopped");
    // This failure is reported after the first, so the problems then include both.
    cluster.getNode(0).kill();
    waitForText("problems", "Node [node-0] is unreachable");
    assertThat(getText("problems")).doesNotContain("node-2");
  }

  @Test
  @Order(12)
  void unreachableNodeHasNoFigures() {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(getText("nodes")).containsPattern("node-0 .*unreachable \\d+ \\d+ – –"));
  }

  @Test
  @Order(13)
  void outageHidesTheControllerAndClaimsNoMissingIndex() {
    cluster.getNode(3).kill();

    waitForText("summary", "controller unknown");
    assertThat(getText("nodes") + getText("indices")).isEmpty();
    browser.navigate().refresh();
    submitSearch("lamp");
    waitForText("search-summary", "The list of indices is unavailable");
  }

  @Test
  @Order(14)
  void healthIsUnknownWhileTheServingNodeIsPausedOrKilled() throws IOException {
    cluster.sendSignal(1, "STOP");
    // The page's own timeout is 6 s.
    await().atMost(TIMEOUT).until(() -> getText("health").equals("unknown"));
    assertThat(getText("error")).contains("Not up to date");
    assertThat(getText("load")).isEmpty();
    cluster.sendSignal(1, "CONT");
    waitForText("load", "simple p99");
    assertThat(getText("health")).isNotEqualTo("unknown");

    cluster.getNode(1).kill();
    waitForText("error", "Not up to date");
    waitForText("health", "unknown");
  }

  private static void submitSearch(String text) {
    WebElement input = browser.findElement(By.id("search-text"));
    input.clear();
    input.sendKeys(text, Keys.ENTER);
  }

  private static String getText(String elementId) {
    return browser.findElement(By.id(elementId)).getText();
  }

  private static void waitForText(String elementId, String... expectedTexts) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() -> assertThat(getText(elementId)).contains(expectedTexts));
  }

  private static ChromeDriver startBrowser(File driverFile) {
    ChromeOptions options =
        new ChromeOptions()
            .addArguments("--headless", "--disable-gpu", "--disable-quic", "--no-first-run")
            .addArguments("--disable-background-networking", "--disable-component-update")
            .addArguments("--disable-sync");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    return new ChromeDriver(
        new ChromeDriverService.Builder().usingDriverExecutable(driverFile).build(), options);
  }
}
