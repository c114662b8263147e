package com.kavra.search.simulation.scenario;

import static com.kavra.search.simulation.scenario.NodeClient.createDeleteRequest;
import static com.kavra.search.simulation.scenario.NodeClient.createIndexRequest;
import static com.kavra.search.simulation.scenario.NodeClient.createUpdateRequest;
import static com.kavra.search.simulation.scenario.NodeClient.getStatuses;
import static com.kavra.search.simulation.scenario.NodeClient.parseJson;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.shard.protocol.ShardMessages;
import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.model.mapping.FieldType;
import com.kavra.search.replication.simulated.SimulatedNetwork.Hold;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.engine.Listing;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The items of a bulk request add their fields as if they were sent singly. */
final class BulkFieldOrderScenarioTest {
  private static final String INDEX = "products";

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 4, SimulationSettings.DEFAULT);
  private final Simulator simulator = cluster.getSimulator();
  private final NodeClient client;

  BulkFieldOrderScenarioTest() {
    cluster.waitUntilSettled();
    client = NodeClient.connectOutsideMetadataGroup(cluster);
    client.createIndex(INDEX, "{'partitions_per_generation': 1}", Listing.MAPPING, "live");
    client.executeBulk(createIndexRequest(INDEX, "stored", "{'value':1}"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 40})
  void updateAfterAConflictingIndexActionAddsNoField(int earlierUpdateCount) {
    WriteRequest[] requests =
        prependUpdates(
            earlierUpdateCount,
            new WriteRequest(
                INDEX,
                "a",
                createIndexRequest(INDEX, "a", "{'price':1,'value':1}").action(),
                new WriteCondition.IfSeqNo(99, WriteCondition.PRIMARY_TERM)),
            createUpdate("a", "{'code':1,'value':2}"),
            createIndexRequest(INDEX, "b", "{'code':'abc','value':3}"));

    assertThat(client.executeBulk(requests)).endsWith(409, 404, 200);
  }

  @Test
  void updateAfterADeleteUnderAnotherNameAddsNoField() {
    assertThat(
            client.executeBulk(
                createUpdate("missing", "{'size':1,'value':1}"),
                createIndexRequest(INDEX, "a", "{'price':1,'value':1}"),
                createDeleteRequest("live", "a"),
                createUpdate("a", "{'code':1,'value':2}"),
                createIndexRequest(INDEX, "b", "{'code':'abc','value':3}")))
        .containsExactly(404, 200, 200, 404, 200);
  }

  @ParameterizedTest
  @ValueSource(strings = {"{'value':2}", "{'stock':3,'value':2}"})
  void fieldWaitsForAnEarlierUpdate(String source) {
    Hold batches =
        cluster
            .getNetwork()
            .holdMessages(message -> message.body() instanceof ShardMessages.WriteBatchRequest);
    CompletableFuture<List<WriteOutcome>> bulk =
        client.startBulk(
            createIndexRequest(INDEX, "a", source),
            createUpdate("a", "{'value':4}"),
            createIndexRequest(INDEX, "b", "{'size':42,'value':3}"));
    simulator.runFor(Duration.ofMillis(500));

    assertThat(client.getIndex(INDEX).schema().mapping().findField("size")).isNull();
    batches.release();
    assertThat(getStatuses(simulator.waitFor(bulk))).containsExactly(200, 200, 200);
  }

  @Test
  void fieldDoesNotRefuseAnEarlierPostponedItem() {
    mapOnlyIntegers();

    assertThat(
            client.executeBulk(
                createIndexRequest("live", "a", "{'value':1}"),
                createIndexRequest(INDEX, "a", "{'size':'M','value':2}"),
                createIndexRequest(INDEX, "b", "{'size':42,'value':3}")))
        .containsOnly(200);
  }

  @Test
  void fieldOfAPostponedItemDoesNotRefuseAnEarlierPostponedItem() {
    mapOnlyIntegers();

    assertThat(
            client.executeBulk(
                createIndexRequest("live", "a", "{'code':1,'value':1}"),
                createIndexRequest(INDEX, "a", "{'size':'M','value':2}"),
                createIndexRequest(INDEX, "b", "{'size':42,'value':3}")))
        .containsOnly(200);
  }

  @Test
  void fieldDoesNotRefuseAnItemThatIsPostponedBehindAnInvalidOne() {
    mapOnlyIntegers();

    assertThat(
            client.executeBulk(
                createIndexRequest(INDEX, "a", "{'code':[1,'M'],'value':1}"),
                createIndexRequest("live", "a", "{'size':'M','value':2}"),
                createIndexRequest(INDEX, "b", "{'size':42,'value':3}")))
        .containsExactly(400, 200, 200);
  }

  @ParameterizedTest
  @CsvSource({"true, products", "true, live", "false, products", "false, live"})
  void laterFieldDoesNotAcceptAnInvalidItemThatFollowsANewField(boolean isUpdate, String name) {
    String source = "{'code':[1,'M'],'value':2}";

    assertThat(
            client.executeBulk(
                createIndexRequest(INDEX, "a", "{'size':42,'value':1}"),
                isUpdate ? createUpdate("a", source) : createIndexRequest(INDEX, "a", source),
                createIndexRequest(name, "a", "{'code':'M','value':3}")))
        .containsExactly(200, 400, 200);
  }

  @Test
  void updatesWithDistinctFieldsTakeABoundedNumberOfChanges() {
    long epoch = client.getIndex(INDEX).schema().epoch();

    assertThat(client.executeBulk(prependUpdates(100))).containsOnly(200);
    assertThat(client.getIndex(INDEX).schema().epoch() - epoch).isLessThanOrEqualTo(17);
  }

  @Test
  void independentUpdatesTakeOneMappingChange() {
    mapOnlyIntegers();
    long epoch = client.getIndex(INDEX).schema().epoch();
    client.executeBulk(prependUpdates(100));

    assertThat(client.getIndex(INDEX).schema().epoch() - epoch).isOne();
  }

  @Test
  void fieldRefusesAnUnmappedValueOfALaterItem() {
    mapOnlyIntegers();

    assertThat(
            client.executeBulk(
                createIndexRequest(INDEX, "a", "{'size':42,'value':1}"),
                createIndexRequest(INDEX, "b", "{'size':'M','value':2}")))
        .containsExactly(200, 400);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "c"})
  void fieldRefusesAnUnmappedValueOfALaterItemUnderAnotherName(String firstId) {
    mapOnlyIntegers();

    assertThat(
            client.executeBulk(
                createIndexRequest("live", firstId, "{'value':1}"),
                createIndexRequest(INDEX, "a", "{'size':42,'value':2}"),
                createDeleteRequest(INDEX, firstId),
                createIndexRequest("live", "b", "{'size':'M','value':3}")))
        .containsExactly(200, 200, 200, 400);
  }

  @ParameterizedTest
  @CsvSource({"stored, 200, 400", "missing, 404, 200"})
  void unmappedValueWaitsForTheOutcomeOfAnEarlierUpdate(
      String id, int updateStatus, int indexStatus) {
    mapOnlyIntegers();

    assertThat(
            client.executeBulk(
                createUpdate(id, "{'size':42,'value':2}"),
                createIndexRequest(INDEX, "b", "{'size':'M','value':3}"),
                createIndexRequest("live", "c", "{'size':'M','value':4}")))
        .containsExactly(updateStatus, indexStatus, indexStatus);
  }

  @Test
  void stalledFieldDoesNotDelayAnItemWithOtherUnmappedValues() {
    mapOnlyIntegers();
    cluster.getNetwork().holdMessages(message -> message.typeName().equals("controller.request"));

    assertThat(
            client.executeBulk(
                createIndexRequest(INDEX, "a", "{'size':42,'value':1}"),
                createIndexRequest(INDEX, "b", "{'color':'red','value':2}")))
        .containsExactly(503, 200);
  }

  @ParameterizedTest
  @CsvSource({
    "stored, products, 200, 200",
    "stored, live, 200, 200",
    "missing, live, 404, 400",
    "missing, products, 404, 400"
  })
  void strictModeAcceptsAValueInTheFieldOfAnEarlierItem(
      String id, String laterName, int updateStatus, int indexStatus) {
    allowOnlyStrings();

    assertThat(
            client.executeBulk(
                createIndexRequest(INDEX, "a", "{'size':42,'value':1}"),
                createUpdate(id, "{'size':'M','value':2}"),
                createIndexRequest(laterName, "b", "{'size':42,'value':3}"),
                createIndexRequest(laterName, "c", "{'code':42,'value':4}"),
                createIndexRequest(laterName, "b", "{'size':'L','value':5}")))
        .containsExactly(400, updateStatus, indexStatus, 400, 200);
  }

  @Test
  void strictModeAcceptsAValueInTheFieldOfAPostponedItem() {
    allowOnlyStrings();

    assertThat(
            client.executeBulk(
                createIndexRequest("live", "a", "{'value':1}"),
                createIndexRequest(INDEX, "a", "{'size':'M','value':2}"),
                createIndexRequest(INDEX, "b", "{'size':42,'value':3}")))
        .containsOnly(200);
  }

  @Test
  void laterFieldDoesNotAcceptAPostponedItemThatStrictModeRefuses() {
    allowOnlyStrings();

    assertThat(
            client.executeBulk(
                createIndexRequest("live", "a", "{'color':'red','value':1}"),
                createIndexRequest(INDEX, "a", "{'size':'M','value':2}"),
                createIndexRequest(INDEX, "b", "{'code':42,'value':3}"),
                createIndexRequest(INDEX, "c", "{'code':'M','value':4}")))
        .containsExactly(200, 200, 400, 200);
  }

  @Test
  void postponedItemDoesNotHideAnEarlierFieldFromStrictMode() {
    allowOnlyStrings();

    assertThat(
            client.executeBulk(
                createIndexRequest("live", "a", "{'size':'M','value':1}"),
                createIndexRequest(INDEX, "a", "{'size':41,'value':2}"),
                createIndexRequest(INDEX, "b", "{'size':42,'value':3}")))
        .containsOnly(200);
  }

  @Test
  void invalidUpdateOfAMissingDocumentGets400AfterAFailedUpdate() {
    allowOnlyStrings();

    assertThat(
            client.executeBulk(
                createUpdate("a", "{'size':'M','value':1}"),
                createUpdate("b", "{'size':42,'value':2}")))
        .containsExactly(404, 400);
  }

  @ParameterizedTest
  @CsvSource({"stored, 200, 400", "missing, 404, 404"})
  void updateOfAMissingDocumentIsValidatedAgainstTheFieldOfAnEarlierUpdate(
      String id, int firstStatus, int secondStatus) {
    assertThat(
            client.executeBulk(
                createUpdate(id, "{'size':42,'value':1}"),
                createUpdate("b", "{'size':'M','value':2}"),
                createUpdate("c", "{'code':[1,'M'],'value':3}")))
        .containsExactly(firstStatus, secondStatus, 400);
  }

  @Test
  void fractionInALaterChunkGivesADoubleField() {
    WriteRequest[] requests =
        IntStream.rangeClosed(0, 5000)
            .mapToObj(
                i ->
                    createIndexRequest(
                        i < 5000 ? INDEX : "live",
                        "a",
                        "{'weight':" + (i < 5000 ? "20" : "19.99") + ",'value':1}"))
            .toArray(WriteRequest[]::new);

    assertThat(client.executeBulk(requests)).containsOnly(200);
    assertThat(client.getIndex(INDEX).schema().mapping().findField("weight").type())
        .isEqualTo(FieldType.DOUBLE);
  }

  @ParameterizedTest
  @ValueSource(strings = {INDEX, "live"})
  void laterFieldDoesNotValidateARefusedItem(String firstName) {
    assertThat(
            client.executeBulk(
                createIndexRequest(INDEX, "c", "{'value':1}"),
                createIndexRequest(firstName, "a", "{'size':[38,'M'],'value':2}"),
                createIndexRequest(INDEX, "b", "{'size':'M','value':3}")))
        .containsExactly(200, 400, 200);
  }

  @Test
  void itemsGet429WhenMappingChangesHaveTakenHalfOfTheTimeout() {
    mapOnlyIntegers();
    List<WriteRequest> requests = List.of(createItemsWithIgnoredValues());
    List<Integer> statuses =
        getStatuses(
            simulator.waitFor(
                client
                    .node()
                    .getClusterNode()
                    .getWriteCoordinator()
                    .write(requests, Duration.ofMillis(500))));

    int acceptedCount = statuses.indexOf(429);
    assertThat(acceptedCount).isPositive();
    assertThat(statuses.subList(0, acceptedCount)).containsOnly(200);
    assertThat(statuses.subList(acceptedCount, statuses.size())).containsOnly(429);
    assertThat(
            client.executeBulk(requests.stream().skip(acceptedCount).toArray(WriteRequest[]::new)))
        .containsOnly(200);
  }

  @Test
  void fieldRefusesAnUnmappedValueOfALaterItemAfterManyMappingChanges() {
    mapOnlyIntegers();
    WriteRequest[] requests =
        Stream.concat(
                Stream.of(createItemsWithIgnoredValues()).limit(20),
                Stream.of(
                    createIndexRequest(INDEX, "a", "{'size':42,'value':1}"),
                    createIndexRequest(INDEX, "b", "{'size':'M','value':2}")))
            .toArray(WriteRequest[]::new);

    assertThat(client.executeBulk(requests)).endsWith(200, 200, 400);
  }

  @Test
  void laterFieldDoesNotRefuseAnIgnoredValueAfterManyMappingChanges() {
    mapOnlyIntegers();

    assertThat(client.executeBulk(createItemsWithIgnoredValues())).containsOnly(200);
  }

  /** Each item has a string in the field that the next maps as a number. */
  private static WriteRequest[] createItemsWithIgnoredValues() {
    return IntStream.range(0, 100)
        .mapToObj(
            i ->
                createIndexRequest(
                    INDEX, "id" + i, "{'field%d':1,'field%d':'M','value':1}".formatted(i, i + 1)))
        .toArray(WriteRequest[]::new);
  }

  /** Both groups infer the field of the first item, and the controller rejects both requests. */
  @Test
  void rejectedFieldFailsOnlyTheItemsThatHaveItUnderEitherName() {
    String mapping =
        "{'dynamic_templates': [{'named': {'match': 'text_*', 'mapping': {'type': 'text', 'analyzer': '{name}'}}}]}";
    simulator.waitFor(client.getAdmin().putMapping(INDEX, parseJson(mapping)));

    assertThat(
            client.executeBulk(
                createIndexRequest("live", "a", "{'text_a':'x','value':2}"),
                createIndexRequest(INDEX, "b", "{'size':1,'value':3}"),
                createIndexRequest(INDEX, "c", "{'text_a':'x','value':4}"),
                createIndexRequest("live", "d", "{'size':2,'value':5}")))
        .containsExactly(400, 200, 400, 200);
    assertThat(client.countDocuments(INDEX)).isEqualTo(3);
  }

  private void allowOnlyStrings() {
    String mapping =
        "{'dynamic': 'strict_allow_templates', 'dynamic_templates': [{'strings': {'match_mapping_type': 'string', 'mapping': {'type': 'keyword'}}}]}";
    simulator.waitFor(client.getAdmin().putMapping(INDEX, parseJson(mapping)));
  }

  private void mapOnlyIntegers() {
    String mapping =
        "{'dynamic': 'false_allow_templates', 'dynamic_templates': [{'integers': {'match_mapping_type': 'long', 'mapping': {'type': 'long'}}}]}";
    simulator.waitFor(client.getAdmin().putMapping(INDEX, parseJson(mapping)));
  }

  /** Returns {@code updateCount} updates with one new field each, followed by {@code requests}. */
  private static WriteRequest[] prependUpdates(int updateCount, WriteRequest... requests) {
    return Stream.concat(
            IntStream.range(0, updateCount)
                .mapToObj(i -> createUpdate("stored", "{'field" + i + "':1,'value':1}")),
            Stream.of(requests))
        .toArray(WriteRequest[]::new);
  }

  private static WriteRequest createUpdate(String id, String patch) {
    return createUpdateRequest(INDEX, id, patch, WriteCondition.NONE);
  }
}
