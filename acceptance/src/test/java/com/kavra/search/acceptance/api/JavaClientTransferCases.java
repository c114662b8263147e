package com.kavra.search.acceptance.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.opensearch.client.json.JsonData;
import org.opensearch.client.opensearch.OpenSearchClient;
import org.opensearch.client.opensearch._helpers.bulk.BulkIngester;
import org.opensearch.client.opensearch._types.Refresh;
import org.opensearch.client.opensearch.core.UpdateByQueryRequest;
import org.opensearch.client.opensearch.core.search.SearchResult;

/** The tests of {@link JavaClientIT} that load, read, delete or back up a whole index. */
interface JavaClientTransferCases {
  record Item(int number) {}

  OpenSearchClient getClient();

  @Test
  default void ingestsScrollsAndDeletesByQuery() throws IOException {
    OpenSearchClient client = getClient();
    List<Item> items = ingestItems("ingested", 2500);

    List<Item> scrolledItems = new ArrayList<>();
    SearchResult<Item> page =
        client.search(s -> s.index("ingested").scroll(t -> t.time("1m")), Item.class);
    while (!page.hits().hits().isEmpty()) {
      page.hits().hits().forEach(hit -> scrolledItems.add(hit.source()));
      String scrollId = page.scrollId();
      page = client.scroll(s -> s.scrollId(scrollId).scroll(t -> t.time("1m")), Item.class);
    }
    String lastScrollId = page.scrollId();
    assertThat(scrolledItems).containsExactlyInAnyOrderElementsOf(items);
    assertThat(client.clearScroll(c -> c.scrollId(lastScrollId)).succeeded()).isTrue();

    var deletion =
        client.deleteByQuery(
            d ->
                d.index("ingested")
                    .query(q -> q.range(r -> r.field("number").gte(JsonData.of(100)))));
    client.indices().refresh(r -> r.index("ingested"));
    assertThat(deletion.deleted()).isEqualTo(2400);
    assertThat(deletion.failures()).isEmpty();
    assertThat(client.count(c -> c.index("ingested")).count()).isEqualTo(100);
  }

  @Test
  default void runsJobsAsTasks() throws IOException {
    OpenSearchClient client = getClient();
    ingestItems("job-source", 4);
    assertThat(
            client
                .reindex(
                    r ->
                        r.source(s -> s.index("job-source"))
                            .dest(d -> d.index("job-copy"))
                            .refresh(Refresh.True))
                .created())
        .isEqualTo(4);
    UpdateByQueryRequest update =
        UpdateByQueryRequest.of(
            u ->
                u.index("job-copy")
                    .scrollSize(1)
                    .requestsPerSecond(0.01f)
                    .waitForCompletion(false));

    String firstTask = client.updateByQuery(update).task();
    assertThat(client.tasks().list(l -> l.actions("*byquery")).nodes().values())
        .anyMatch(node -> node.tasks().containsKey(firstTask));
    client.updateByQueryRethrottle(r -> r.taskId(firstTask).requestsPerSecond(-1f));
    assertThat(
            client
                .tasks()
                .get(g -> g.taskId(firstTask).waitForCompletion(true))
                .response()
                .updated())
        .isEqualTo(4);

    String secondTask = client.updateByQuery(update).task();
    client.tasks().cancel(c -> c.taskId(secondTask).waitForCompletion(true));
    assertThat(client.tasks().get(g -> g.taskId(secondTask)).task().cancelled()).isTrue();
  }

  @Test
  default void takesAndRestoresASnapshot() throws IOException {
    var snapshots = getClient().snapshot();
    ingestItems("saved", 3);
    snapshots.createRepository(r -> r.name("main").type("fs").settings(s -> s.location("java")));
    assertThat(snapshots.getRepository().get("main").settings().location()).isEqualTo("java");
    assertThat(snapshots.verifyRepository(v -> v.repository("main")).nodes())
        .hasSize(getClient().cluster().health().numberOfNodes());

    var created =
        snapshots.create(
            c -> c.repository("main").snapshot("first").indices("saved").waitForCompletion(true));
    assertThat(created.snapshot().state()).isEqualTo("SUCCESS");
    assertThat(snapshots.get(g -> g.repository("main").snapshot("_all")).snapshots())
        .extracting(s -> s.snapshot(), s -> s.indices())
        .containsExactly(tuple("first", List.of("saved")));
    assertThat(snapshots.status(s -> s.repository("main").snapshot("first")).snapshots())
        .extracting(s -> s.snapshot(), s -> s.state())
        .containsExactly(tuple("first", "SUCCESS"));

    var restored =
        snapshots.restore(
            r ->
                r.repository("main")
                    .snapshot("first")
                    .renamePattern("saved")
                    .renameReplacement("restored")
                    .waitForCompletion(true));
    assertThat(restored.snapshot().indices()).containsExactly("restored");
    assertThat(getClient().count(c -> c.index("restored")).count()).isEqualTo(3);

    snapshots.delete(d -> d.repository("main").snapshot("first"));
    assertThat(snapshots.get(g -> g.repository("main").snapshot("_all")).snapshots()).isEmpty();
    snapshots.deleteRepository(d -> d.name("main"));
    assertThat(snapshots.getRepository().result()).isEmpty();
  }

  /** Uses the client's bulk helper with its default options. */
  private List<Item> ingestItems(String index, int itemCount) throws IOException {
    List<Item> items = IntStream.range(0, itemCount).mapToObj(Item::new).toList();
    try (BulkIngester<Void> ingester = BulkIngester.of(b -> b.client(getClient()))) {
      items.forEach(item -> ingester.add(o -> o.index(i -> i.index(index).document(item))));
    }
    getClient().indices().refresh(r -> r.index(index));
    return items;
  }
}
