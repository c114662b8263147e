package com.kavra.search.simulation.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.kavra.search.cluster.ClusterAdmin;
import com.kavra.search.cluster.node.SearchService;
import com.kavra.search.cluster.recovery.RecoveryPlan;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.cluster.GroupMembership;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.model.script.ScriptRequest;
import com.kavra.search.model.script.UpdateScript;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.replication.simulated.SimulatedNetwork.Hold;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.workload.InsertWorkload;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Sends requests for any index through one node. JSON arguments use single quotes. */
record NodeClient(SimulatedCluster cluster, SimulatedNode node) {
  static final Duration WRITE_TIMEOUT = Duration.ofSeconds(5);

  static NodeClient connectToController(SimulatedCluster cluster) {
    cluster.getSimulator().waitUntil(() -> cluster.findController().isPresent());
    return new NodeClient(cluster, cluster.findController().orElseThrow());
  }

  /** Returns a client of a node that learns the cluster map only from polls and fetches. */
  static NodeClient connectOutsideMetadataGroup(SimulatedCluster cluster) {
    GroupMembership metadataGroup = cluster.getNewestMap().getMetadataGroup();
    return new NodeClient(
        cluster,
        cluster.getNodes().stream()
            .filter(node -> !metadataGroup.isHostedBy(node.getId()))
            .findFirst()
            .orElseThrow());
  }

  static JsonNode parseJson(String json) {
    return Json.MAPPER.readTree(json.replace('\'', '"'));
  }

  static WriteRequest createIndexRequest(String index, String id, String json) {
    return new WriteRequest(
        index, id, new WriteAction.Index(encodeJson(json)), WriteCondition.NONE);
  }

  static WriteRequest createUpdateRequest(
      String index, String id, String json, WriteCondition condition) {
    return new WriteRequest(
        index, id, new WriteAction.Update(encodeJson(json), null, false), condition);
  }

  static WriteRequest createScriptRequest(String index, String id, String source) {
    ScriptRequest script =
        JsonCursor.parse(Json.MAPPER.writeValueAsBytes(source), ScriptRequest::read);
    WriteAction action =
        new WriteAction.ScriptedUpdate(
            UpdateScript.compileSource(source),
            script.encodedParams(),
            null,
            /* isScriptedUpsert= */ false,
            /* returnsSource= */ false);
    return new WriteRequest(index, id, action, WriteCondition.NONE);
  }

  static WriteRequest createDeleteRequest(String index, String id) {
    return new WriteRequest(index, id, new WriteAction.Delete(), WriteCondition.NONE);
  }

  static List<Integer> getStatuses(List<WriteOutcome> outcomes) {
    return outcomes.stream()
        .map(
            outcome ->
                outcome instanceof WriteOutcome.Failure(KavraException error)
                    ? error.getType().getHttpStatus()
                    : 200)
        .toList();
  }

  ClusterAdmin getAdmin() {
    return node.getClusterNode().getAdmin();
  }

  SearchService getSearchService() {
    return node.getClusterNode().getSearchService();
  }

  void createIndex(String name, String settings, String mappings, String... aliases) {
    cluster
        .getSimulator()
        .waitFor(
            getAdmin()
                .createIndex(name, parseJson(settings), parseJson(mappings), List.of(aliases)));
  }

  /** Returns the newest definition that any node has of {@code name}. */
  IndexMetadata getIndex(String name) {
    return cluster.getNewestMap().getNameResolver().findSingleIndex(name);
  }

  CompletableFuture<List<WriteOutcome>> startBulk(WriteRequest... requests) {
    return node.getClusterNode().getWriteCoordinator().write(List.of(requests), WRITE_TIMEOUT);
  }

  /** Returns the status of each of {@code requests}, with 200 for any success. */
  List<Integer> executeBulk(WriteRequest... requests) {
    return getStatuses(cluster.getSimulator().waitFor(startBulk(requests)));
  }

  CompletableFuture<?> startSearch(String expression) {
    return getSearchService().search(expression, ParsedSearch.parse(encodeJson("{}")));
  }

  /** Runs the simulation until {@code request} has ended, and returns its HTTP status. */
  int awaitStatus(CompletableFuture<?> request) {
    return cluster
        .getSimulator()
        .waitFor(
            request.handle(
                (_, failure) ->
                    failure == null
                        ? 200
                        : KavraException.from(failure).getType().getHttpStatus()));
  }

  RecoveryPlan planRecovery() {
    return cluster.getSimulator().waitFor(node.getClusterNode().getRecoveryAdmin().planRecovery());
  }

  void runRecovery() {
    cluster.getSimulator().waitFor(startRecovery());
  }

  CompletableFuture<?> startRecovery() {
    String code = planRecovery().computeConfirmationCode();
    return node.getClusterNode().getRecoveryAdmin().recoverGroups(code);
  }

  long countDocuments(String expression) {
    return cluster
        .getSimulator()
        .waitFor(InsertWorkload.countDocuments(node.getClusterNode(), expression));
  }

  /** Writes the ids below {@code count}, and requires that {@code index} then has only those. */
  void fillIndex(String index, int count) {
    InsertWorkload workload = new InsertWorkload();
    IntStream.range(0, count).forEach(_ -> workload.addId());
    workload.writeAllAndCheckCount(cluster.getSimulator(), node.getClusterNode(), index);
  }

  /** Keeps this node's map stale until it fetches one. */
  Hold holdPolls() {
    return cluster
        .getNetwork()
        .holdMessages(
            message ->
                message.typeName().equals("membership.poll")
                    && message.toHost().equals(node.getName()));
  }

  private static byte[] encodeJson(String json) {
    return json.replace('\'', '"').getBytes(UTF_8);
  }
}
