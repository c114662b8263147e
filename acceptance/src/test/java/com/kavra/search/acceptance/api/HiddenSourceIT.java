package com.kavra.search.acceptance.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.client.RestResponse;
import com.kavra.search.server.rest.search.ScrollIdEditor;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Jobs over the fields that a mapping hides from {@code _source}. JSON uses single quotes. */
final class HiddenSourceIT {
  private static final int DOCUMENT_COUNT = 7;
  private static final String EXCLUDES_COST = "{'excludes':['cost']}";

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = TestCluster.start(directory, 2);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          excludes | {'excludes':['cost']}  | {'excludes':['cost']}  |
          includes | {'includes':['title']} | {'includes':['title']} |
          pattern  | {'excludes':['cost']}  | {'excludes':['co*']}   |
          script   | {'excludes':['cost']}  | {'includes':['title']} | ,'script':'ctx._source.n = 1'
          """)
  void reindexCopiesFieldsThatTheDestinationHides(
      String name, String sourceFilter, String destinationFilter, String options) {
    createSource(name, sourceFilter);
    createIndex(name + "-copy", destinationFilter);

    post(
            "/_reindex",
            "{'source':{'index':'%s','size':3},'dest':{'index':'%s-copy'}%s}"
                .formatted(name, name, options == null ? "" : options))
        .requireSuccess();

    assertThat(countMatches(name + "-copy", "cost:5")).isEqualTo(DOCUMENT_COUNT);
    assertThat(post("/" + name + "-copy/_search", "{}").body()).doesNotContain("cost");
  }

  @Test
  void reindexIsRefusedIfTheDestinationWouldShowTheFields() {
    createSource("refused-hidden", EXCLUDES_COST);
    createSource("refused-plain", "{}");
    createIndex("showing", "{'excludes':['margin']}");

    for (String destination : new String[] {"showing", "missing"}) {
      RestResponse response =
          post(
              "/_reindex",
              "{'source':{'index':'refused-*'},'dest':{'index':'%s'}}".formatted(destination));

      assertThat(response.status()).isEqualTo(400);
      assertThat(response.body()).contains("[refused-hidden]", "cost", "[source._source]");
    }
    assertThat(countMatches("showing", "*")).isZero();
    assertThat(cluster.getClient(0).get("/missing").status()).isEqualTo(404);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {"excluded | {'excludes':'cost'}", "unlisted | ['title']"})
  void reindexDropsFieldsThatTheRequestOmits(String name, String selection) {
    createSource(name, EXCLUDES_COST);

    post(
            "/_reindex",
            "{'source':{'index':'%s','_source':%s},'dest':{'index':'%s-copy'}}"
                .formatted(name, selection, name))
        .requireSuccess();

    assertThat(countMatches(name + "-copy", "title:lamp")).isEqualTo(DOCUMENT_COUNT);
    assertThat(countMatches(name + "-copy", "cost:5")).isZero();
  }

  @Test
  void updateByQueryKeepsTheFields() {
    createSource("updated", EXCLUDES_COST);

    post("/updated/_update_by_query", "{}").requireSuccess();
    post("/updated/_update_by_query", "{'script':'ctx._source.title = 7'}").requireSuccess();

    assertThat(countMatches("updated", "cost:5")).isEqualTo(DOCUMENT_COUNT);
  }

  @Test
  void searchCannotRequestTheFields() {
    createSource("searched", EXCLUDES_COST);

    assertThat(post("/searched/_search", "{'_hidden_source':true}").status()).isEqualTo(400);
    String scrollId =
        ScrollIdEditor.editSearch(
            post("/searched/_search?scroll=1m", "{'size':1}")
                .requireSuccess()
                .get("_scroll_id")
                .asString(),
            body -> body.put("_hidden_source", true));
    assertThat(post("/_search/scroll", "{'scroll_id':'" + scrollId + "'}").getErrorReason())
        .contains("_hidden_source");
  }

  private static void createSource(String index, String sourceFilter) {
    createIndex(index, sourceFilter);
    for (int id = 0; id < DOCUMENT_COUNT; id++) {
      post("/" + index + "/_doc/" + id, "{'title':'lamp','cost':5}").requireSuccess();
    }
  }

  private static void createIndex(String index, String sourceFilter) {
    String definition =
        "{'settings':{'number_of_shards':2,'number_of_replicas':0},'mappings':{'_source':%s}}";
    cluster
        .getClient(0)
        .put("/" + index, definition.formatted(sourceFilter).replace('\'', '"'))
        .requireSuccess();
  }

  private static int countMatches(String index, String query) {
    return post("/" + index + "/_count?q=" + query, "").requireSuccess().get("count").asInt();
  }

  private static RestResponse post(String path, String json) {
    return cluster.getClient(0).post(path, json.replace('\'', '"'));
  }
}
