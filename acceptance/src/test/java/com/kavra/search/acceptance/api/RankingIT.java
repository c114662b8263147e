package com.kavra.search.acceptance.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.client.RestResponse;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/**
 * Ranking features in combination with moves, aliases and paging. JSON arguments use single quotes.
 */
final class RankingIT {
  private static final String SIMILAR =
      "'query':{'more_like_this':{'like':{'_id':'0'},'min_term_freq':1,'_name':'similar'}}";

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = TestCluster.start(directory, 3);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void seedGivesOneOrderOnEveryNodeAndPage() {
    createIndex("random");
    String search =
        "{'from':%d,'size':%d,'query':{'function_score':{'random_score':{'seed':%d,'field':'_seq_no'}}}}";
    List<String> expected = listIds(postJson(0, "/random/_search", search.formatted(0, 60, 7)));
    List<String> paged = new ArrayList<>();
    Random random = new Random(1);
    int moveCount = 0;
    for (int page = 0; page < 12; page++) {
      moveCount += cluster.tryStartRandomMove("random", random) ? 1 : 0;
      postJson(0, "/random/_doc/" + page, "{'title':'changed'}").requireSuccess();
      paged.addAll(
          listIds(postJson(page % 3, "/random/_search", search.formatted(5 * page, 5, 7))));
    }

    assertThat(moveCount).isPositive();
    assertThat(paged)
        .hasSize(60)
        .isEqualTo(expected)
        .isNotEqualTo(listIds(postJson(0, "/random/_search", search.formatted(0, 60, 8))));
  }

  @Test
  void unseededScoreOfACollapsedHitEqualsThatOfItsInnerHit() {
    createIndex("unseeded");

    JsonNode hit =
        postJson(
                0,
                "/unseeded/_search",
                "{'query':{'function_score':{'random_score':{}}},'collapse':{'field':'price','inner_hits':{'name':'group'}}}")
            .requireSuccess()
            .at("/hits/hits/0");

    assertThat(hit.at("/inner_hits/group/hits/hits/0/_score").asDouble())
        .isEqualTo(hit.get("_score").asDouble());
  }

  @Test
  void aliasFilterRestrictsTheHitsButNotTheExample() {
    createIndex("filtered");
    RestResponse response = postJson(1, "/filtered-expensive/_search", "{" + SIMILAR + "}");

    assertThat(listIds(response)).containsExactlyInAnyOrder("48", "54");
    assertThat(response.parseJson().at("/hits/hits/0/matched_queries/0").asString())
        .isEqualTo("similar");
  }

  @Test
  void pointInTimeKeepsItsVersionOfTheExample() {
    createIndex("pinned");
    String id = createPointInTime("pinned");
    postJson(0, "/pinned/_doc/0", "{'title':'changed'}").requireSuccess();

    assertThat(listIds(postJson(1, "/_search", "{'pit':{'id':'" + id + "'}," + SIMILAR + "}")))
        .hasSize(9);
    assertThat(listIds(postJson(1, "/pinned/_search", "{" + SIMILAR + "}"))).isEmpty();
  }

  @Test
  void aliasFilterOfAPointInTimeDoesNotRestrictTheExample() {
    createIndex("both");
    String id = createPointInTime("both-expensive");

    assertThat(listIds(postJson(1, "/_search", "{'pit':{'id':'" + id + "'}," + SIMILAR + "}")))
        .containsExactlyInAnyOrder("48", "54");
  }

  @Test
  void aliasFilterRefusesAName() {
    createIndex("named");

    assertThat(
            postJson(
                    0,
                    "/_aliases",
                    "{'actions':[{'add':{'index':'named','alias':'all','filter':{'match_all':{'_name':'a'}}}}]}")
                .body())
        .contains("[filter] does not support [_name]");
  }

  @Test
  void seedKeepsItsOrderWhenTheFieldIsWidened() {
    createIndex("widened");
    String search =
        "{'query':{'function_score':{'query':{'exists':{'field':'title'}},'random_score':{'seed':1,'field':'price'}}}}";
    List<String> expected = listIds(postJson(0, "/widened/_search", search));
    postJson(0, "/widened/_doc/fraction", "{'price':0.5}").requireSuccess();

    assertThat(listIds(postJson(0, "/widened/_search", search))).hasSize(10).isEqualTo(expected);
  }

  @Test
  void requestsWithSeveralPagesRefuseMoreLikeThis() {
    createIndex("paged");
    for (String endpoint : List.of("_search?scroll=1m", "_delete_by_query")) {
      assertThat(postJson(2, "/paged/" + endpoint, "{" + SIMILAR + "}").body())
          .contains("does not support [more_like_this]");
    }
  }

  @Test
  void unseededScoresDescendAcrossThePagesOfAScroll() {
    createIndex("scrolled");
    JsonNode page =
        postJson(
                0,
                "/scrolled/_search?scroll=1m",
                "{'size':5,'sort':'_score','query':{'function_score':{'random_score':{}}}}")
            .requireSuccess();
    List<Double> scores = new ArrayList<>();
    while (!page.at("/hits/hits").isEmpty()) {
      page.at("/hits/hits").forEach(hit -> scores.add(hit.get("_score").asDouble()));
      page =
          postJson(
                  scores.size() % 3,
                  "/_search/scroll",
                  "{'scroll':'1m','scroll_id':%s}".formatted(page.get("_scroll_id")))
              .requireSuccess();
    }

    assertThat(scores.reversed()).hasSize(60).isSorted();
  }

  @Test
  void jobProcessesTheUnseededSampleThatItCounted() {
    createIndex("sampled");
    for (int run = 0; run < 5; run++) {
      JsonNode result =
          postJson(
                  0,
                  "/sampled/_update_by_query?scroll_size=5",
                  "{'query':{'function_score':{'random_score':{},'min_score':0.5}}}")
              .requireSuccess();

      assertThat(result.get("updated").asInt()).isEqualTo(result.get("total").asInt());
    }
  }

  /** The expected scores follow from BM25 with 4 documents and 7 values in the field. */
  @Test
  void similarityOfKeywordsDependsOnTheMeanValueCountAndTheIndexSize() {
    cluster
        .getClient(0)
        .put("/tagged", "{\"mappings\":{\"properties\":{\"tags\":{\"type\":\"keyword\"}}}}")
        .requireSuccess();
    List<String> tags = List.of("'a','b'", "'a','b','c'", "'a'", "'d'", "", "");
    for (int id = 0; id < tags.size(); id++) {
      postJson(0, "/tagged/_doc/" + id, "{'tags':[" + tags.get(id) + "]}").requireSuccess();
    }
    String search =
        "{'query':{'more_like_this':{'fields':['tags'],'like':{'_id':'0'},'min_term_freq':1,'min_doc_freq':1,'boost_terms':%d}}}";
    double saturation = 1 / (1 + 1.2 * (0.25 + 0.75 * 4 / 7));
    double rareBoost = (1 + Math.log(7.0 / 3)) / (1 + Math.log(7.0 / 4));

    for (int boostTerms : List.of(0, 1)) {
      assertThat(
              postJson(0, "/tagged/_search", search.formatted(boostTerms))
                  .requireSuccess()
                  .at("/hits/max_score")
                  .asDouble())
          .isCloseTo(
              saturation
                  * (Math.log1p(1.5 / 3.5) + Math.log(2) * (boostTerms == 0 ? 1 : rareBoost)),
              within(1e-6));
    }
  }

  @Test
  void similarTextIsSearchedInTheFieldWhereEachWordIsMostFrequent() {
    createIndex(
        "described",
        "'title':{'type':'text'},'description':{'type':'text'}",
        "{'title':'table','description':'oak'}",
        "{'title':'chair','description':'oak table'}",
        "{'title':'oak','description':'sofa'}",
        "{'title':'table'}");
    String search =
        "{'sort':'_id','query':{'more_like_this':{'fields':[%s],'like':'%s','min_term_freq':1,'min_doc_freq':1}}}";

    for (String fields : List.of("'title','description'", "'description','title'")) {
      assertThat(listIds(postJson(0, "/described/_search", search.formatted(fields, "oak"))))
          .containsExactly("0", "1");
      assertThat(listIds(postJson(0, "/described/_search", search.formatted(fields, "table sofa"))))
          .containsExactly("0", "2", "3");
    }
  }

  @Test
  void prefixOfSeveralWordsMatchesShingles() {
    List<String> titles =
        List.of("quick brown fox", "the quick bear", "brown quick", "quick", "quickly brown");
    createIndex(
        "typed",
        "'title':{'type':'search_as_you_type'}",
        titles.stream().map("{'title':'%s'}"::formatted).toArray(String[]::new));

    for (String text : List.of("quick brown fox", "the quick bear", "brown quick ")) {
      for (int length = 1; length <= text.length(); length++) {
        String prefix = text.substring(0, length);
        String search = "{'sort':'_id','query':{'prefix':{'title':'%s'}}}".formatted(prefix);
        assertThat(listIds(postJson(0, "/typed/_search", search)))
            .as(prefix)
            .isEqualTo(
                IntStream.range(0, titles.size())
                    .filter(id -> (" " + titles.get(id) + " ").contains(" " + prefix))
                    .mapToObj(Integer::toString)
                    .toList());
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          keywords | 'keyword' | ['red','blue'] | 'red'
          numbers | 'long' | [2,1] | 2
          normalized | 'keyword','normalizer':'phone' | '0000123' | '456'
          """)
  void innerHitsAreTheDocumentsOfTheCollapsedGroup(
      String index, String type, String firstValue, String secondValue) {
    createIndex(
        index,
        "'group':{'type':%s}".formatted(type),
        Stream.of(firstValue, secondValue, secondValue)
            .map("{'group':%s}"::formatted)
            .toArray(String[]::new));

    JsonNode hits =
        postJson(
                0,
                "/" + index + "/_search",
                "{'sort':'_id','collapse':{'field':'group','inner_hits':{'name':'members','sort':'_id'}}}")
            .requireSuccess()
            .at("/hits/hits");

    assertThat(hits.valueStream().map(hit -> hit.get("inner_hits").findValuesAsString("_id")))
        .containsExactly(List.of("0"), List.of("1", "2"));
  }

  /** The ids count from 0. The normalizer {@code phone} is not idempotent. */
  private static void createIndex(String name, String properties, String... sources) {
    String definition =
        """
        {'mappings':{'properties':{%s}},'settings':{'analysis':{
          'char_filter':{'prefix':{'type':'pattern_replace','pattern':'^00','replacement':''}},
          'normalizer':{'phone':{'type':'custom','char_filter':['prefix']}}}}}""";
    cluster
        .getClient(0)
        .put("/" + name, definition.formatted(properties).replace('\'', '"'))
        .requireSuccess();
    for (int id = 0; id < sources.length; id++) {
      postJson(0, "/" + name + "/_doc/" + id, sources[id]).requireSuccess();
    }
  }

  private static void createIndex(String name) {
    cluster
        .getClient(0)
        .put(
            "/" + name,
            "{'settings':{'number_of_shards':3},'aliases':{'%s-expensive':{'filter':{'range':{'price':{'gt':45}}}}}}"
                .formatted(name)
                .replace('\'', '"'))
        .requireSuccess();
    postJson(
            0,
            "/" + name + "/_bulk",
            IntStream.range(0, 60)
                .mapToObj(
                    id ->
                        "{'index':{'_id':'%d'}}\n{'title':'kind%d','price':%d}\n"
                            .formatted(id, id % 6, id))
                .collect(Collectors.joining()))
        .requireSuccess();
  }

  private static String createPointInTime(String name) {
    return postJson(0, "/" + name + "/_search/point_in_time?keep_alive=1m", "")
        .requireSuccess()
        .get("pit_id")
        .asString();
  }

  private static List<String> listIds(RestResponse response) {
    return response.requireSuccess().findValuesAsString("_id");
  }

  private static RestResponse postJson(int nodeIndex, String path, String json) {
    return cluster.getClient(nodeIndex).post(path, json.replace('\'', '"'));
  }
}
