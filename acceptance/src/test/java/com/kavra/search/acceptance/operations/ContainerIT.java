package com.kavra.search.acceptance.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.kavra.search.acceptance.ClusterProbe;
import com.kavra.search.acceptance.Documents;
import com.kavra.search.acceptance.HttpsClients;
import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.acceptance.api.ApiTarget;
import com.kavra.search.cli.security.SecurityDirectory;
import com.kavra.search.client.RestClient;
import com.kavra.search.replication.files.DurableFiles;
import com.kavra.search.server.http.Role;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Runs the container's entry point as local processes, with the environment and the settings of the
 * StatefulSet. A hosts file maps each pod's name to a loopback address that changes at every start.
 */
final class ContainerIT {
  private static final int POD_COUNT = 3;
  private static final int SIGTERM_EXIT_CODE = 143;
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  private final JsonNode podSpec =
      KubernetesManifests.readResource("StatefulSet").at("/spec/template/spec");
  private final int httpPort = TestCluster.findBasePort(1);
  private final Map<Integer, Pod> podsByOrdinal = new TreeMap<>();
  private final Map<String, String> addressesByHost = new TreeMap<>();

  @TempDir Path directory;
  private int startCount;

  private record Pod(Process process, RestClient client, Path logFile) {}

  @AfterEach
  void killPods() {
    podsByOrdinal.values().forEach(pod -> pod.process().destroyForcibly().onExit().join());
  }

  @Test
  void podWithoutAZoneLabelDoesNotStart() throws Exception {
    Pod pod = startPod(0, "", /* hasBootstrapMap= */ true);

    assertThat(pod.process().waitFor()).isEqualTo(1);
    assertThat(pod.logFile()).content().contains("KAVRA_NODE_ZONE");
  }

  @Test
  @Tag("long")
  void clusterKeepsItsDocumentsWhilePodsChangeTheirAddresses() throws Exception {
    startAllPods(/* hasBootstrapMap= */ true);
    assertThat(
            getClient(1)
                .get("/_kavra/cluster")
                .requireSuccess()
                .get("nodes")
                .findValuesAsString("zone"))
        .containsExactlyInAnyOrder("zone-0", "zone-1", "zone-2");
    Documents.writeRange(getClient(1), "listings", 0, 100);

    Pod stopping = podsByOrdinal.get(0);
    stopping.process().destroy();
    waitForProbeStatus(stopping, 503);
    Documents.writeRange(stopping.client(), "listings", 100, 200);
    assertThat(
            stopping
                .process()
                .onExit()
                .get(podSpec.get("terminationGracePeriodSeconds").asInt(), TimeUnit.SECONDS)
                .exitValue())
        .isEqualTo(SIGTERM_EXIT_CODE);
    Documents.writeRange(getClient(1), "listings", 200, 300);
    waitForProbeStatus(startPod(0, "zone-0", /* hasBootstrapMap= */ false), 200);
    assertDocumentCount(300);

    killPods();
    startAllPods(/* hasBootstrapMap= */ false);
    Documents.writeRange(getClient(2), "listings", 300, 400);
    assertDocumentCount(400);

    // The first pod loses its volume, and the operator has not deleted kavra-bootstrap.
    podsByOrdinal.get(0).process().destroyForcibly().waitFor();
    DurableFiles.deleteRecursively(directory.resolve("kavra-0"));
    waitForProbeStatus(startPod(0, "zone-0", /* hasBootstrapMap= */ true), 200);
    assertDocumentCount(400);
  }

  private void startAllPods(boolean hasBootstrapMap) throws Exception {
    for (int ordinal = 0; ordinal < POD_COUNT; ordinal++) {
      startPod(ordinal, "zone-" + ordinal, hasBootstrapMap);
    }
    podsByOrdinal.values().forEach(pod -> waitForProbeStatus(pod, 200));
    new ClusterProbe(podsByOrdinal.values().stream().map(Pod::client).toList())
        .waitUntilRecovered();
  }

  private Pod startPod(int ordinal, String zone, boolean hasBootstrapMap) throws Exception {
    String name = "kavra-" + ordinal;
    String address = "127.0.1." + ++startCount;
    addressesByHost.put(name + ".kavra-nodes", address);
    Path hostsFile = directory.resolve("hosts");
    DurableFiles.writeAtomically(
        hostsFile,
        addressesByHost.entrySet().stream()
            .map(entry -> entry.getValue() + " " + entry.getKey() + "\n")
            .collect(Collectors.joining())
            .getBytes(UTF_8));
    SecurityDirectory secrets = new SecurityDirectory(directory.resolve("secrets"));
    secrets.initialize(List.of(address));
    Path configFile =
        Files.writeString(
            directory.resolve(name + ".properties"),
            KubernetesManifests.readResource("ConfigMap")
                .at("/data/node.properties")
                .asString()
                .replace("0.0.0.0", address)
                .replace(":10200", ":" + (httpPort + 1000))
                .replace("/var/lib/kavra", directory.resolve(name).toString())
                .replace("/etc/kavra/security", secrets.getHostDirectory(address).toString()));
    Path logFile = directory.resolve(address + ".log");
    ProcessBuilder builder =
        new ProcessBuilder(
                ApiTarget.getProjectDirectory().resolve("bin/container-entrypoint").toString(),
                "--config",
                configFile.toString(),
                "--set",
                "http.port=" + httpPort)
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile());
    builder.environment().putAll(resolveEnvironment(name, zone, hasBootstrapMap));
    builder
        .environment()
        .merge(
            "KAVRA_JAVA_OPTS",
            " -Xms512m -Xmx512m -Djdk.net.hosts.file=" + hostsFile,
            String::concat);
    String key = Files.readString(secrets.getApiKeyFile(Role.ADMIN)).strip();
    RestClient client = HttpsClients.createClient(secrets, address, httpPort, key);
    Pod pod = new Pod(builder.start(), client, logFile);
    podsByOrdinal.put(ordinal, pod);
    return pod;
  }

  /** Resolves the container's variables as the kubelet does. */
  private Map<String, String> resolveEnvironment(
      String name, String zone, boolean hasBootstrapMap) {
    Map<String, String> fields =
        Map.of("metadata.name", name, "metadata.labels['topology.kubernetes.io/zone']", zone);
    Map<String, String> environment = new HashMap<>();
    for (JsonNode variable : podSpec.at("/containers/0/env")) {
      String key = variable.get("name").asString();
      JsonNode source = variable.path("valueFrom");
      if (source.has("fieldRef")) {
        environment.put(key, fields.get(source.at("/fieldRef/fieldPath").asString()));
      } else if (source.has("resourceFieldRef")) {
        environment.put(key, podSpec.at("/containers/0/resources/requests/cpu").asString());
      } else if (variable.has("value")) {
        environment.put(
            key,
            Pattern.compile("\\$\\((\\w+)\\)")
                .matcher(variable.get("value").asString())
                .replaceAll(reference -> environment.get(reference.group(1))));
      } else if (hasBootstrapMap) {
        environment.put(key, "kavra-0");
      }
    }
    return environment;
  }

  private void waitForProbeStatus(Pod pod, int expectedStatus) {
    String path = podSpec.at("/containers/0/readinessProbe/httpGet/path").asString();
    await()
        .atMost(TIMEOUT)
        .failFast(
            () ->
                assertThat(pod.process().isAlive())
                    .as("%s", Files.readString(pod.logFile()))
                    .isTrue())
        .ignoreException(UncheckedIOException.class)
        .until(() -> pod.client().get(path).status() == expectedStatus);
  }

  private void assertDocumentCount(int expectedCount) {
    assertThat(podsByOrdinal.values())
        .extracting(pod -> Documents.countBelow(pod.client(), "listings", Integer.MAX_VALUE))
        .containsOnly(expectedCount);
  }

  private RestClient getClient(int ordinal) {
    return podsByOrdinal.get(ordinal).client();
  }
}
