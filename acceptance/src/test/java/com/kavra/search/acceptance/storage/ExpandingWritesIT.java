package com.kavra.search.acceptance.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.acceptance.Documents;
import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Writes that are small on the wire and large on a replica end no node, also after a restart. */
final class ExpandingWritesIT {
  private static final int UPDATE_COUNT = 1_000;

  @Test
  void nodeSurvivesAndRecoversEveryAcknowledgedWrite(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = TestCluster.start(directory, 1)) {
      RestClient client = cluster.getClient(0);
      client.put("/shop", ExpandingEntry.INDEX_DEFINITION).requireSuccess();
      String text = Documents.joinNumbered(150_000, "w%d", " ");
      client.put("/shop/_doc/1", "{\"text\": \"" + text + "\", \"tag\": \"a\"}").requireSuccess();

      RestResponse wide = client.put("/shop/_doc/2", "{\"wide\": \"" + text.repeat(13) + "\"}");
      String updates =
          Documents.joinNumbered(
              UPDATE_COUNT, "{\"update\": {\"_id\": \"1\"}}\n{\"doc\": {\"tag\": \"t%d\"}}\n", "");
      List<Integer> statuses =
          client
              .post("/shop/_bulk?timeout=5s", updates)
              .requireSuccess()
              .get("items")
              .valueStream()
              .map(item -> item.at("/update/status").asInt())
              .toList();
      cluster.killAll();
      cluster.getLocalCluster().start(1);

      assertThat(wide.status()).as(wide.body()).isEqualTo(413);
      assertThat(client.get("/shop/_doc/2").status()).isEqualTo(404);
      assertThat(statuses).startsWith(200).isSubsetOf(200, 429).isSorted();
      assertThat(client.get("/shop/_doc/1?_source=false").requireSuccess().get("_version").asInt())
          .isEqualTo(1 + Collections.frequency(statuses, 200));
    }
  }
}
