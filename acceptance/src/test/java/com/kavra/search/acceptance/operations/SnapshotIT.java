package com.kavra.search.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.kavra.search.acceptance.Documents;
import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.hc.core5.http.HttpHost;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.opensearch.client.opensearch.OpenSearchClient;
import org.opensearch.client.transport.OpenSearchTransport;
import org.opensearch.client.transport.httpclient5.ApacheHttpClient5TransportBuilder;
import tools.jackson.databind.JsonNode;

/** Snapshots of a three-node cluster, restored into it and into a single node. */
final class SnapshotIT {
  private static final String WAIT = "?wait_for_completion=true";

  /** More than a chunk of the write buffer for each of two shards, so that both have a segment. */
  private static final int DOCUMENT_COUNT = 80_000;

  @TempDir static Path directory;
  private static TestCluster source;
  private static TestCluster target;

  @BeforeAll
  static void startClusters() throws IOException {
    Map<String, String> properties = Map.of("path.repo", directory.resolve("shared").toString());
    source = TestCluster.start(directory.resolve("source"), 3, properties);
    target = TestCluster.start(directory.resolve("target"), 1, properties);
  }

  @AfterAll
  static void stopClusters() {
    source.close();
    target.close();
  }

  @Test
  void incrementalSnapshotRestoresIntoAnotherClusterAfterItsBaseIsDeleted() {
    RestClient client = source.getClient(1);
    client
        .put(
            "/listings",
            "{\"settings\":{\"number_of_shards\":2,\"partitions_per_generation\":4},\"aliases\":{\"live\":{}}}")
        .requireSuccess();
    for (int id = 0; id < DOCUMENT_COUNT; id += 10_000) {
      Documents.writeRange(client, "listings", id, id + 10_000);
    }
    client.post("/_kavra/listings/rollover", "").requireSuccess();
    putRepository(client, "main", "").requireSuccess();
    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> {
              Documents.writeRange(client, "listings", 0, 10);
              return source.getLocalCluster().getNodes().stream()
                  .flatMap(
                      node ->
                          node.getClient()
                              .get("/_kavra/stats")
                              .requireSuccess()
                              .get("replicas")
                              .valueStream())
                  .noneMatch(
                      replica ->
                          replica.get("index").asString().equals("listings")
                              && replica.get("segments").asInt() == 0);
            });
    client.put("/_snapshot/main/first" + WAIT, "{\"indices\":\"listings\"}").requireSuccess();
    Documents.writeRange(client, "listings", DOCUMENT_COUNT - 100, DOCUMENT_COUNT + 100);
    client
        .put(
            "/_snapshot/main/second" + WAIT,
            "{\"indices\":[\"live\"],\"metadata\":{\"by\":\"test\"}}")
        .requireSuccess();
    Documents.writeRange(client, "listings", DOCUMENT_COUNT + 100, DOCUMENT_COUNT + 200);

    JsonNode sizes =
        client.get("/_snapshot/main/second/_status").requireSuccess().at("/snapshots/0/stats");
    assertThat(
            sizes.at("/total/size_in_bytes").asLong()
                - sizes.at("/incremental/size_in_bytes").asLong())
        .as("shared bytes in %s", sizes)
        .isGreaterThan(1 << 20);
    client.delete("/_snapshot/main/first").requireSuccess();

    RestClient other = target.getClient(0);
    putRepository(other, "main", ",\"readonly\":true").requireSuccess();
    assertThat(other.get("/_snapshot/main/_all").requireSuccess().get("snapshots"))
        .singleElement()
        .satisfies(
            snapshot -> assertThat(snapshot.at("/metadata/by").asString()).isEqualTo("test"));
    assertThat(other.delete("/_snapshot/main/second").status()).isEqualTo(400);
    other
        .post(
            "/_snapshot/main/second/_restore" + WAIT,
            "{\"rename_pattern\":\"(.+)\",\"rename_replacement\":\"restored-$1\",\"index_settings\":{\"number_of_replicas\":0}}")
        .requireSuccess();
    assertThat(Documents.countBelow(other, "live", Integer.MAX_VALUE))
        .isEqualTo(DOCUMENT_COUNT + 100);
    assertThat(other.get("/restored-listings/_doc/79999").requireSuccess().get("_version").asInt())
        .isEqualTo(2);
    Documents.writeRange(other, "restored-listings", DOCUMENT_COUNT - 500, DOCUMENT_COUNT + 500);
    assertThat(Documents.countBelow(other, "live", Integer.MAX_VALUE))
        .isEqualTo(DOCUMENT_COUNT + 500);
  }

  @Test
  @Tag("long")
  void snapshotFinishesAfterEveryNodeIsKilledAndADeletionAbortsOne() throws IOException {
    RestClient client = source.getClient(2);
    Documents.writeRange(client, "slow", 0, 2000);
    putRepository(client, "slow", ",\"max_snapshot_bytes_per_sec\":\"50kb\"").requireSuccess();
    client.put("/_snapshot/slow/aborted", "{\"indices\":\"slow\"}").requireSuccess();
    assertThat(
            client.get("/_snapshot/_status").requireSuccess().at("/snapshots/0/state").asString())
        .isEqualTo("STARTED");
    client.delete("/_snapshot/slow/aborted").requireSuccess();
    assertThat(client.get("/_snapshot/slow/aborted").status()).isEqualTo(404);

    client.put("/_snapshot/slow/resumed", "{\"indices\":\"slow\"}").requireSuccess();
    await()
        .until(
            () ->
                client
                        .get("/_snapshot/slow/_status")
                        .requireSuccess()
                        .at("/snapshots/0/stats/incremental/size_in_bytes")
                        .asLong()
                    > 0);
    source.killAll();
    source.getLocalCluster().start(3);
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> client.get("/_snapshot/slow/resumed").body().contains("SUCCESS"));
    client.delete("/slow").requireSuccess();
    client.post("/_snapshot/slow/resumed/_restore" + WAIT, "").requireSuccess();
    assertThat(Documents.countBelow(client, "slow", Integer.MAX_VALUE)).isEqualTo(2000);

    client.delete("/_snapshot/slow/resumed").requireSuccess();
    assertThat(listFiles("slow")).isEmpty();
  }

  @Test
  void damagedBlobFailsTheRestoreAndLeavesNoIndex() throws IOException {
    RestClient client = source.getClient(0);
    Documents.writeRange(client, "damaged", 0, 100);
    putRepository(client, "damaged", "").requireSuccess();
    client.put("/_snapshot/damaged/one" + WAIT, "{\"indices\":\"damaged\"}").requireSuccess();
    client.delete("/damaged").requireSuccess();
    Path blob = listFiles("damaged/kavra-blobs").getFirst();
    byte[] bytes = Files.readAllBytes(blob);
    bytes[bytes.length / 2] ^= 1;
    Files.write(blob, bytes);

    assertError(
        client.post("/_snapshot/damaged/one/_restore" + WAIT, ""), 500, "fails its checksum");
    assertThat(client.get("/damaged").status()).isEqualTo(404);
  }

  @Test
  void restoreAndDeletionCountAnUnmountedRepositoryAsAFailure() throws IOException {
    RestClient client = target.getClient(0);
    putRepository(client, "unmounted", "").requireSuccess();
    Files.move(directory.resolve("shared/unmounted"), directory.resolve("shared/moved"));

    for (Supplier<RestResponse> request :
        List.<Supplier<RestResponse>>of(
            () -> client.post("/_snapshot/unmounted/one/_restore", ""),
            () -> client.delete("/_snapshot/unmounted/one"))) {
      long startMillis = System.currentTimeMillis();
      assertError(request.get(), 500, "NoSuchFileException");
      assertThat(
              client
                  .get("/_kavra/stats")
                  .requireSuccess()
                  .at("/cluster/last_failed_snapshot_job_millis")
                  .asLong())
          .isGreaterThanOrEqualTo(startMillis);
    }
  }

  @Test
  void refusesBadRequestsWithTheirCause() throws IOException {
    RestClient client = target.getClient(0);
    Documents.writeRange(client, "small", 0, 1);
    putRepository(client, "errors", "").requireSuccess();
    client.put("/_snapshot/errors/one" + WAIT, "{\"indices\":\"small\"}").requireSuccess();
    Files.createSymbolicLink(directory.resolve("shared/link"), directory.resolve("target"));

    assertError(
        client.put(
            "/_snapshot/bad", "{\"type\":\"fs\",\"settings\":{\"location\":\"../outside\"}}"),
        400,
        "path.repo");
    assertError(putRepository(client, "link", ""), 400, "path.repo");
    assertError(client.put("/_snapshot/bad", "{\"type\":\"hdfs\"}"), 400, "must be fs or s3");
    assertError(
        putRepository(client, "bad", ",\"max_restore_bytes_per_sec\":\"fast\""), 400, "[fast]");
    assertError(client.put("/_snapshot/bad/one", ""), 404, "repository_missing_exception");
    assertError(client.put("/_snapshot/errors/one", ""), 400, "already exists");
    assertError(client.put("/_snapshot/errors/Two", ""), 400, "lowercase");
    assertError(client.put("/_snapshot/errors/two", "{\"indices\":\"absent\"}"), 404, "[absent]");
    assertError(client.delete("/_snapshot/errors/two"), 404, "snapshot_missing_exception");
    assertError(
        client.post("/_snapshot/errors/one/_restore", ""), 400, "index [small] already exists");
    assertError(
        client.post(
            "/_snapshot/errors/one/_restore",
            "{\"rename_pattern\":\"(\",\"rename_replacement\":\"x\"}"),
        400,
        "rename_pattern");
  }

  @Test
  void javaClientReadsEveryResponse() throws IOException {
    Documents.writeRange(target.getClient(0), "typed", 0, 10);
    try (OpenSearchTransport transport =
        ApacheHttpClient5TransportBuilder.builder(
                HttpHost.create(URI.create(target.getNode(0).getUrl())))
            .build()) {
      OpenSearchClient client = new OpenSearchClient(transport);
      var snapshots = client.snapshot();
      snapshots.createRepository(
          request ->
              request.name("typed").type("fs").settings(settings -> settings.location("typed")));
      assertThat(snapshots.getRepository(request -> request.name("typed")).result())
          .containsOnlyKeys("typed");
      assertThat(snapshots.verifyRepository(request -> request.repository("typed")).nodes())
          .hasSize(1);
      assertThat(
              snapshots
                  .create(
                      request ->
                          request
                              .repository("typed")
                              .snapshot("one")
                              .indices("typed")
                              .waitForCompletion(true))
                  .snapshot()
                  .state())
          .isEqualTo("SUCCESS");
      assertThat(snapshots.get(request -> request.repository("typed").snapshot("o*")).snapshots())
          .hasSize(1);
      assertThat(
              snapshots
                  .status(request -> request.repository("typed").snapshot("one"))
                  .snapshots()
                  .getFirst()
                  .indices())
          .containsOnlyKeys("typed");
      snapshots.restore(
          request ->
              request
                  .repository("typed")
                  .snapshot("one")
                  .renamePattern("typed")
                  .renameReplacement("retyped")
                  .waitForCompletion(true));
      assertThat(
              client
                  .search(request -> request.index("retyped").size(0).profile(true), Void.class)
                  .profile()
                  .shards())
          .hasSize(1);
      assertThat(
              snapshots
                  .delete(request -> request.repository("typed").snapshot("one"))
                  .acknowledged())
          .isTrue();
    }
  }

  private static RestResponse putRepository(RestClient client, String name, String moreSettings) {
    return client.put(
        "/_snapshot/" + name,
        "{\"type\":\"fs\",\"settings\":{\"location\":\"%s\"%s}}".formatted(name, moreSettings));
  }

  private static List<Path> listFiles(String location) throws IOException {
    try (Stream<Path> paths = Files.walk(directory.resolve("shared").resolve(location))) {
      return paths.filter(Files::isRegularFile).toList();
    }
  }

  private static void assertError(RestResponse response, int status, String text) {
    assertThat(response.body()).contains(text);
    assertThat(response.status()).as(response.body()).isEqualTo(status);
  }
}
