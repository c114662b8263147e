package driver;

import java.net.URI;
import java.net.http.*;
import java.util.*;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.connector.opensearch.sink.*;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.*;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.http.HttpHost;
import org.opensearch.action.delete.DeleteRequest;
import org.opensearch.action.index.IndexRequest;
import org.opensearch.action.update.UpdateRequest;

/**
 * Arguments: comma-separated server URLs, record count. Writes through Opensearch2Sink on a mini
 * cluster, then verifies every document.
 */
public class FlinkDriver {
  static final int KEY_COUNT = 9001;
  static final String INDEX = "flink-prices";

  static JsonNode sendRequest(String method, String url) throws Exception {
    var request =
        HttpRequest.newBuilder(URI.create(url))
            .version(HttpClient.Version.HTTP_1_1)
            .method(method, HttpRequest.BodyPublishers.noBody())
            .build();
    return new ObjectMapper()
        .readTree(
            HttpClient.newHttpClient().send(request, HttpResponse.BodyHandlers.ofString()).body());
  }

  public static void main(String[] arguments) throws Exception {
    String[] urls = arguments[0].split(",");
    long recordCount = Long.parseLong(arguments[1]);
    sendRequest("DELETE", urls[0] + "/" + INDEX);
    var environment =
        StreamExecutionEnvironment.createLocalEnvironment(
            2,
            Configuration.fromMap(
                Map.of(
                    "restart-strategy.type",
                    "none",
                    "rest.bind-address",
                    "127.0.0.1",
                    "jobmanager.bind-host",
                    "127.0.0.1",
                    "taskmanager.bind-host",
                    "127.0.0.1")));
    environment.enableCheckpointing(1000);
    environment
        .fromSequence(0, recordCount - 1)
        .setParallelism(1)
        .keyBy(number -> number % KEY_COUNT)
        .sinkTo(
            new Opensearch2SinkBuilder<Long>()
                .setHosts(Arrays.stream(urls).map(HttpHost::create).toArray(HttpHost[]::new))
                .setDeliveryGuarantee(DeliveryGuarantee.AT_LEAST_ONCE)
                .setBulkFlushBackoffStrategy(FlushBackoffType.EXPONENTIAL, 5, 100)
                .<Long>setEmitter(
                    (number, context, indexer) -> {
                      String id = "" + number % KEY_COUNT;
                      if (number % 10 == 0) indexer.add(new DeleteRequest(INDEX, id));
                      else if (number % 2 == 0)
                        indexer.add(
                            new UpdateRequest(INDEX, id)
                                .doc(Map.of("price", number))
                                .upsert(Map.of("price", number)));
                      else
                        indexer.add(new IndexRequest(INDEX).id(id).source(Map.of("price", number)));
                    })
                .build());
    environment.execute();
    Map<String, Long> expected = new HashMap<>(), actual = new HashMap<>();
    for (long number = 0; number < recordCount; number++) {
      if (number % 10 == 0) expected.remove("" + number % KEY_COUNT);
      else expected.put("" + number % KEY_COUNT, number);
    }
    sendRequest("POST", urls[0] + "/" + INDEX + "/_refresh");
    for (JsonNode hit :
        sendRequest("GET", urls[0] + "/" + INDEX + "/_search?size=10000").at("/hits/hits"))
      actual.put(hit.get("_id").asText(), hit.at("/_source/price").asLong());
    System.out.println(
        (expected.equals(actual) ? "PASS" : "FAIL")
            + " expected="
            + expected.size()
            + " actual="
            + actual.size());
    System.exit(expected.equals(actual) ? 0 : 1);
  }
}
