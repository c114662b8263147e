package com.kavra.search.acceptance.faults.workload;

import com.kavra.search.cli.client.RestClient;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Rewrites large documents that no recorded read matches. Their volume causes the flushes, merges,
 * checkpoints and log truncations that the small recorded documents would not. Confined to one
 * thread.
 */
record FillerLoader(List<RestClient> clients, String indexName, RandomGenerator random) {
  private static final int DOCUMENT_COUNT = 3000;
  private static final int DOCUMENTS_PER_BULK = 50;
  private static final int WORDS_PER_DOCUMENT = 800;
  private static final int VOCABULARY_SIZE = 20_000;

  void sendBulk() {
    StringBuilder body = new StringBuilder();
    for (int i = 0; i < DOCUMENTS_PER_BULK; i++) {
      body.append("{\"index\":{\"_id\":\"filler-").append(random.nextInt(DOCUMENT_COUNT));
      body.append("\"}}\n{\"title\":\"filler");
      random
          .ints(WORDS_PER_DOCUMENT, 0, VOCABULARY_SIZE)
          .forEach(word -> body.append(' ').append(word));
      body.append("\"}\n");
    }
    try {
      clients
          .get(random.nextInt(clients.size()))
          .post("/" + indexName + "/_bulk?timeout=1s", body.toString());
    } catch (UncheckedIOException _) {
      // The node is down or paused. No check depends on these documents.
    }
  }
}
