package com.kavra.search.acceptance.api;

import static com.kavra.search.acceptance.api.ExternalCommands.runCommand;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs unchanged third-party tools. Each driver in {@code src/test/tools} checks its results. */
@Tag("long")
class ToolsIT {
  private static final Path DRIVERS =
      ApiTarget.getProjectDirectory().resolve("acceptance/src/test/tools");

  @TempDir private Path outputDirectory;
  private ApiTarget target;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    target = ApiTarget.open(directory, 1);
  }

  @AfterEach
  void stopCluster() {
    target.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"pom.xml", "pom-java-client.xml"})
  void springDataRepositoriesReadAndWrite(String pomName) throws Exception {
    runJavaDriver(
        "spring-data",
        pomName,
        "SpringDataDriver",
        "--opensearch.uris=" + getUrl(),
        "--logging.level.root=error");
  }

  @Test
  void highLevelClientSendsEverySupportedRequest() throws Exception {
    runJavaDriver("spring-data", "pom.xml", "HighLevelClientDriver", getUrl());
  }

  @Test
  void flinkSinkWritesEveryChange() throws Exception {
    runJavaDriver("flink", "pom.xml", "FlinkDriver", getUrl(), "100000");
  }

  @ParameterizedTest
  @ValueSource(strings = {"searchkit.js", "elasticdump.js"})
  void nodeToolGivesTheExpectedResults(String scriptName) throws Exception {
    Path directory = DRIVERS.resolve("node");
    runCommand(directory, Map.of(), "npm", "ci", "--ignore-scripts", "--no-audit", "--no-fund");
    runCommand(directory, Map.of(), "node", scriptName, getUrl(), outputDirectory.toString());
  }

  @Test
  void pythonDslReadsAndWrites() throws Exception {
    String python = System.getProperty("python.command");
    assumeTrue(python != null, "-Dpython.command must name a Python that has opensearch-py");
    runCommand(DRIVERS.resolve("python"), Map.of("KAVRA_URL", getUrl()), python, "test_dsl.py");
  }

  private String getUrl() {
    return target.client().baseUrl();
  }

  /** A driver has its own class path, because the tools need conflicting client versions. */
  private void runJavaDriver(String toolName, String pomName, String className, String... arguments)
      throws IOException, InterruptedException {
    Path directory = DRIVERS.resolve(toolName);
    Path classPathFile = outputDirectory.resolve("classpath");
    runCommand(
        directory,
        Map.of(),
        "mvn",
        "-B",
        "-q",
        "-f",
        pomName,
        "dependency:build-classpath",
        "-Dmdep.outputFile=" + classPathFile);
    Map<String, String> environment =
        Map.of("CLASSPATH", outputDirectory + File.pathSeparator + Files.readString(classPathFile));
    String binDirectory = System.getProperty("java.home") + "/bin/";
    runCommand(
        directory,
        environment,
        binDirectory + "javac",
        "-proc:none",
        "-parameters",
        "--release=17",
        "-d",
        outputDirectory.toString(),
        "driver/" + className + ".java");
    Stream<String> command =
        Stream.of(
            binDirectory + "java",
            "-Xmx1g",
            "--add-opens=java.base/java.util=ALL-UNNAMED",
            "driver." + className);
    runCommand(
        outputDirectory,
        environment,
        Stream.concat(command, Stream.of(arguments)).toArray(String[]::new));
  }
}
