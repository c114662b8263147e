package com.kavra.search.acceptance.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.kavra.search.acceptance.PreviousRelease;
import com.kavra.search.acceptance.storage.BoundaryWrites;
import com.kavra.search.acceptance.storage.GeneratedWrites;
import com.kavra.search.acceptance.upgrade.MixedCluster.Release;
import com.kavra.search.cli.local.LocalNode;
import com.kavra.search.client.RestClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Compares the digests of replicas that apply one log, two with the previous release and one
 * without.
 */
@Tag("long")
@EnabledIfSystemProperty(named = PreviousRelease.PROPERTY, matches = ".+")
final class MixedDigestIT {
  private static final int NODE_COUNT = 3;

  @Test
  void digestsAreEqualAfterTheWritesAndAfterAReplay(@TempDir Path directory) throws IOException {
    try (var cluster = new MixedCluster(directory, NODE_COUNT)) {
      LocalNode upgradedNode = cluster.getNodes().getLast();
      for (LocalNode node : cluster.getNodes()) {
        cluster.launchNode(node, node.equals(upgradedNode) ? Release.CURRENT : Release.PREVIOUS);
      }
      cluster.waitUntilGreen();
      RestClient client = cluster.getClients().getFirst();

      GeneratedWrites.sendWrites(client, /* seed= */ 1);
      BoundaryWrites.sendWrites(client);
      cluster.waitUntilGreen();
      assertDigestsAreEqual(client);

      upgradedNode.kill();
      cluster.launchNode(upgradedNode, Release.CURRENT);
      cluster.waitUntilGreen();
      assertDigestsAreEqual(client);
    }
  }

  private static void assertDigestsAreEqual(RestClient client) {
    client.post("/_kavra/comparisons", "").requireSuccess();
    JsonNode report =
        await()
            .atMost(Duration.ofMinutes(3))
            .until(
                () -> client.get("/_kavra/comparisons").requireSuccess(),
                response -> response.path("completed").asBoolean());

    assertThat(report.required("shards"))
        .isNotEmpty()
        .allSatisfy(
            shard -> {
              assertThat(shard.at("/last_result/outcome").asString()).isEqualTo("equal");
              assertThat(shard.at("/last_result/replicas")).hasSize(NODE_COUNT);
            });
  }
}
