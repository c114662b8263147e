package com.kavra.search.benchmark.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.benchmark.FakeServer;
import com.kavra.search.benchmark.FakeServer.Reply;
import com.kavra.search.benchmark.http.ClusterClient;
import com.kavra.search.benchmark.workload.Corpus;
import com.kavra.search.benchmark.workload.ListingGenerator;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

final class BulkLoaderTest {
  private static final Reply STORED = new Reply(200, "{\"items\":[{\"index\":{\"status\":201}}]}");

  private final List<String> requestBodies = new CopyOnWriteArrayList<>();

  @Test
  void repeatsARequestAfterAClosedConnectionOrAServerError() throws IOException {
    loadOneListing(new Reply(0, ""), new Reply(504, "timeout"), new Reply(429, "busy"), STORED);

    assertThat(requestBodies).hasSize(4).containsOnly(requestBodies.getFirst());
  }

  @Test
  void failsAtAClientError() {
    assertThatThrownBy(() -> loadOneListing(new Reply(400, "malformed"), STORED))
        .hasMessageContaining("returned 400: malformed");
    assertThat(requestBodies).hasSize(1);
  }

  private void loadOneListing(Reply... replies) throws IOException {
    try (FakeServer server =
        new FakeServer(
            (_, body) -> {
              requestBodies.add(body);
              return replies[requestBodies.size() - 1];
            })) {
      new BulkLoader(new ClusterClient(List.of(server.getUrl())), "listings")
          .loadRows(new ListingGenerator(new Corpus(1, 1_000, 10, 1), 0), 0, 1);
    }
  }
}
