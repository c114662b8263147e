package com.kavra.search.simulation.scenario;

import static com.kavra.search.simulation.scenario.NodeClient.createDeleteRequest;
import static com.kavra.search.simulation.scenario.NodeClient.createIndexRequest;
import static com.kavra.search.simulation.scenario.NodeClient.createUpdateRequest;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.type;

import com.kavra.search.cluster.AliasAction;
import com.kavra.search.cluster.search.get.GetRequest;
import com.kavra.search.cluster.search.get.GetResult;
import com.kavra.search.model.cluster.AliasOptions;
import com.kavra.search.model.cluster.IndexScope;
import com.kavra.search.model.cluster.IndexTemplate;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.scheduler.memory.MemoryBudget;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.engine.Listing;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A limited API key gains nothing from a node whose map lacks the filter of an alias. */
final class IndexScopeScenarioTest {
  private static final String INDEX = "products";
  private static final String ALIAS = "shop";
  private static final String FILTER = "{\"match_none\":{}}";
  private static final IndexScope SCOPE = new IndexScope(List.of(ALIAS));

  enum Operation {
    GET,
    DELETE,
    INDEX_NEW_FIELD,
    UPDATE_NEW_FIELD
  }

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 4, SimulationSettings.DEFAULT);
  private final NodeClient controller;
  private final NodeClient client;

  IndexScopeScenarioTest() {
    cluster.waitUntilSettled();
    controller = NodeClient.connectToController(cluster);
    client = NodeClient.connectOutsideMetadataGroup(cluster);
    client.createIndex(INDEX, "{}", Listing.MAPPING);
    assertThat(client.executeBulk(createIndexRequest(INDEX, "a", "{'value':1}")))
        .containsExactly(200);
  }

  @ParameterizedTest
  @EnumSource
  void newUnfilteredAliasIsAllowed(Operation operation) {
    addAliasWithoutDistribution(null);

    assertThat(sendRequest(operation)).isEqualTo(200);
  }

  @ParameterizedTest
  @EnumSource
  void newFilteredAliasIsRefused(Operation operation) {
    addFilterAndAssertRefusal(operation);
  }

  @ParameterizedTest
  @EnumSource
  void aliasIsRefusedOnceItHasAFilter(Operation operation) {
    addAlias(null);
    cluster.getSimulator().runFor(Duration.ofSeconds(2));
    assertThat(sendRequest(Operation.GET)).isEqualTo(200);

    addFilterAndAssertRefusal(operation);
  }

  @ParameterizedTest
  @EnumSource
  void aliasIsAllowedOnceItHasNoFilter(Operation operation) {
    addAlias(FILTER);
    cluster.getSimulator().runFor(Duration.ofSeconds(2));
    addAliasWithoutDistribution(null);

    assertThat(sendRequest(operation)).isEqualTo(200);
  }

  @ParameterizedTest
  @EnumSource
  void filteredAliasOfSeveralIndicesIsRefusedLikeThatOfOne(Operation operation) {
    controller.createIndex("other", "{}", Listing.MAPPING);
    addAlias(FILTER);
    updateAlias("other", ALIAS, new AliasOptions(FILTER, null));

    assertThat(sendRequest(operation)).isEqualTo(403);
  }

  @Test
  void refusedCreationNamesNoIndexOutsideTheScope() {
    updateAlias(INDEX, "current", new AliasOptions(null, /* isWriteIndex= */ true));
    byte[] template =
        """
        {"index_patterns": ["shop"], "aliases": {"current": {"is_write_index": true}}}"""
            .getBytes(UTF_8);
    IndexTemplate.Key key = new IndexTemplate.Key(IndexTemplate.Kind.LEGACY, "shops");
    cluster
        .getSimulator()
        .waitFor(
            controller
                .getAdmin()
                .putTemplate(
                    JsonCursor.parse(template, cursor -> IndexTemplate.read(cursor, key)), false));

    assertThat(executeWrite(createIndexRequest("shop", "a", "{'value':1}")))
        .singleElement(type(WriteOutcome.Failure.class))
        .satisfies(
            failure ->
                assertThat(failure.error())
                    .hasMessageContaining("[shop]")
                    .hasMessageNotContaining(INDEX));
  }

  private void updateAlias(String index, String alias, AliasOptions options) {
    cluster
        .getSimulator()
        .waitFor(
            controller
                .getAdmin()
                .updateAliases(
                    List.of(new AliasAction(AliasAction.Type.ADD, index, alias, options, null))));
  }

  private void addFilterAndAssertRefusal(Operation operation) {
    addAliasWithoutDistribution(FILTER);
    var schema = controller.getIndex(INDEX).schema();

    assertThat(sendRequest(operation)).isEqualTo(403);
    assertThat(controller.countDocuments(INDEX)).isEqualTo(1);
    assertThat(controller.getIndex(INDEX).schema()).isEqualTo(schema);
  }

  private void addAliasWithoutDistribution(String filter) {
    client.holdPolls();
    cluster.getSimulator().runFor(Duration.ofMillis(100));
    addAlias(filter);
    assertThat(client.node().getMap().getVersion()).isLessThan(cluster.getNewestMap().getVersion());
  }

  private void addAlias(String filter) {
    long epoch = controller.getIndex(INDEX).schema().epoch();
    controller
        .getAdmin()
        .updateAliases(
            List.of(
                new AliasAction(
                    AliasAction.Type.ADD, INDEX, ALIAS, new AliasOptions(filter, null), null)));
    cluster.getSimulator().waitUntil(() -> controller.getIndex(INDEX).schema().epoch() > epoch);
  }

  /** Returns the HTTP status. */
  private int sendRequest(Operation operation) {
    return switch (operation) {
      case GET -> sendGet();
      case DELETE -> sendWrite(createDeleteRequest(ALIAS, "a"));
      case INDEX_NEW_FIELD -> sendWrite(createIndexRequest(ALIAS, "b", "{'color':1,'value':2}"));
      case UPDATE_NEW_FIELD ->
          sendWrite(createUpdateRequest(ALIAS, "a", "{'color':1,'value':2}", WriteCondition.NONE));
    };
  }

  private int sendGet() {
    var results =
        client
            .getSearchService()
            .getDocuments(
                List.of(new GetRequest(ALIAS, "a")),
                SCOPE,
                MemoryBudget.createUnlimited().openAccount());
    return switch (cluster.getSimulator().waitFor(results).getFirst()) {
      case GetResult.Found _ -> 200;
      case GetResult.Missing _ -> 404;
      case GetResult.Failed failed -> failed.error().getType().getHttpStatus();
    };
  }

  private int sendWrite(WriteRequest request) {
    return NodeClient.getStatuses(executeWrite(request)).getFirst();
  }

  private List<WriteOutcome> executeWrite(WriteRequest request) {
    var outcomes =
        client
            .node()
            .getClusterNode()
            .getWriteCoordinator()
            .write(
                List.of(request),
                NodeClient.WRITE_TIMEOUT,
                SCOPE,
                /* isDisconnected= */ () -> false);
    return cluster.getSimulator().waitFor(outcomes);
  }
}
