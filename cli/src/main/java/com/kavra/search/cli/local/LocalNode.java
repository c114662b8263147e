package com.kavra.search.cli.local;

import com.google.common.primitives.Longs;
import com.kavra.search.cli.error.CommandException;
import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import com.kavra.search.server.rest.cluster.InfoEndpoint;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import tools.jackson.databind.JsonNode;

/** One node of a local cluster: its files and, while it runs, its process. */
public record LocalNode(int index, Path directory, int httpPort) {
  static final String NAME_PREFIX = "node-";

  private static final String HOST = "127.0.0.1";
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
  private static final List<String> RELEASES_WITHOUT_ROLLING_UPGRADE =
      List.of("0.1.0", "0.2.0", "0.3.0", "0.4.0");
  private static final int LOG_TAIL_LINE_COUNT = 10;

  public String getName() {
    return NAME_PREFIX + index;
  }

  public String getUrl() {
    return "http://" + HOST + ":" + httpPort;
  }

  public RestClient getClient() {
    return RestClient.create(getUrl());
  }

  public Path getDataDirectory() {
    return directory.resolve("data");
  }

  public Path getLogFile() {
    return directory.resolve("node.log");
  }

  public Path getConfigFile() {
    return directory.resolve("node.properties");
  }

  /** Returns the node's process, unless it has exited or another program has taken its pid. */
  public Optional<ProcessHandle> findProcess() {
    try {
      return Optional.ofNullable(Longs.tryParse(Files.readString(getPidFile()).strip()))
          .flatMap(ProcessHandle::of)
          .filter(
              process ->
                  process.info().commandLine().orElse("").contains(getConfigFile().toString()));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public boolean isRunning() {
    return findProcess().isPresent();
  }

  /** Shuts the node down gracefully, or kills it if that takes too long. */
  public void stop() {
    findProcess().ifPresent(ProcessHandle::destroy);
    if (!Polling.waitUntil(STOP_TIMEOUT, () -> !isRunning())) {
      kill();
    }
  }

  /** Sends SIGKILL, and waits for the process to exit. */
  public void kill() {
    findProcess().ifPresent(ProcessHandle::destroyForcibly);
    if (!Polling.waitUntil(STOP_TIMEOUT, () -> !isRunning())) {
      throw new CommandException(getName() + " is still running after SIGKILL");
    }
  }

  /** Returns the configuration keys that name the node and its ports. */
  public Map<String, String> getIdentityProperties() {
    return Map.of(
        "node.name",
        getName(),
        "http.port",
        Integer.toString(httpPort),
        "transport.port",
        Integer.toString(getTransportPort()));
  }

  /** Waits until the node answers a health request. Throws if it exits or times out first. */
  public void waitUntilServing(Duration timeout, ProcessHandle process) {
    boolean isSettled = Polling.waitUntil(timeout, () -> !process.isAlive() || isServedBy(process));
    if (!process.isAlive()) {
      throw createError("exited");
    }
    if (!isSettled) {
      throw createError("did not join within " + timeout.toSeconds() + " s");
    }
  }

  /** Another cluster's node may have taken the port before {@code process} could bind it. */
  private boolean isServedBy(ProcessHandle process) {
    return fetchCompatibleInfo()
            .filter(info -> info.path("process_id").asLong(0) == process.pid())
            .isPresent()
        && fetchJson("/_cluster/health").isPresent();
  }

  /** Returns the answer to {@code GET /}, if there is one. Throws if it names another release. */
  Optional<JsonNode> fetchCompatibleInfo() {
    Optional<JsonNode> info = fetchJson("/");
    String release =
        info.flatMap(json -> json.at("/version/kavra").stringValueOpt())
            .orElse(InfoEndpoint.PRODUCT_VERSION);
    if (RELEASES_WITHOUT_ROLLING_UPGRADE.contains(release)) {
      throw new CommandException(
          "%s at %s runs release %s, but this command is release %s; to upgrade, run `cluster stop` and then `cluster start`"
              .formatted(getName(), getUrl(), release, InfoEndpoint.PRODUCT_VERSION));
    }
    return info;
  }

  /** Returns the body of a successful answer to a GET of {@code path}, if there is one. */
  Optional<JsonNode> fetchJson(String path) {
    try {
      return Optional.of(getClient().withTimeout(REQUEST_TIMEOUT).get(path))
          .filter(RestResponse::isSuccess)
          .map(RestResponse::parseJson);
    } catch (UncheckedIOException _) {
      return Optional.empty();
    }
  }

  public String getTransportAddress() {
    return HOST + ":" + getTransportPort();
  }

  int getTransportPort() {
    return httpPort + LocalClusterSettings.TRANSPORT_PORT_OFFSET;
  }

  void writeConfig(Map<String, String> sharedProperties) throws IOException {
    Properties properties = new Properties();
    properties.putAll(sharedProperties);
    properties.putAll(getIdentityProperties());
    Files.createDirectories(directory);
    try (Writer writer = Files.newBufferedWriter(getConfigFile())) {
      properties.store(writer, null);
    }
  }

  /** Starts {@code nodeCommand} with this node's configuration, without waiting for it. */
  Process launch(Installation installation, List<String> nodeCommand) throws IOException {
    List<String> command = new ArrayList<>(nodeCommand);
    command.addAll(List.of("--config", getConfigFile().toString()));
    command.addAll(List.of("--set", "data.directory=" + getDataDirectory()));
    Process process = NodeCommandLine.startProcess(installation, command, getLogFile());
    Files.writeString(getPidFile(), process.pid() + "\n");
    return process;
  }

  /** Returns an error that quotes the end of the node's log. */
  private CommandException createError(String problem) {
    try {
      List<String> lines = Files.readAllLines(getLogFile());
      List<String> tail =
          lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size());
      return new CommandException(
          "%s %s. The end of %s:%n%s"
              .formatted(getName(), problem, getLogFile(), String.join("\n", tail)));
    } catch (IOException e) {
      return new CommandException(getName() + " " + problem, e);
    }
  }

  private Path getPidFile() {
    return directory.resolve("node.pid");
  }
}
