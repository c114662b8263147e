package com.kavra.search.simulation.scenario;

import static com.kavra.search.simulation.scenario.NodeClient.createDeleteRequest;
import static com.kavra.search.simulation.scenario.NodeClient.createIndexRequest;
import static com.kavra.search.simulation.scenario.NodeClient.createUpdateRequest;
import static com.kavra.search.simulation.scenario.NodeClient.getStatuses;
import static com.kavra.search.simulation.scenario.NodeClient.parseJson;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.AliasAction;
import com.kavra.search.cluster.shard.protocol.ShardMessages;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.model.document.WriteResult;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.FieldType;
import com.kavra.search.replication.simulated.SimulatedNetwork.Hold;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.engine.Listing;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Each write is validated against the acknowledged definition, and fails only for its own fault.
 */
final class WriteValidationScenarioTest {
  private static final String INDEX = "products";
  private static final String ONE_PARTITION = "{'partitions_per_generation': 1}";

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 4, SimulationSettings.DEFAULT);
  private final Simulator simulator = cluster.getSimulator();
  private final NodeClient controller;
  private final NodeClient client;

  WriteValidationScenarioTest() {
    cluster.waitUntilSettled();
    controller = NodeClient.connectToController(cluster);
    client = NodeClient.connectOutsideMetadataGroup(cluster);
    client.createIndex(INDEX, ONE_PARTITION, Listing.MAPPING, "live");
  }

  @Test
  void staleNodeAcceptsAWriteAfterTheBlockWasRemoved() {
    updateSettings("{'blocks.write': true}");
    assertThat(indexDocument("{'value':1}")).isEqualTo(403);
    client.holdPolls();
    updateSettings("{'blocks.write': false}");

    assertThat(indexDocument("{'value':1}")).isEqualTo(200);
  }

  @Test
  void staleNodeAcceptsAFieldThatWasAddedToAStrictMappingInRequestOrder() {
    putMapping("{'dynamic': 'strict'}");
    client.holdPolls();
    putMapping("{'properties': {'color': {'type': 'keyword'}}}");

    assertThat(
            simulator.waitFor(
                client.startBulk(
                    createIndexRequest(INDEX, "a", "{'color':'red','value':1}"),
                    createDeleteRequest(INDEX, "a"))))
        .extracting(outcome -> ((WriteOutcome.Success) outcome).result())
        .containsExactly(WriteResult.CREATED, WriteResult.DELETED);
  }

  @Test
  void staleNodeAcceptsAWriteToAnAliasThatWasNarrowedToOneIndex() {
    client.createIndex("other", ONE_PARTITION, "{}", "live");
    client.holdPolls();
    simulator.waitFor(
        controller
            .getAdmin()
            .updateAliases(List.of(new AliasAction(AliasAction.Type.REMOVE, "other", "live"))));

    assertThat(client.executeBulk(createIndexRequest("live", "a", "{'value':1}")))
        .containsExactly(200);
  }

  @Test
  void staleNodeAddsAFieldAfterTheFieldLimitWasRaised() {
    updateSettings("{'mapping.total_fields.limit': 2}");
    assertThat(indexDocument("{'size':1,'value':1}")).isEqualTo(400);
    client.holdPolls();
    updateSettings("{'mapping.total_fields.limit': 3}");

    assertThat(indexDocument("{'size':1,'value':1}")).isEqualTo(200);
  }

  @Test
  void staleNodeAddsNoFieldToAMappingThatWasMadeStrict() {
    client.holdPolls();
    putMapping("{'dynamic': 'strict'}");

    assertThat(indexDocument("{'color':'red','value':1}")).isEqualTo(400);
    assertThat(findField("color")).isNull();
  }

  @Test
  void staleNodeAppliesANewTemplate() {
    client.holdPolls();
    putMapping("{'dynamic_templates': [{'all': {'match': '*', 'mapping': {'type': 'keyword'}}}]}");

    assertThat(indexDocument("{'color':'red','value':1}")).isEqualTo(200);
    assertThat(findField("color").type()).isEqualTo(FieldType.KEYWORD);
  }

  @Test
  void staleNodeAddsNoFieldBelowADisabledObject() {
    client.holdPolls();
    putMapping("{'properties': {'raw': {'enabled': false}}}");

    assertThat(indexDocument("{'raw':{'size':1},'value':1}")).isEqualTo(200);
    assertThat(findField("raw.size")).isNull();
  }

  @Test
  void validItemSucceedsWhenAnotherLosesTheRaceForAField() {
    client.holdPolls();
    controller.executeBulk(createIndexRequest(INDEX, "a", "{'size':1,'value':1}"));

    assertThat(
            client.executeBulk(
                createIndexRequest(INDEX, "b", "{'size':{'eu':42},'value':1}"),
                createIndexRequest(INDEX, "c", "{'color':'red','value':1}")))
        .containsExactly(400, 200);
  }

  @Test
  void documentThatLosesTheRaceForAFieldAddsNoOtherField() {
    client.holdPolls();
    controller.executeBulk(createIndexRequest(INDEX, "a", "{'size':1,'value':1}"));

    assertThat(indexDocument("{'size':'XL','weight':2,'value':1}")).isEqualTo(400);
    assertThat(findField("weight")).isNull();
  }

  @Test
  void onlyTheItemsWhoseFieldsTheControllerRejectsFail() {
    putMapping(
        "{'dynamic_templates': [{'languages': {'match_mapping_type': 'string', 'mapping': {'type': 'text', 'analyzer': '{name}'}}}]}");

    assertThat(
            client.executeBulk(
                Stream.of("english", "undefined", "french", "german", "unknown", "dutch")
                    .map(name -> createIndexRequest(INDEX, name, "{'" + name + "':'a','value':1}"))
                    .toArray(WriteRequest[]::new)))
        .containsExactly(200, 400, 200, 200, 400, 200);
  }

  @Test
  void itemsThatNeedTheMetadataGroupFailAloneAndByTheTimeout() {
    cluster.getNetwork().dropMessageTypes(type -> type.matches("controller\\..*|map\\..*"));

    CompletableFuture<List<WriteOutcome>> outcomes =
        client.startBulk(
            createIndexRequest(INDEX, "a", "{'value':1}"),
            createIndexRequest("unknown", "b", "{'value':1}"),
            createIndexRequest(INDEX, "c", "{'color':'red','value':1}"),
            createIndexRequest(INDEX, "d", "{'value':'text'}"),
            createIndexRequest(INDEX, "", "{'value':1}"),
            createIndexRequest(INDEX, "e", "{'value':1}"));
    simulator.runFor(NodeClient.WRITE_TIMEOUT.plusMillis(200));

    assertThat(outcomes).isDone();
    assertThat(getStatuses(outcomes.join())).containsExactly(200, 503, 503, 503, 400, 200);
  }

  @Test
  void updateThatFailsAddsNoField() {
    indexDocument("{'value':1}");
    WriteCondition staleCondition = new WriteCondition.IfSeqNo(99, WriteCondition.PRIMARY_TERM);

    assertThat(
            client.executeBulk(
                createUpdateRequest(INDEX, "missing", "{'size':1,'value':2}", WriteCondition.NONE),
                createUpdateRequest(INDEX, "a", "{'size':1,'value':3}", staleCondition),
                createDeleteRequest(INDEX, "a"),
                createUpdateRequest(INDEX, "a", "{'size':1,'value':4}", WriteCondition.NONE),
                createIndexRequest(INDEX, "b", "{'color':'red','value':5}"),
                createUpdateRequest(INDEX, "b", "{'size':'XL','value':6}", WriteCondition.NONE),
                createIndexRequest(INDEX, "c", "{'size':1,'value':7}")))
        .containsExactly(404, 409, 200, 404, 200, 200, 200);
    assertThat(findField("size").type()).isEqualTo(FieldType.TEXT);
  }

  @Test
  void deleteCreatesItsIndexOnlyWithAnExternalVersion() {
    WriteCondition version = new WriteCondition.ExternalVersion(5, /* allowEqual= */ false);

    assertThat(
            client.executeBulk(
                createDeleteRequest("plain", "a"),
                new WriteRequest("versioned", "b", new WriteAction.Delete(), version)))
        .containsExactly(404, 200);
    assertThat(client.getIndex("plain")).isNull();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {"{'value':1} | 200 | 200", "{'_id':1} | 404 | 400"})
  void deletesDoNotDependOnTheChunkOfTheItemThatCreatesTheirIndex(
      String source, int deleteStatus, int indexStatus) {
    WriteRequest[] requests = new WriteRequest[5000];
    Arrays.setAll(requests, i -> createDeleteRequest("created", "id-" + i % 10));
    requests[requests.length - 1] = createIndexRequest("created", "a", source);

    List<Integer> statuses = client.executeBulk(requests);

    assertThat(statuses.stream().limit(requests.length - 1).distinct())
        .containsExactly(deleteStatus);
    assertThat(statuses.getLast()).isEqualTo(indexStatus);
  }

  @Test
  void templateForIntegersAppliesBesideAFraction() {
    putMapping(
        "{'dynamic': 'false_allow_templates', 'dynamic_templates': [{'integers': {'match_mapping_type': 'long', 'mapping': {'type': 'float'}}}]}");

    assertThat(indexDocument("{'sizes':[42,42.5],'value':1}")).isEqualTo(200);
    assertThat(findField("sizes").type()).isEqualTo(FieldType.FLOAT);
  }

  @Test
  void postponedItemTakesPartInTheInferenceOfItsFields() {
    assertThat(
            client.executeBulk(
                createIndexRequest("sellers", "1", "{'value':1}"),
                createIndexRequest("live", "0", "{'price':20,'value':1}"),
                createIndexRequest("live", "1", "{'price':19.9,'size':'XL','value':1}"),
                createIndexRequest("live", "2", "{'size':42,'value':1}")))
        .containsOnly(200);
  }

  @Test
  void templateForFractionsWinsIfTheRequestHasOne() {
    putMapping(
        "{'dynamic_templates': [{'integers': {'match_mapping_type': 'long', 'mapping': {'type': 'integer'}}}, {'fractions': {'match_mapping_type': 'double', 'mapping': {'type': 'float'}}}]}");

    assertThat(indexDocument("{'prices':[5,0.99],'value':1}")).isEqualTo(200);
    assertThat(findField("prices").type()).isEqualTo(FieldType.FLOAT);
  }

  @Test
  void updatesOfOneMissingIdShareAProbe() {
    WriteRequest[] updates = new WriteRequest[3000];
    Arrays.fill(updates, createUpdateRequest(INDEX, "missing", "{'size':1}", WriteCondition.NONE));

    assertThat(client.executeBulk(updates)).containsOnly(404);
  }

  @Test
  void postponedUpdateAndItemsOfAnotherNameTakePartInTheInference() {
    indexDocument("{'value':1}");

    assertThat(
            client.executeBulk(
                createIndexRequest("sellers", "a", "{'value':1}"),
                createIndexRequest(INDEX, "b", "{'price':20,'value':1}"),
                createUpdateRequest("live", "a", "{'size':'XL','value':1}", WriteCondition.NONE),
                createIndexRequest("live", "c", "{'size':42,'price':19.9,'value':1}")))
        .containsOnly(200);
  }

  @Test
  void failedUpdateUnderAnotherNameAddsNoField() {
    assertThat(
            client.executeBulk(
                createUpdateRequest("live", "missing", "{'size':42}", WriteCondition.NONE),
                createIndexRequest(INDEX, "b", "{'size':'XL','value':1}")))
        .containsExactly(404, 200);
  }

  @Test
  void failedPostponedUpdateAddsNoField() {
    assertThat(
            client.executeBulk(
                createIndexRequest("sellers", "missing", "{'value':1}"),
                createUpdateRequest("live", "missing", "{'size':42}", WriteCondition.NONE),
                createIndexRequest("live", "b", "{'size':'XL','value':1}")))
        .containsExactly(200, 404, 200);
  }

  @Test
  void failedUpdatesThatAlternateBetweenTwoNamesAddNoField() {
    WriteRequest[] requests = new WriteRequest[3001];
    Arrays.setAll(
        requests,
        i ->
            createUpdateRequest(
                i % 2 == 0 ? "live" : INDEX,
                "id-" + i / 2,
                "{'size':1,'extra':1}",
                WriteCondition.NONE));
    requests[3000] = createIndexRequest("live", "b", "{'size':'XL','value':1}");

    assertThat(client.executeBulk(requests))
        .containsOnly(404, 200)
        .containsOnlyOnce(200)
        .endsWith(200);
    assertThat(findField("extra")).isNull();
  }

  @Test
  void failedPostponedUpdateAfterAnItemWithANewFieldAddsNoField() {
    assertThat(
            client.executeBulk(
                createIndexRequest("sellers", "missing", "{'value':1}"),
                createIndexRequest("live", "b", "{'color':'red','value':1}"),
                createUpdateRequest("live", "missing", "{'size':42}", WriteCondition.NONE)))
        .containsExactly(200, 200, 404);
    assertThat(findField("size")).isNull();
  }

  @ParameterizedTest
  @CsvSource({"a, false", "b, false", "a, true", "b, true"})
  void fieldOfALaterItemDoesNotRefuseAnUnmappedValueOfAnEarlierOne(String id, boolean addsField) {
    putMapping(
        "{'dynamic': 'false_allow_templates', 'dynamic_templates': [{'integers': {'match_mapping_type': 'long', 'mapping': {'type': 'long'}}}]}");
    Hold batches =
        cluster
            .getNetwork()
            .holdMessages(message -> message.body() instanceof ShardMessages.WriteBatchRequest);
    CompletableFuture<List<WriteOutcome>> bulk =
        client.startBulk(
            createIndexRequest(
                INDEX,
                id,
                addsField ? "{'size':'M','stock':1,'value':1}" : "{'size':'M','value':1}"),
            createIndexRequest(INDEX, "b", "{'size':42,'value':2}"),
            createIndexRequest(INDEX, "c", "{'size':'M','weight':1,'value':3}"));
    simulator.runFor(Duration.ofMillis(300));
    batches.release();

    assertThat(getStatuses(simulator.waitFor(bulk))).containsExactly(200, 200, 400);
  }

  private int indexDocument(String json) {
    return client.executeBulk(createIndexRequest(INDEX, "a", json)).getFirst();
  }

  private void putMapping(String json) {
    simulator.waitFor(controller.getAdmin().putMapping(INDEX, parseJson(json)));
  }

  private void updateSettings(String json) {
    simulator.waitFor(controller.getAdmin().updateSettings(INDEX, parseJson(json)));
  }

  private FieldMapping findField(String name) {
    return client.getIndex(INDEX).schema().mapping().findField(name);
  }
}
