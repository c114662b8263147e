package com.kavra.search.acceptance.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.kavra.search.acceptance.TestCluster;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/**
 * What {@code _explain} says of a document that does not match, and the times of clauses in a
 * {@code profile}.
 */
final class DiagnosticsIT {
  private static final String RED = "{'term':{'variants.color':'red'}}";

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = TestCluster.start(directory, 2);
    send(
        "PUT",
        "/shop",
        "{'settings':{'number_of_shards':3,'number_of_replicas':0},'mappings':{'properties':{'title':{'type':'text','analyzer':'english'},'price':{'type':'integer'},'variants':{'type':'nested','properties':{'color':{'type':'keyword'},'size':{'type':'integer'}}}}}}");
    for (int id = 0; id < 20; id++) {
      send(
          "PUT",
          "/shop/_doc/" + id,
          "{'title':'oak table','price':%d,'variants':[{'color':'red','size':1},{'color':'blue','size':2}]}"
              .formatted(id));
    }
    send("PUT", "/shop/_alias/cheap", "{'filter':{'range':{'price':{'lt':3}}}}");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      shop | {'term':{'price':6}} | no match on query: {'term':{'price':6}}
      shop | {'bool':{'must':{'match':{'title':'oak'}},'should':{'match_none':{}},'filter':[{'exists':{'field':'price'}},{'range':{'price':{'gt':5.0}}}]}} | no match on query.bool.filter[1]: {'range':{'price':{'gt':5.0}}}
      shop | {'function_score':{'query':{'bool':{'must_not':[{'term':{'price':4}},{'term':{'price':5}}]}}}} | excluded by query.function_score.query.bool.must_not[1]
      shop | {'match':{'title':{'query':'the oak chair','operator':'and'}}} | no match on query.match.word[2]: {'match':{'title':{'query':'chair'
      shop | {'multi_match':{'query':'pine table','fields':['title'],'operator':'and'}} | no match on query.multi_match.word[0]
      shop | {'bool':{'should':[{'match_all':{}},{'ids':{'values':['1']}}],'minimum_should_match':2}} | no match on query.bool.should[1]
      shop | {'function_score':{'query':{'match':{'title':'oak'}},'min_score':99}} | the score is below [min_score]
      shop | {'bool':{'must':{'nested':{'path':'variants','inner_hits':{},'query':{'bool':{'filter':[$red,{'term':{'variants.size':2}}]}}}}}} | no single element meets all conditions
      shop | {'nested':{'path':'variants','query':{'bool':{'filter':[$red,{'term':{'variants.size':3}}]}}}} | no match on query.nested.query.bool.filter[1]
      shop | {'bool':{'filter':[{'match_none':{}},{'bool':{'should':[$many]}}]}} | no match on query: {'bool'
      cheap | {'match_all':{}} | no match on the filter of the alias
      """)
  void explanationEndsInTheOneClauseThatFails(String index, String query, String expectedCause) {
    String json =
        query
            .replace("$red", RED)
            .replace("$many", String.join(",", Collections.nCopies(1000, "{'match_all':{}}")));

    JsonNode response = send("POST", "/" + index + "/_explain/5", "{'query':" + json + "}");

    assertThat(response.get("matched").asBoolean()).isFalse();
    JsonNode cause = response.get("explanation");
    while (!cause.get("details").isEmpty()) {
      cause = Iterables.getOnlyElement(cause.get("details"));
    }
    assertThat(cause.get("description").asString()).contains(quote(expectedCause));
  }

  @Test
  void profileHasEachClauseAndAggregationOfEachShard() {
    String pointInTime =
        send("POST", "/shop/_search/point_in_time?keep_alive=1m", "").get("pit_id").asString();
    String members =
        "'profile':true,'query':{'bool':{'must':{'match':{'title':'oak'}},'filter':{'range':{'price':{'lt':7}}},'should':{'script_score':{'query':{'match_all':{}},'script':'doc.price.value < 7 ? 1 : -1'}}}},'aggs':{'prices':{'meta':{},'stats':{'field':'price'}}}";

    for (JsonNode response :
        List.of(
            send("POST", "/shop/_search", "{" + members + "}"),
            send("POST", "/_search", "{%s,'pit':{'id':'%s'}}".formatted(members, pointInTime)))) {
      assertThat(response.at("/profile/shards"))
          .hasSizeGreaterThan(1)
          .allSatisfy(
              shard -> {
                JsonNode query = shard.at("/searches/0/query/0");
                assertThat(query.findValuesAsString("type"))
                    .containsExactly("bool", "match", "range", "script_score", "match_all");
                assertThat(query.findValuesAsString("value")).containsExactly("7", "20", "7", "20");
                assertThat(query.at("/children/1/time_in_nanos").asLong()).isPositive();
                assertThat(query.at("/children/2/error").asString()).contains("at least 0");
                assertThat(shard.at("/aggregations/0/type").asString()).isEqualTo("stats");
                assertThat(shard.at("/aggregations/0/time_in_nanos").asLong()).isPositive();
              });
    }
  }

  private static JsonNode send(String method, String path, String body) {
    return cluster
        .getClient(0)
        .send(method, path, BodyPublishers.ofString(quote(body)))
        .requireSuccess();
  }

  private static String quote(String json) {
    return json.replace('\'', '"');
  }
}
