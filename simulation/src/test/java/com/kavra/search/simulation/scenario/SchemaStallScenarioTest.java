package com.kavra.search.simulation.scenario;

import static com.kavra.search.simulation.scenario.NodeClient.createIndexRequest;
import static com.kavra.search.simulation.scenario.NodeClient.createScriptRequest;
import static com.kavra.search.simulation.scenario.NodeClient.parseJson;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.AliasAction;
import com.kavra.search.cluster.ClusterAdmin;
import com.kavra.search.cluster.membership.MembershipMessages;
import com.kavra.search.cluster.metadata.MetadataReplica;
import com.kavra.search.cluster.search.get.GetRequest;
import com.kavra.search.cluster.search.get.GetResult;
import com.kavra.search.cluster.search.protocol.ReadRequest;
import com.kavra.search.cluster.shard.protocol.ShardCommand;
import com.kavra.search.cluster.shard.protocol.ShardMessages;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.mapping.MappingParser;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.replication.simulated.SimulatedNetwork.Hold;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.workload.InsertWorkload;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** Stalls each kind of change of an index at each of its steps, while clients run (I1). */
final class SchemaStallScenarioTest {
  private static final String INDEX = SimulatedCluster.INDEX_NAME;

  enum Kind {
    DYNAMIC_FIELD,
    MAPPING,
    ANALYZER,
    SETTING,
    ALIAS
  }

  enum Step {
    RECORDING,
    APPLYING_ON_THE_LAST_SHARD,
    PUBLICATION,
    DISTRIBUTION
  }

  private final Scenario scenario = new Scenario(1);
  private final SimulatedCluster cluster = scenario.cluster;
  private final Simulator simulator = scenario.simulator;
  private final NodeClient controller = NodeClient.connectToController(cluster);
  private final NodeClient client = NodeClient.connectOutsideMetadataGroup(cluster);

  static Stream<Arguments> listKindsAndSteps() {
    return Arrays.stream(Kind.values())
        .flatMap(kind -> Arrays.stream(Step.values()).map(step -> Arguments.of(kind, step)));
  }

  @ParameterizedTest
  @MethodSource("listKindsAndSteps")
  void shortStallCausesNoErrorAndNoWrongAnswer(Kind kind, Step step) {
    scenario.startClients();
    Hold stall = stallChange(() -> startChange(kind), step);
    simulator.runFor(Duration.ofSeconds(1));
    stall.release();

    simulator.waitUntil(() -> cluster.getIndex().schema().epoch() == 2);
    scenario.assertInvariantsAndNoClientError();
  }

  @ParameterizedTest
  @EnumSource
  void requestsSucceedForAsLongAsADynamicFieldIsStalled(Step step) {
    assertRequestsSucceedDuringStall(() -> startChange(Kind.DYNAMIC_FIELD), step);
  }

  @Test
  void requestsSucceedWhileANewAliasIsNotPublished() {
    assertRequestsSucceedDuringStall(() -> startChange(Kind.ALIAS), Step.PUBLICATION);
  }

  @Test
  void requestsSucceedWhileAPlacementSettingIsNotPublished() {
    assertRequestsSucceedDuringStall(
        () ->
            controller
                .getAdmin()
                .updateSettings(INDEX, parseJson("{'partition_max_docs': 5000000}")),
        Step.PUBLICATION);
  }

  @Test
  void searchSucceedsWhileAnAliasRemovalIsStalled() {
    startChange(Kind.ALIAS);
    simulator.runFor(Duration.ofSeconds(2));
    stallChange(
        () ->
            controller
                .getAdmin()
                .updateAliases(List.of(new AliasAction(AliasAction.Type.REMOVE, INDEX, "live"))),
        Step.APPLYING_ON_THE_LAST_SHARD);

    assertThat(client.awaitStatus(client.startSearch(INDEX))).isEqualTo(200);
  }

  @Test
  void writeSucceedsWhileAnAliasRemovalIsStalled() {
    var _ = stallAliasRemoval();

    for (int id = 0; id < 8; id++) {
      scenario.indexDocument(client.node(), "id-" + id);
    }
  }

  @Test
  void writeThroughAnUnchangedAliasSucceedsWhileAnAliasRemovalIsStalled() {
    controller
        .getAdmin()
        .updateAliases(List.of(new AliasAction(AliasAction.Type.ADD, INDEX, "writes")));
    var _ = stallAliasRemoval();
    long initialCount = client.countDocuments("live");

    for (int id = 0; id < 8; id++) {
      assertThat(
              client.executeBulk(
                  createIndexRequest("writes", "new-" + id, "{'value':%d}".formatted(1000 + id))))
          .containsExactly(200);
    }

    assertThat(client.countDocuments("live")).isEqualTo(initialCount + 8);
    assertThat(cluster.getIndex().aliases()).contains("live");
  }

  @Test
  void writeSucceedsWhileAnExplicitMappingIsStalled() {
    var _ = stallChange(() -> startChange(Kind.MAPPING), Step.APPLYING_ON_THE_LAST_SHARD);

    for (int id = 0; id < 8; id++) {
      scenario.indexDocument(client.node(), "id-" + id);
    }
  }

  @ParameterizedTest
  @EnumSource
  void writesAndGetsSucceedWhileAChangeIsStalled(Kind kind) {
    var _ = stallChange(() -> startChange(kind), Step.APPLYING_ON_THE_LAST_SHARD);

    for (int id = 0; id < 8; id++) {
      scenario.indexDocument(client.node(), "id-" + id);
      assertThat(getDocument("id-" + id)).isInstanceOf(GetResult.Found.class);
    }
    assertThat(cluster.getNewestMap().getSchemaChanges()).hasSize(1);
  }

  @Test
  void onlyTheIdsThatThePendingMappingRefusesWaitForIt() {
    simulator.waitFor(controller.getAdmin().putMapping(INDEX, parseJson("{'dynamic': false}")));
    var _ =
        stallChange(
            () -> controller.getAdmin().putMapping(INDEX, parseJson("{'dynamic': 'strict'}")),
            Step.PUBLICATION);

    assertThat(
            client.executeBulk(
                createIndexRequest(INDEX, "a", "{'value':1001,'color':'red'}"),
                createIndexRequest(INDEX, "a", "{'value':1002}")))
        .containsExactly(503, 503);
    WriteRequest[] requests =
        IntStream.range(0, 16)
            .mapToObj(
                id ->
                    createIndexRequest(
                        INDEX,
                        "new-" + id,
                        (id == 0 ? "{'value':%d,'color':'red'}" : "{'value':%d}")
                            .formatted(2000 + id)))
            .toArray(WriteRequest[]::new);
    assertThat(client.executeBulk(requests))
        .startsWith(503)
        .filteredOn(status -> status == 200)
        .hasSize(15);
  }

  @Test
  void updateThatOnlyThePendingMappingRefusesWaitsForIt() {
    simulator.waitFor(controller.getAdmin().putMapping(INDEX, parseJson("{'dynamic': false}")));
    client.executeBulk(createIndexRequest(INDEX, "a", "{'value':1001}"));
    Hold stall =
        stallChange(
            () -> controller.getAdmin().putMapping(INDEX, parseJson("{'dynamic': 'strict'}")),
            Step.PUBLICATION);
    simulator.runFor(Duration.ofMillis(200));
    WriteRequest script = createScriptRequest(INDEX, "a", "ctx._source.color = 'red'");

    assertThat(client.executeBulk(script)).containsExactly(503);
    assertThat(client.executeBulk(script, createIndexRequest(INDEX, "a", "{'value':1002}")))
        .containsExactly(503, 503);
    assertThat(client.executeBulk(createScriptRequest(INDEX, "a", "ctx._source.value = 1003")))
        .containsExactly(200);

    stall.release();
    simulator.waitUntil(() -> cluster.getNewestMap().getSchemaChanges().isEmpty());
    assertThat(client.executeBulk(script)).containsExactly(400);
  }

  @Test
  void updateOfADocumentThatAPendingFieldRefusesWaitsForIt() {
    simulator.waitFor(controller.getAdmin().putMapping(INDEX, parseJson("{'dynamic': false}")));
    client.executeBulk(createIndexRequest(INDEX, "a", "{'size':'large','value':1001}"));
    JsonNode mapping = parseJson("{'properties': {'size': {'type': 'long'}}}");
    Hold stall =
        stallChange(() -> controller.getAdmin().putMapping(INDEX, mapping), Step.PUBLICATION);
    simulator.runFor(Duration.ofMillis(200));
    WriteRequest script =
        createScriptRequest(INDEX, "a", "ctx._source.note = 'new'; ctx._source.value++");

    assertThat(client.executeBulk(script)).containsExactly(503);

    stall.release();
    simulator.waitUntil(() -> cluster.getNewestMap().getSchemaChanges().isEmpty());
    assertThat(client.executeBulk(script)).containsExactly(400);
  }

  /** Searches use the published mapping, and would miss the field. */
  @Test
  void scriptStoresNoValueThatOnlyThePendingMappingCanSearch() {
    client.executeBulk(createIndexRequest(INDEX, "a", "{'color':null,'value':1001}"));
    Hold stall = stallChange(() -> startChange(Kind.MAPPING), Step.PUBLICATION);
    simulator.runFor(Duration.ofMillis(200));
    WriteRequest script =
        createScriptRequest(INDEX, "a", "ctx._source.color = 'red'; ctx._source.value++");

    assertThat(client.executeBulk(script)).containsExactly(503);

    stall.release();
    simulator.waitUntil(() -> cluster.getNewestMap().getSchemaChanges().isEmpty());
    assertThat(client.executeBulk(script)).containsExactly(200);
  }

  @Test
  void scriptOfOtherFieldsSucceedsWhileAnExplicitMappingIsStalled() {
    client.executeBulk(createIndexRequest(INDEX, "a", "{'value':1001}"));
    var _ = stallChange(() -> startChange(Kind.MAPPING), Step.PUBLICATION);
    simulator.runFor(Duration.ofMillis(200));

    assertThat(client.executeBulk(createScriptRequest(INDEX, "a", "ctx._source.value = 1003")))
        .containsExactly(200);
  }

  @Test
  void scriptWithAComputedKeySucceedsWhileAnExplicitMappingIsStalled() {
    client.executeBulk(createIndexRequest(INDEX, "a", "{'value':1001}"));
    var _ = stallChange(() -> startChange(Kind.MAPPING), Step.PUBLICATION);
    simulator.runFor(Duration.ofMillis(200));
    String script = "def key = 'value'; ctx._source[key] = 1003";

    assertThat(client.executeBulk(createScriptRequest(INDEX, "a", script))).containsExactly(200);
  }

  @Test
  @ExpectedToFail(
      value = "the coordinator cannot resolve a key that a script reads from the document",
      withExceptions = AssertionError.class)
  void scriptWithAKeyFromTheDocumentSucceedsWhileAnExplicitMappingIsStalled() {
    simulator.waitFor(controller.getAdmin().putMapping(INDEX, parseJson("{'dynamic': false}")));
    client.executeBulk(createIndexRequest(INDEX, "a", "{'key':'value','value':1001}"));
    var _ = stallChange(() -> startChange(Kind.MAPPING), Step.PUBLICATION);
    simulator.runFor(Duration.ofMillis(200));
    String script = "ctx._source[ctx._source.key] = 1003";

    assertThat(client.executeBulk(createScriptRequest(INDEX, "a", script))).containsExactly(200);
  }

  @Test
  void searchSucceedsWhileAnExplicitMappingIsStalled() {
    var _ = stallChange(() -> startChange(Kind.MAPPING), Step.APPLYING_ON_THE_LAST_SHARD);

    assertThat(client.awaitStatus(client.startSearch(INDEX))).isEqualTo(200);
  }

  @Test
  void searchSucceedsWhileAChangeIsStalledWithoutAMetadataMajority() {
    var _ = stallChange(() -> startChange(Kind.MAPPING), Step.APPLYING_ON_THE_LAST_SHARD);

    assertSearchSucceedsWithoutAMetadataMajority();
  }

  @Test
  @ExpectedToFail(
      value = "only a metadata majority can confirm that the change is still unpublished",
      withExceptions = AssertionError.class)
  void searchSucceedsWhileAnAnalyzerChangeIsStalledWithoutAMetadataMajority() {
    var _ = stallChange(() -> startChange(Kind.ANALYZER), Step.APPLYING_ON_THE_LAST_SHARD);

    assertSearchSucceedsWithoutAMetadataMajority();
  }

  /** The majority could be behind a network partition, and have published the field. */
  @Test
  void searchOfAPendingFieldFailsWithoutAMetadataMajority() {
    var _ = stallChange(() -> startChange(Kind.MAPPING), Step.APPLYING_ON_THE_LAST_SHARD);
    long expectedCount = client.countDocuments(INDEX);
    suspendMetadataMajority();
    ParsedSearch search =
        ParsedSearch.parse("{\"query\":{\"exists\":{\"field\":\"color\"}}}".getBytes(UTF_8));

    assertThat(client.awaitStatus(client.getSearchService().search(INDEX, search))).isEqualTo(503);
    assertThat(client.countDocuments(INDEX)).isEqualTo(expectedCount);
  }

  @Test
  void searchSucceedsWithoutAMetadataMajority() {
    assertSearchSucceedsWithoutAMetadataMajority();
  }

  private void assertSearchSucceedsWithoutAMetadataMajority() {
    suspendMetadataMajority();

    assertThat(client.awaitStatus(client.startSearch(INDEX))).isEqualTo(200);
  }

  private void suspendMetadataMajority() {
    var _ =
        cluster
            .getNetwork()
            .holdMessages(
                message ->
                    (message.typeName().startsWith("raft.")
                            || message.typeName().equals("group.applied_indexes"))
                        && message.body().toString().contains(MetadataReplica.GROUP_ID.toString()));
    simulator.runFor(Duration.ofSeconds(5));
  }

  @ParameterizedTest
  @EnumSource(names = {"MAPPING", "ANALYZER"})
  void requestsSucceedForAsLongAsAShardLacksTheChange(Kind kind) {
    assertRequestsSucceedDuringStall(() -> startChange(kind), Step.APPLYING_ON_THE_LAST_SHARD);
  }

  private GetResult getDocument(String id) {
    return simulator
        .waitFor(client.getSearchService().getDocuments(List.of(new GetRequest(INDEX, id))))
        .getFirst();
  }

  @Test
  void noWritePassesAnAliasRemovalOnceItIsPublished() {
    Hold stall = stallAliasRemoval();
    long initialCount = client.countDocuments(INDEX);
    client.holdPolls();
    stall.release();
    simulator.waitUntil(() -> cluster.getIndex().aliases().isEmpty());
    assertThat(client.node().getMap().getSchemaChanges()).isNotEmpty();

    assertThat(
            client.executeBulk(
                NodeClient.createDeleteRequest("live", "id-0"),
                NodeClient.createDeleteRequest("live", "id-1")))
        .containsExactly(404, 404);

    assertThat(controller.countDocuments(INDEX)).isEqualTo(initialCount);
  }

  @Test
  void noSearchPassesAnAliasRemovalOnceItIsPublished() {
    Hold stall = stallAliasRemoval();
    for (SimulatedNode node : cluster.getNodes()) {
      assertThat(client.awaitStatus(new NodeClient(cluster, node).startSearch("live")))
          .isEqualTo(200);
    }
    client.holdPolls();
    stall.release();
    simulator.waitUntil(() -> cluster.getIndex().aliases().isEmpty());

    assertThat(client.node().getMap().getSchemaChanges()).isNotEmpty();
    assertThat(client.awaitStatus(client.startSearch("live"))).isEqualTo(404);
  }

  @Test
  void noSearchPassesAnAliasRemovalThatFollowsAMappingChange() {
    simulator.waitFor(
        controller
            .getAdmin()
            .updateAliases(List.of(new AliasAction(AliasAction.Type.ADD, INDEX, "live"))));
    Hold stall = stallChange(() -> startChange(Kind.MAPPING), Step.APPLYING_ON_THE_LAST_SHARD);
    assertThat(client.awaitStatus(client.startSearch("live"))).isEqualTo(200);
    client.holdPolls();
    stall.release();
    controller
        .getAdmin()
        .updateAliases(List.of(new AliasAction(AliasAction.Type.REMOVE, INDEX, "live")));
    simulator.waitUntil(() -> cluster.getIndex().aliases().isEmpty());

    assertThat(client.node().getMap().getSchemaChanges()).isNotEmpty();
    assertThat(client.awaitStatus(client.startSearch("live"))).isEqualTo(404);
  }

  @Test
  void delayedSearchOfARemovedAliasSeesNoLaterWrite() {
    Hold stall = stallAliasRemoval();
    long expectedCount = client.countDocuments("live");
    long publishedEpoch = cluster.getIndex().schema().epoch();
    Hold repeatedReads =
        cluster
            .getNetwork()
            .holdMessages(
                message ->
                    message.body() instanceof ReadRequest<?> request
                        && request.schemaEpoch() > publishedEpoch);
    List<CompletableFuture<Long>> counts =
        cluster.getNodes().stream()
            .map(node -> InsertWorkload.countDocuments(node.getClusterNode(), "live"))
            .toList();
    scenario.waitUntilHeld(repeatedReads);
    simulator.runFor(Duration.ofMillis(20));

    stall.release();
    simulator.waitUntil(() -> cluster.getIndex().aliases().isEmpty());
    for (int id = 20; id < 28; id++) {
      scenario.indexDocument(controller.node(), "id-" + id);
    }
    repeatedReads.release();

    for (CompletableFuture<Long> count : counts) {
      if (client.awaitStatus(count) != 404) {
        assertThat(count).isCompletedWithValue(expectedCount);
      }
    }
  }

  private Hold stallAliasRemoval() {
    startChange(Kind.ALIAS);
    simulator.runFor(Duration.ofSeconds(2));
    return stallChange(
        () ->
            controller
                .getAdmin()
                .updateAliases(List.of(new AliasAction(AliasAction.Type.REMOVE, INDEX, "live"))),
        Step.APPLYING_ON_THE_LAST_SHARD);
  }

  @ParameterizedTest
  @EnumSource
  void noWritePassesABlockOnceItIsPublished(Step step) {
    Hold stall =
        stallChange(
            () -> controller.getAdmin().updateSettings(INDEX, parseJson("{'blocks.write': true}")),
            step);
    simulator.runFor(Duration.ofSeconds(1));
    client.holdPolls();
    stall.release();
    simulator.waitUntil(() -> cluster.getIndex().settings().isWriteBlocked());

    assertThat(client.executeBulk(createIndexRequest(INDEX, "a", "{'value':1}")))
        .containsExactly(403);
  }

  @ParameterizedTest
  @EnumSource
  void noSearchPassesADeletionOnceItIsPublished(Step step) {
    Hold stall = stallChange(() -> controller.getAdmin().deleteIndices(INDEX), step);
    simulator.runFor(Duration.ofSeconds(1));
    client.holdPolls();
    stall.release();
    simulator.waitUntil(() -> cluster.getNewestMap().getIndices().isEmpty());

    assertThat(client.awaitStatus(client.startSearch(INDEX))).isEqualTo(404);
  }

  @Test
  void searchSucceedsWhileAFieldWithANullValueIsStalled() {
    Mapping extended =
        MappingParser.parse(
            parseJson("{'properties': {'color': {'type': 'keyword', 'null_value': 'none'}}}"));
    stallChange(
        () -> controller.getAdmin().addDynamicFields(cluster.getIndex().id(), 1, extended),
        Step.APPLYING_ON_THE_LAST_SHARD);

    assertThat(client.awaitStatus(client.startSearch(INDEX))).isEqualTo(200);
  }

  @Test
  void searchSucceedsWhileAnAliasChangeIsStalled() {
    stallChange(() -> startChange(Kind.ALIAS), Step.APPLYING_ON_THE_LAST_SHARD);

    assertThat(client.awaitStatus(client.startSearch(INDEX))).isEqualTo(200);
  }

  private void assertRequestsSucceedDuringStall(Runnable change, Step step) {
    Hold stall = stallChange(change, step);
    scenario.workload.start(Duration.ofMillis(50));
    simulator.runFor(Duration.ofSeconds(8));
    scenario.workload.stop();

    assertThat(scenario.workload.getFailures()).isEmpty();
    stall.release();
    scenario.assertInvariantsAndNoClientError();
  }

  /** Starts {@code change}, and returns the hold that keeps it from finishing {@code step}. */
  private Hold stallChange(Runnable change, Step step) {
    Hold stall =
        switch (step) {
          case RECORDING -> holdMetadataLog();
          case APPLYING_ON_THE_LAST_SHARD, PUBLICATION -> holdCommandsToRemoteShard();
          case DISTRIBUTION ->
              cluster
                  .getNetwork()
                  .holdMessages(
                      message ->
                          message.body() instanceof MembershipMessages.Poll poll
                              && !poll.updates().isEmpty());
        };
    change.run();
    scenario.waitUntilHeld(stall);
    simulator.runFor(Duration.ofMillis(100));
    if (step != Step.PUBLICATION) {
      return stall;
    }
    Hold metadataLog = holdMetadataLog();
    stall.release();
    return metadataLog;
  }

  private Hold holdMetadataLog() {
    return cluster
        .getNetwork()
        .holdMessages(
            message ->
                message.typeName().equals("raft.message")
                    && message.body().toString().contains(MetadataReplica.GROUP_ID.toString()));
  }

  private Hold holdCommandsToRemoteShard() {
    return cluster
        .getNetwork()
        .holdMessages(
            message ->
                message.body()
                        instanceof
                        ShardMessages.CommandRequest(ShardId shardId, ShardCommand command)
                    && (command instanceof ShardCommand.ChangeSchema
                        || command instanceof ShardCommand.DeleteIndex)
                    && controller.node().findReplica(shardId) == null);
  }

  private void startChange(Kind kind) {
    ClusterAdmin admin = controller.getAdmin();
    JsonNode mapping = parseJson("{'properties': {'color': {'type': 'keyword'}}}");
    switch (kind) {
      case DYNAMIC_FIELD ->
          admin.addDynamicFields(cluster.getIndex().id(), 1, MappingParser.parse(mapping));
      case MAPPING -> admin.putMapping(INDEX, mapping);
      case ANALYZER ->
          admin.updateSettings(
              INDEX,
              parseJson("{'analysis': {'analyzer': {'words': {'tokenizer': 'whitespace'}}}}"));
      case SETTING -> admin.updateSettings(INDEX, parseJson("{'max_result_window': 500}"));
      case ALIAS ->
          admin.updateAliases(List.of(new AliasAction(AliasAction.Type.ADD, INDEX, "live")));
    }
  }
}
