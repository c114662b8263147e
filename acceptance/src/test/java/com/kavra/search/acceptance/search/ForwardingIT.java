package com.kavra.search.acceptance.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.client.RestClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Two of three nodes forward their searches to the third, whose own answers are the expected ones.
 */
final class ForwardingIT {
  private static final int NODE_COUNT = 3;
  private static final String MATCH =
      "'query':{'match':{'title':{'query':'red lamp','_name':'words'}}}";
  private static final List<String> BODIES =
      List.of(
          "{}",
          "{"
              + MATCH
              + ",'from':7,'size':30,'version':true,'seq_no_primary_term':true,'explain':true}",
          "{"
              + MATCH
              + ",'highlight':{'fields':{'title':{}}},'_source':['title'],'docvalue_fields':['price']}",
          "{"
              + MATCH
              + ",'sort':['brand',{'price':'desc'}],'search_after':['b1',50],'track_scores':true}",
          "{" + MATCH + ",'collapse':{'field':'brand'},'track_total_hits':5}",
          "{" + MATCH + ",'collapse':{'field':'brand','inner_hits':{'name':'others'}}}",
          "{"
              + MATCH
              + ",'rescore':{'window_size':20,'query':{'rescore_query':{'term':{'brand':'b1'}}}}}",
          "{" + MATCH + ",'aggs':{'brands':{'terms':{'field':'brand'}}}}",
          "{'query':{'match':{'title':{'query':'lamb','fuzziness':1}}},'_source':false}",
          "{'query':{'nested':{'path':'variants','query':{'term':{'variants.size':1}},'inner_hits':{}}}}",
          "{'query':{'script_score':{'query':{'match_all':{}},'script':{'source':'-1'}}}}",
          "{'sort':['unmapped']}");

  @Test
  void forwardedSearchesGetTheCoordinatorsAnswers(@TempDir Path directory) throws IOException {
    try (TestCluster cluster =
        TestCluster.start(directory, NODE_COUNT, Map.of("search.force_forwarding", "true"))) {
      RestClient client = cluster.getClient(0);
      createIndex(client, "first", 200);
      createIndex(client, "second", 90);
      client
          .post(
              "/_aliases",
              toJson(
                  "{'actions':[{'add':{'index':'first','alias':'cheap','filter':{'range':{'price':{'lt':60}}}}},{'add':{'index':'first','alias':'live'}}]}"))
          .requireSuccess();
      cluster.waitUntilGreen();

      for (String body : BODIES) {
        for (String path :
            List.of("/first/_search", "/cheap/_search", "/second/_search?size=3&typed_keys=true")) {
          assertThat(searchOnEachNode(cluster, path, body)).as("%s %s", path, body).hasSize(1);
        }
      }
      for (int swap = 0; swap < 6; swap++) {
        String target = swap % 2 == 0 ? "second" : "first";
        client
            .post(
                "/_aliases",
                toJson(
                    "{'actions':[{'remove':{'index':'*','alias':'live'}},{'add':{'index':'%s','alias':'live'}}]}"
                        .formatted(target)))
            .requireSuccess();
        assertThat(searchOnEachNode(cluster, "/live/_search", "{}"))
            .isEqualTo(searchOnEachNode(cluster, "/" + target + "/_search", "{}"));
      }

      assertThat(IntStream.range(0, NODE_COUNT).mapToObj(cluster::getClient))
          .filteredOn(
              node ->
                  readCounter(node, "forwarded") - readCounter(node, "returned") > BODIES.size())
          .hasSize(NODE_COUNT - 1);
    }
  }

  /** Returns the distinct responses. */
  private static List<JsonNode> searchOnEachNode(TestCluster cluster, String path, String body) {
    List<JsonNode> responses = new ArrayList<>();
    for (int i = 0; i < NODE_COUNT; i++) {
      responses.add(
          ((ObjectNode) cluster.getClient(i).post(path, toJson(body)).parseJson()).without("took"));
    }
    return responses.stream().distinct().toList();
  }

  private static double readCounter(RestClient client, String outcome) {
    String name = "kavra_read_" + outcome + "_searches_total ";
    return client
        .get("/metrics")
        .body()
        .lines()
        .filter(line -> line.startsWith(name))
        .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
        .sum();
  }

  private static void createIndex(RestClient client, String name, int documentCount) {
    client
        .put(
            "/" + name,
            toJson(
                """
            {'settings':{'number_of_shards':3,'number_of_replicas':0},'mappings':{'properties':{
              'title':{'type':'text'},'brand':{'type':'keyword'},'price':{'type':'integer'},
              'variants':{'type':'nested','properties':{'size':{'type':'integer'}}}}}}"""))
        .requireSuccess();
    String lines =
        IntStream.range(0, documentCount)
            .mapToObj(
                i ->
                    "{'index':{'_id':'%d'}}\n{'title':'%s lamp%s','brand':'b%d','price':%d,'variants':[{'size':%d}]}\n"
                        .formatted(
                            i,
                            i % 3 == 0 ? "red" : "blue",
                            " shade".repeat(i % 5),
                            i % 7,
                            i,
                            i % 4))
            .collect(Collectors.joining());
    client.post("/" + name + "/_bulk", toJson(lines)).requireSuccess();
  }

  private static String toJson(String text) {
    return text.replace('\'', '"');
  }
}
