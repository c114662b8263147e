package com.kavra.search.benchmark.deployment;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs Kavra Search through {@code kavra cluster}, as an operator would. */
public final class KavraCluster implements LaunchedCluster {
  private static final String LAUNCHER_PROPERTY = "kavra.launcher";

  private final LaunchSettings settings;

  public KavraCluster(LaunchSettings settings) {
    this.settings = settings;
  }

  @Override
  public void startNodes() {
    List<String> arguments = new ArrayList<>();
    arguments.addAll(List.of("--nodes", Integer.toString(settings.nodeCount())));
    arguments.addAll(List.of("--base-port", Integer.toString(settings.basePort())));
    if (settings.cores() != null) {
      arguments.addAll(List.of("--cores", settings.cores().toString()));
    }
    if (settings.heap() != null) {
      arguments.addAll(List.of("--heap", settings.heap()));
    }
    if (Files.notExists(settings.directory().getNodeDirectory(0))) {
      arguments.add("--set=path.repo=" + settings.directory().path().resolve("repositories"));
    }
    runClusterCommand("start", arguments);
  }

  /** Returns when the new nodes have joined. */
  public void addNodes(int count) {
    runClusterCommand("add", List.of("--nodes", Integer.toString(count)));
  }

  /** Drains and stops the nodes with indexes from {@code first}, inclusive, to {@code end}. */
  public void removeNodes(int first, int end) {
    String names =
        IntStream.range(first, end)
            .mapToObj(ClusterDirectory::getNodeName)
            .collect(Collectors.joining(","));
    runClusterCommand("remove", List.of("--node", names));
  }

  @Override
  public ProcessHandle getProcess(int nodeIndex) {
    return settings.directory().getProcess(nodeIndex);
  }

  @Override
  public void restartNode(int nodeIndex) {
    runClusterCommand("restart", List.of("--node", ClusterDirectory.getNodeName(nodeIndex)));
  }

  /** Stops a node gracefully, and starts it from this build. */
  public void upgradeNode(int nodeIndex) {
    runClusterCommand(null, "restart", List.of("--node", ClusterDirectory.getNodeName(nodeIndex)));
  }

  /** Stops a node gracefully, and starts it from the build that launched the cluster. */
  public void rollBackNode(int nodeIndex) {
    // The launcher of release 0.3.0 refuses a cluster in which another release runs.
    runClusterCommand(
        null,
        "restart",
        List.of(
            "--node", ClusterDirectory.getNodeName(nodeIndex), "--home=" + settings.kavraHome()));
  }

  public boolean isOtherBuild() {
    return settings.kavraHome() != null;
  }

  /** Deletes the data directory of a node that is not running. */
  public void deleteNodeData(int nodeIndex) throws IOException {
    MoreFiles.deleteRecursively(
        settings.directory().getNodeDirectory(nodeIndex).resolve("data"),
        RecursiveDeleteOption.ALLOW_INSECURE);
  }

  @Override
  public void stopNodes() {
    if (!settings.directory().findNodeProcesses().isEmpty()) {
      runClusterCommand("stop", List.of());
    }
  }

  private void runClusterCommand(String subcommand, List<String> arguments) {
    runClusterCommand(settings.kavraHome(), subcommand, arguments);
  }

  /** Uses the launcher in {@code home}, or that of this build for null. */
  private void runClusterCommand(@Nullable Path home, String subcommand, List<String> arguments) {
    String launcher =
        home == null ? System.getProperty(LAUNCHER_PROPERTY) : home.resolve("bin/kavra").toString();
    if (launcher == null) {
      throw new IllegalStateException(
          "system property %s must be the path of bin/kavra; run through that script or pass --url"
              .formatted(LAUNCHER_PROPERTY));
    }
    List<String> command =
        new ArrayList<>(
            List.of(
                launcher, "cluster", subcommand, "--dir", settings.directory().path().toString()));
    command.addAll(arguments);
    Commands.runCommand(command);
  }
}
