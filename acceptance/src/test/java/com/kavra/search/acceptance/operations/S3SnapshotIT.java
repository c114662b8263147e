package com.kavra.search.acceptance.operations;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.kavra.search.acceptance.Documents;
import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.acceptance.api.ApiTarget;
import com.kavra.search.cli.local.LocalNode;
import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import com.kavra.search.replication.files.DurableFiles;
import com.kavra.search.testing.FaultyHttpProxy;
import com.kavra.search.testing.FaultyHttpProxy.Fault;
import com.kavra.search.testing.SeaweedFs;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;

/** Snapshots of three nodes in a SeaweedFS bucket, through a proxy that fails requests. */
@EnabledIf("com.kavra.search.testing.SeaweedFs#shouldRunTests")
final class S3SnapshotIT {
  private static final String WAIT = "?wait_for_completion=true";
  private static final int DOCUMENT_COUNT = 2000;
  private static final int LARGE_DOCUMENT_COUNT = 30;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private static SeaweedFs server;
  private static FaultyHttpProxy proxy;
  private static TestCluster cluster;
  private static RestClient client;

  @BeforeAll
  static void startClusterAndWriteDocuments(@TempDir Path directory) throws Exception {
    server = SeaweedFs.start(directory.resolve("s3"));
    proxy = new FaultyHttpProxy(server.getEndpoint());
    cluster =
        TestCluster.start(
            directory.resolve("cluster"),
            3,
            Map.of(
                "s3.client.default.endpoint",
                proxy.getEndpoint().toString(),
                "s3.client.default.region",
                SeaweedFs.REGION,
                "s3.client.default.path_style_access",
                "true",
                "s3.client.default.read_timeout",
                "1s",
                "s3.client.default.credentials_file",
                server.getCredentialsFile().toString()));
    client = cluster.getClient(1);
    client
        .put(
            "/listings",
            "{\"mappings\":{\"properties\":{\"image\":{\"type\":\"object\",\"enabled\":false}}}}")
        .requireSuccess();
    Documents.writeRange(client, "listings", 0, DOCUMENT_COUNT);
    for (int i = 0; i < LARGE_DOCUMENT_COUNT; i++) {
      client.put("/listings/_doc/large-" + i, generateLargeDocument(i)).requireSuccess();
    }
  }

  @AfterAll
  static void stopProcesses() {
    cluster.close();
    proxy.close();
    server.close();
  }

  @AfterEach
  void clearFaults() throws IOException {
    proxy.setFaultSelector(_ -> Fault.NONE);
    server.writeCredentials(SeaweedFs.SECRET_KEY);
  }

  @Test
  void restoresWholeAfterTimeoutsAndServerErrors() {
    putRepository("faults", "faults", "").requireSuccess();
    List<Fault> faults =
        List.of(Fault.UNAVAILABLE, Fault.LOST_RESPONSE, Fault.TRUNCATED_RESPONSE, Fault.TIMEOUT);
    Queue<String> requests = new ConcurrentLinkedQueue<>();
    AtomicInteger requestCount = new AtomicInteger();
    proxy.setFaultSelector(
        request -> {
          requests.add(request);
          int number = requestCount.incrementAndGet();
          return number % 5 == 0 ? faults.get(number / 5 % faults.size()) : Fault.NONE;
        });

    createSnapshot("faults/one" + WAIT);

    assertRestorable("faults/one");
    assertThat(requests)
        .hasSizeGreaterThan(20)
        .anyMatch(request -> request.contains("partNumber=2"));
  }

  @Test
  @Tag("long")
  void deletionAbortsARunningSnapshotAndSparesTheNextOne() {
    putRepository("deletion", "deletion", "").requireSuccess();
    createSnapshot("deletion/base" + WAIT);
    // The commit check lists the blobs after the snapshot has pinned those that it shares.
    CompletableFuture<Void> blockage = blockRequests("GET .*list-type.*kavra-blobs.*");
    createSnapshot("deletion/aborted");
    blockage.join();
    createSnapshot("deletion/next");

    CompletableFuture<RestResponse> deletion =
        CompletableFuture.supplyAsync(() -> client.delete("/_snapshot/deletion/base,aborted"));
    await().atMost(TIMEOUT).until(() -> client.get("/_snapshot/deletion/aborted").status() == 404);
    proxy.setFaultSelector(_ -> Fault.NONE);
    deletion.join().requireSuccess();

    assertThat(
            client.get("/_snapshot/deletion/_all").requireSuccess().findValuesAsString("snapshot"))
        .containsExactly("next");
    assertRestorable("deletion/next");
  }

  @Test
  @Tag("long")
  void snapshotAndRestoreFinishAfterEveryNodeIsKilled() throws IOException {
    putRepository("killed", "killed", "").requireSuccess();
    CompletableFuture<Void> blockage = blockRequests("PUT .*partNumber=2.*");
    createSnapshot("killed/one");
    blockage.join();
    restartCluster();
    await()
        .atMost(TIMEOUT)
        .until(() -> client.get("/_snapshot/killed/one").body().contains("SUCCESS"));

    blockage = blockRequests("GET .*/kavra-blobs/.*");
    restoreSnapshot("killed/one", "");
    blockage.join();
    restartCluster();

    await().atMost(TIMEOUT).until(() -> client.get("/restored/_count").isSuccess());
    assertRestoredAndDeleteIndex();
  }

  @Test
  void credentialsAppearInNoResponseLogOrClusterMap() throws IOException {
    putRepository("secrets", "secrets", "").requireSuccess();
    List<String> texts = new ArrayList<>();
    texts.add(
        assertRefused(
            putRepository(
                "inline",
                "",
                ",\"access_key\":\"%s\",\"secret_key\":\"%s\""
                    .formatted(SeaweedFs.ACCESS_KEY, SeaweedFs.SECRET_KEY)),
            "credentials are node settings"));
    server.writeCredentials(SeaweedFs.SECRET_KEY + "-expired");
    texts.add(
        assertRefused(client.post("/_snapshot/secrets/_verify", ""), "SignatureDoesNotMatch"));
    server.writeCredentials(SeaweedFs.SECRET_KEY);
    proxy.setFaultSelector(request -> request.startsWith("PUT") ? Fault.FORBIDDEN : Fault.NONE);
    texts.add(client.put("/_snapshot/secrets/one" + WAIT, "").body());
    assertThat(texts.getLast()).contains("AccessDenied");

    for (String path :
        List.of(
            "/_snapshot", "/_snapshot/secrets/_all", "/_kavra/cluster", "/_nodes", "/metrics")) {
      texts.add(client.get(path).body());
    }
    for (LocalNode node : cluster.getLocalCluster().getNodes()) {
      texts.add(Files.readString(node.getLogFile()));
      for (Path file : DurableFiles.listDirectory(node.getDataDirectory())) {
        if (Files.isRegularFile(file) && !file.toString().endsWith(".tmp")) {
          texts.add(Files.readString(file, ISO_8859_1));
        }
      }
    }
    assertThat(texts)
        .noneMatch(
            text -> text.contains(SeaweedFs.ACCESS_KEY) || text.contains(SeaweedFs.SECRET_KEY));
  }

  @Test
  void guideExampleRestoresTheIndex() throws IOException {
    String page =
        Files.readString(ApiTarget.getProjectDirectory().resolve("docs/guide/backups.md"));

    Pattern.compile("(?m)^([A-Z]+) (/\\S+)\\n(\\{.*|)")
        .matcher(page)
        .results()
        .forEach(
            request ->
                client
                    .send(
                        request.group(1),
                        request.group(2),
                        BodyPublishers.ofString(request.group(3)))
                    .requireSuccess());

    assertRestoredAndDeleteIndex();
  }

  @Test
  void refusesBadSettingsWithTheirCause() {
    assertRefused(client.put("/_snapshot/bad", "{\"type\":\"s3\"}"), "[bucket] is required");
    assertRefused(
        client.put("/_snapshot/bad", "{\"type\":\"fs\",\"settings\":{\"bucket\":\"backups\"}}"),
        "unknown repository setting [bucket]");
    assertRefused(
        client.put("/_snapshot/bad", "{\"type\":\"s3\",\"settings\":{\"bucket\":\"a/b\"}}"),
        "a bucket name");
    assertRefused(putRepository("bad", "a/../b", ""), "[base_path]");
    assertRefused(putRepository("bad", "", ",\"client\":\"other\""), "s3.client.other");
    assertRefused(putRepository("bad", "absent", ",\"readonly\":true"), "is not a repository");
  }

  @Test
  void commitWhoseResponseIsLostBeforeAnOutageIsReportedAsASuccess() {
    putRepository("commit", "commit", "").requireSuccess();
    AtomicInteger manifestWriteCount = new AtomicInteger();
    AtomicInteger refusalCount = new AtomicInteger();
    proxy.setFaultSelector(
        request -> {
          if (manifestWriteCount.get() == 2) {
            return refusalCount.incrementAndGet() <= 4 ? Fault.FORBIDDEN : Fault.NONE;
          }
          // The first write of the manifest stores its token.
          return request.matches("PUT .*kavra-snapshots/.*")
                  && manifestWriteCount.incrementAndGet() == 2
              ? Fault.LOST_RESPONSE
              : Fault.NONE;
        });

    createSnapshot("commit/one" + WAIT);

    assertThat(refusalCount).hasValueGreaterThan(4);
    assertRestorable("commit/one");
  }

  /** Times out the requests that match {@code pattern}. The result completes at the first one. */
  private static CompletableFuture<Void> blockRequests(String pattern) {
    CompletableFuture<Void> blockage = new CompletableFuture<>();
    proxy.setFaultSelector(
        request -> {
          if (!request.matches(pattern)) {
            return Fault.NONE;
          }
          blockage.complete(null);
          return Fault.TIMEOUT;
        });
    return blockage.orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
  }

  private void restartCluster() throws IOException {
    cluster.killAll();
    clearFaults();
    cluster.getLocalCluster().start(3);
  }

  private static RestResponse putRepository(String name, String basePath, String moreSettings) {
    return client.put(
        "/_snapshot/" + name,
        "{\"type\":\"s3\",\"settings\":{\"bucket\":\"%s\",\"base_path\":\"%s\",\"buffer_size\":\"5mb\"%s}}"
            .formatted(SeaweedFs.BUCKET, basePath, moreSettings));
  }

  private static void createSnapshot(String target) {
    client.put("/_snapshot/" + target, "{\"indices\":\"listings\"}").requireSuccess();
  }

  private static void restoreSnapshot(String path, String query) {
    client
        .post(
            "/_snapshot/" + path + "/_restore" + query,
            "{\"rename_pattern\":\".+\",\"rename_replacement\":\"restored\"}")
        .requireSuccess();
  }

  private static void assertRestorable(String path) {
    restoreSnapshot(path, WAIT);
    assertRestoredAndDeleteIndex();
  }

  private static void assertRestoredAndDeleteIndex() {
    assertThat(Documents.countBelow(client, "restored", Integer.MAX_VALUE))
        .isEqualTo(DOCUMENT_COUNT);
    assertThat(IntStream.range(0, LARGE_DOCUMENT_COUNT))
        .allMatch(
            i ->
                client.get("/restored/_source/large-" + i).body().equals(generateLargeDocument(i)));
    client.delete("/restored").requireSuccess();
  }

  private static String assertRefused(RestResponse response, String cause) {
    assertThat(response.body()).contains(cause);
    assertThat(response.status()).isEqualTo(400);
    return response.body();
  }

  /** Incompressible, so that a checkpoint has a file of several parts. */
  private static String generateLargeDocument(int seed) {
    byte[] bytes = new byte[200_000];
    new Random(seed).nextBytes(bytes);
    return "{\"image\":{\"data\":\"%s\"}}".formatted(Base64.getEncoder().encodeToString(bytes));
  }
}
