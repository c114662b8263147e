package com.kavra.search.server.admin;

import com.kavra.search.cluster.recovery.RecoveryAdmin;
import com.kavra.search.cluster.recovery.RecoveryPlan;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.codec.Json;
import com.kavra.search.server.http.RestRequest;
import com.kavra.search.server.http.RestResponse;
import com.kavra.search.server.http.Role;
import com.kavra.search.server.http.Route;
import com.kavra.search.server.http.Router;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Shows and runs the recovery of groups that have lost their majority. */
public record RecoveryEndpoints(RecoveryAdmin admin) {
  private static final String PATH = "/_kavra/recovery";

  public void register(Router router) {
    router.register(
        Route.of(Role.SEARCH, "GET", PATH),
        _ -> admin.planRecovery().thenApply(plan -> RestResponse.ofValue(renderPlan(plan))));
    router.register(
        Route.of(Role.ADMIN, "POST", PATH).withParameters("confirm"), this::recoverGroups);
  }

  private CompletableFuture<RestResponse> recoverGroups(RestRequest request) {
    String code = request.findParameter("confirm");
    if (code == null) {
      throw request.rejectParameter(
          "confirm", "the confirmation_code that GET " + PATH + " returns");
    }
    return admin
        .recoverGroups(code)
        .thenApply(plan -> RestResponse.ofValue(renderPlan(plan).put("acknowledged", true)));
  }

  private static ObjectNode renderPlan(RecoveryPlan plan) {
    ClusterMap map = plan.map();
    ObjectNode json = Json.MAPPER.createObjectNode();
    ArrayNode groups = json.putArray("groups");
    if (plan.isEmpty()) {
      return json;
    }
    map.getSortedNodeNames(plan.expelledNodes()).forEach(json.putArray("expelled_nodes")::add);
    map.getSortedNodeNames(
            map.getNodes().stream()
                .map(NodeInfo::id)
                .filter(nodeId -> !plan.expelledNodes().contains(nodeId))
                .toList())
        .forEach(json.putArray("remaining_nodes")::add);
    for (RecoveryPlan.LostGroup group : plan.groups()) {
      ShardInfo shard = group.shard();
      ObjectNode entry =
          groups
              .addObject()
              .put(
                  "group",
                  shard == null
                      ? "the metadata group"
                      : "shard %s of index [%s]"
                          .formatted(shard.id(), map.getIndex(shard.indexId()).name()));
      map.getSortedNodeNames(group.membership().voters()).forEach(entry.putArray("voters")::add);
      map.getSortedNodeNames(group.survivors()).forEach(entry.putArray("survivors")::add);
      entry.put("loss", describeLoss(plan, group) + describeRetainedSources(map, shard));
    }
    if (!plan.expelledNodes().isEmpty()) {
      json.put(
          "warning",
          "Stop the expelled nodes first: if they are only cut off, they accept writes that will be lost. An expelled node that returns joins empty, and keeps its old data in quarantine/. If they can return with their disks, wait for them instead, and nothing is lost.");
    }
    return json.put("confirmation_code", plan.computeConfirmationCode());
  }

  private static String describeLoss(RecoveryPlan plan, RecoveryPlan.LostGroup group) {
    ClusterMap map = plan.map();
    ShardInfo shard = group.shard();
    if (shard == null) {
      return "Changes to indices, mappings, aliases and partition owners that no remaining node received are lost.";
    }
    if (map.isBeingRestored(map.getNewestDefinition(shard.indexId()))) {
      return "If the restore of its index was unfinished, it fails: start it again afterwards. Otherwise the documents that no survivor received are lost.";
    }
    if (group.survivors().isEmpty()
        && !map.getRouting(shard.indexId()).getPartitionsByShard().containsKey(shard.id())) {
      return "No copy is left, but it owns no partition. It is removed, and moves into it are aborted. Writes to a partition that it had just taken over are lost.";
    }
    if (group.survivors().isEmpty() && !group.candidates().isEmpty()) {
      return "Only the new copies on %s are left. If one had caught up, the shard continues from it. Otherwise all its documents are lost: delete the index afterwards and restore it from a snapshot."
          .formatted(map.getSortedNodeNames(group.candidates()));
    }
    return group.survivors().isEmpty()
        ? describeMissingSurvivor(plan, group, shard)
        : "Acknowledged writes, reindexed documents and moved-in partitions that no survivor received are lost, and deleted documents may reappear.";
  }

  private static String describeRetainedSources(ClusterMap map, @Nullable ShardInfo shard) {
    return map.getRetainedSources().stream()
        .filter(source -> shard != null && source.destinationId().equals(shard.indexId()))
        .map(
            source ->
                " A replica missed a live reindex, whose source is kept as [%s]: afterwards, copy the missing documents from it as docs/operations/recovery.md describes."
                    .formatted(source.name()))
        .collect(Collectors.joining());
  }

  private static String describeMissingSurvivor(
      RecoveryPlan plan, RecoveryPlan.LostGroup group, ShardInfo shard) {
    ClusterMap map = plan.map();
    List<NodeId> remainingHosts =
        group.membership().getHosts().stream()
            .filter(host -> !plan.expelledNodes().contains(host))
            .toList();
    List<RecoveryPlan.ClosedCopy> closedCopies = plan.listClosedCopies(group);
    List<String> closedHostNames =
        map.getSortedNodeNames(closedCopies.stream().map(RecoveryPlan.ClosedCopy::host).toList());
    List<NodeId> earlierSurvivors =
        closedCopies.stream()
            .map(RecoveryPlan.ClosedCopy::survivor)
            .filter(remainingHosts::contains)
            .distinct()
            .toList();
    if (!earlierSurvivors.isEmpty()) {
      return "An interrupted recovery has closed the copies on %s in favour of the one on %s, which did not open. The shard stays closed, and no copy is deleted, until a later run can read that one. To use the others instead, stop that node before the later run."
          .formatted(closedHostNames, map.getSortedNodeNames(earlierSurvivors));
    }
    if (map.isShardAbandoned(shard.id()) && !remainingHosts.isEmpty()) {
      return "The copies on %s are opened again. If none is readable, all its documents are lost: delete the index afterwards and restore it from a snapshot."
          .formatted(map.getSortedNodeNames(remainingHosts));
    }
    if (!closedCopies.isEmpty()) {
      return "An interrupted recovery has closed the copies on %s. Afterwards, run the recovery again to open them."
          .formatted(closedHostNames);
    }
    return remainingHosts.isEmpty()
        ? "No copy is left, so all its documents are lost. Afterwards, delete the index and restore it from a snapshot."
        : "No copy is left that opens. If the files on %s become readable, run the recovery again. Otherwise all its documents are lost: delete the index afterwards and restore it from a snapshot."
            .formatted(map.getSortedNodeNames(remainingHosts));
  }
}
