package com.kavra.search.acceptance.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.client.RestClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the documented commands from the archive, unpacked outside the checkout. */
final class DistributionIT {
  private static final String PRINT_FLAGS = "-XX:+PrintCommandLineFlags";
  private static final String YOUNG_GENERATION_LIMIT = "-XX:MaxNewSize=" + (2L << 30);

  @TempDir private static Path directory;
  private static String launcher;

  @BeforeAll
  static void unpackArchive() throws Exception {
    Path packageScript = Path.of(System.getProperty("kavra.project.directory"), "bin", "package");
    String archive = runCommand(packageScript).lines().toList().getLast();
    Path installDirectory = Files.createDirectory(directory.resolve("path with spaces"));
    runCommand("tar", "-xzf", archive, "-C", installDirectory, "--strip-components=1");
    launcher = installDirectory.resolve("bin/kavra").toString();
  }

  @Test
  void demoRunsTheMainJob() throws Exception {
    assertThat(
            runCommand(
                launcher, "demo", "--seconds", 2, "--base-port", TestCluster.findBasePort(3)))
        .containsPattern("[1-9]\\d* price changes each found at once");
  }

  @Test
  void clusterKeepsImportedRowsThroughEveryCommand() throws Exception {
    int basePort = TestCluster.findBasePort(4);
    RestClient client = RestClient.create("http://127.0.0.1:" + basePort);
    Files.writeString(directory.resolve("rows.csv"), "id;title;price\n1;Lamp;19,99\n2;Desk;120\n");
    try {
      runCommand(launcher, "cluster", "start", "--dir", "d", "--nodes", 3, "--base-port", basePort);
      runCommand(
          launcher, "import", "--url", client, "--index", "shop", "--id-field", "id", "rows.csv");
      runCommand(launcher, "cluster", "add", "--dir", "d", "--nodes", 1);
      runCommand(launcher, "cluster", "remove", "--dir", "d", "--node", "node-1");
      runCommand(launcher, "cluster", "restart", "--dir", "d", "--node", "node-0");
      runCommand(launcher, "cluster", "stop", "--dir", "d");
      runCommand(launcher, "cluster", "start", "--dir", "d");

      assertThat(runCommand(launcher, "cluster", "status", "--dir", "d"))
          .contains("node-3", "Index shop", "generation 0")
          .doesNotContain("stopped");
      String query = "{\"query\":{\"range\":{\"price\":{\"gt\":19.5}}}}";
      assertThat(client.post("/shop/_count", query).requireSuccess().path("count").asInt())
          .isEqualTo(2);
    } finally {
      runCommand(launcher, "cluster", "stop", "--dir", "d");
    }
  }

  @Test
  void refusesTheLibrariesOfTwoReleases() throws Exception {
    Path oldJar = Files.createFile(Path.of(launcher).resolveSibling("../lib/kavra-cli-0.2.0.jar"));
    try {
      assertThat(runCommand("sh", "-c", "! \"$0\" --version", launcher))
          .contains("holds several releases");
    } finally {
      Files.delete(oldJar);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "KAVRA_JAVA_OPTS=-XX:MaxRAM=64g, true",
    "KAVRA_JAVA_OPTS=-XX:MaxRAM=64g -Xmx384m, false",
    "KAVRA_JAVA_OPTS=-XX:MaxRAM=64g @small.options, false",
    "KAVRA_JAVA_OPTS=-XX:MaxRAM=64g -XX:VMOptionsFile=small.options, false",
    "KAVRA_JAVA_OPTS=-XX:MaxRAM=16g @large.options, true",
    "JAVA_TOOL_OPTIONS=-XX:MaxRAM=64g -Xmx384m, false",
    "JDK_JAVA_OPTIONS=-XX:MaxRAM=16g -Xmx12g, true"
  })
  void nodeLimitsTheYoungGenerationOnlyOfALargeHeap(String variable, boolean isLimited)
      throws Exception {
    Files.writeString(directory.resolve("small.options"), "\"-Xmx384m\"");
    Files.writeString(directory.resolve("large.options"), "-Xss1m -Xmx12g\n# -Xmx384m\n");

    String output =
        runCommand("env", "_JAVA_OPTIONS=" + PRINT_FLAGS, variable, launcher, "node", "--help");

    assertThat(output.contains(YOUNG_GENERATION_LIMIT)).as(output).isEqualTo(isLimited);
  }

  @Test
  void clusterDoesNotLimitTheYoungGenerationOfAnOverriddenHeap() throws Exception {
    try {
      runCommand(
          "env",
          "KAVRA_JAVA_OPTS=-Xms384m -Xmx384m " + PRINT_FLAGS,
          "sh",
          "-c",
          "\"$0\" cluster start --dir h --nodes 1 --heap 12g --base-port $1",
          launcher,
          TestCluster.findBasePort(1));

      assertThat(directory.resolve("h/node-0/node.log"))
          .content()
          .contains("-XX:MaxHeapSize=" + (384 << 20))
          .doesNotContain(YOUNG_GENERATION_LIMIT);
    } finally {
      runCommand(launcher, "cluster", "stop", "--dir", "h");
    }
  }

  /** Returns the output of a command that must succeed. */
  private static String runCommand(Object... words) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(Stream.of(words).map(Object::toString).toList())
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }
}
