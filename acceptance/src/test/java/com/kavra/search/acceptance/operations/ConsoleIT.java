package com.kavra.search.acceptance.operations;

import static com.kavra.search.testing.Programs.findOnPath;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.client.RestClient;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebDriver;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Drives the console in headless Chromium. */
final class ConsoleIT {
  private static final String MARKUP = "<img src=x onerror=document.title=1> lamp";

  @Test
  void showsTheClusterAndListingTextAsText(@TempDir Path directory) throws IOException {
    Optional<File> driverFile = findOnPath("chromedriver");
    assumeTrue(driverFile.isPresent(), "chromedriver is not on PATH");
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      RestClient client = cluster.getClient(0);
      client.put("/listings/_doc/1", "{\"title\":\"" + MARKUP + "\"}").requireSuccess();
      client.put("/listings/_doc/2", "{\"title\":\"desk\"}").requireSuccess();
      client.post("/_kavra/listings/rollover", "").requireSuccess();

      WebDriver browser = startBrowser(driverFile.get());
      try {
        browser.get(cluster.getNode(1).getUrl() + "/_kavra/console");
        waitForText(browser, "nodes", "node-0", "node-1", "node-2");
        waitForText(browser, "indices", "listings", "Generation 0", "Generation 1");
        waitForText(browser, "load", "simple p99", "429/s", "5xx/s", "writes/s", "indexing lag");
        waitForText(browser, "node-load", "node-0", "node-1", "node-2");
        assertThat(browser.findElements(By.className("slot"))).hasSize(2 * 256);

        browser.findElement(By.id("search-text")).sendKeys("lamp", Keys.ENTER);
        waitForText(browser, "hits", MARKUP);
        assertThat(browser.findElement(By.id("hits")).getText()).doesNotContain("desk");
        assertThat(browser.findElements(By.tagName("img"))).isEmpty();
        assertThat(browser.getTitle()).isEqualTo("Kavra Search");

        cluster.getNode(0).kill();
        waitForText(browser, "problems", "Node [node-0] is unreachable");

        cluster.getNode(1).kill();
        waitForText(browser, "error", "Not up to date");
      } finally {
        browser.quit();
      }
    }
  }

  private static void waitForText(WebDriver browser, String elementId, String... expectedTexts) {
    await()
        .atMost(Duration.ofSeconds(30))
        .untilAsserted(
            () ->
                assertThat(browser.findElement(By.id(elementId)).getText())
                    .contains(expectedTexts));
  }

  private static WebDriver startBrowser(File driverFile) {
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
