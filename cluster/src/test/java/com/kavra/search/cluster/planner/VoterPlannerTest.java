package com.kavra.search.cluster.planner;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.shard.ShardService;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.GroupMembership;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.model.cluster.NodeState;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.cluster.ShardState;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class VoterPlannerTest {
  @Test
  void voterChangesWithoutAMajorityLeaveTheirJoinerToOtherShards() {
    PlacementModel model = new PlacementModel(1);
    NodeId joiner = addJoinerWithStalledCopies(model);
    ShardInfo intact = model.getMap().getShards(model.getIndex().id()).get(1);
    model.apply(
        List.of(new MapChange.PutShard(intact.withPlannedVoters(appendVoter(intact, joiner)))));

    model.apply(VoterPlanner.startVoterChanges(model.getMap(), model));

    assertThat(model.getMap().getShard(intact.id()).membership().nextVoters()).contains(joiner);
  }

  @Test
  void substitutesForAFullNodeStayInItsZone() {
    PlacementModel model = new PlacementModel(1);
    model.addNodes(6, 3);
    model.createIndex("{\"number_of_shards\": 12}", 1);
    model.converge();
    NodeId fullNode = model.getActiveNodes().getLast().id();
    model.failingNodes.add(fullNode);
    model.fullNodes.add(fullNode);

    model.apply(VoterPlanner.startVoterChanges(model.getMap(), model));

    assertThat(model.getMap().getShards())
        .map(ShardInfo::membership)
        .filteredOn(GroupMembership::isChanging)
        .isNotEmpty()
        .allSatisfy(
            membership ->
                assertThat(membership.nextVoters())
                    .doesNotContain(fullNode)
                    .map(voter -> model.getMap().getNode(voter).zone())
                    .doesNotHaveDuplicates());
  }

  private static List<NodeId> appendVoter(ShardInfo shard, NodeId joiner) {
    return Stream.concat(shard.getVoters().stream(), Stream.of(joiner)).toList();
  }

  /** Returns a node that is joining two shards whose voters are lost. */
  private static NodeId addJoinerWithStalledCopies(PlacementModel model) {
    model.addNodes(6, 1);
    model.createIndex("{\"number_of_shards\": 2}", 1);
    ShardInfo lost = model.getMap().getShards(model.getIndex().id()).getFirst();

    model.addNodes(1, 1);
    NodeId joiner = model.getActiveNodes().getLast().id();

    GroupMembership stalled = lost.membership().withNextVoters(appendVoter(lost, joiner));
    model.apply(
        List.of(
            new MapChange.PutShard(lost.withMembership(stalled)),
            new MapChange.PutShard(
                new ShardInfo(
                    new ShardId(100),
                    lost.indexId(),
                    ShardState.ACTIVE,
                    stalled,
                    lost.plannedVoters()))));
    model.setState(lost.getVoters().stream().map(model.getMap()::getNode).toList(), NodeState.LOST);
    return joiner;
  }

  @Test
  void copiesOfShardsWithoutAMajorityDelayNoSearchReplica() {
    PlacementModel model = new PlacementModel(1);
    NodeId joiner = addJoinerWithStalledCopies(model);
    ShardInfo intact = model.getMap().getShards(model.getIndex().id()).get(1);
    model.apply(
        List.of(
            new MapChange.PutShard(intact.withPlannedHosts(intact.getVoters(), List.of(joiner)))));

    model.apply(model.planSearchReplicas());

    assertThat(model.getMap().getShard(intact.id()).membership().searchReplicas().hosts())
        .containsExactly(joiner);
  }

  /**
   * Three shards plan a voter on one node, which has failed to join the first {@code failedCount}.
   */
  @ParameterizedTest
  @CsvSource({"2, 102", "3, 100"})
  void retriedCopiesFollowFirstAttemptsOneAtATime(int failedCount, int expectedShardNumber) {
    PlacementModel model = new PlacementModel(1);
    model.addNodes(3, 1);
    model.createIndex("{}", 1);
    ShardInfo template = model.getMap().getShards().iterator().next();
    model.addNodes(1, 1);
    List<NodeId> plannedVoters = appendVoter(template, model.getActiveNodes().getLast().id());
    GroupMembership afterFailedChange =
        template.membership().withNextVoters(plannedVoters).withVoters(template.getVoters());
    for (int i = 0; i < 3; i++) {
      ShardId id = new ShardId(100 + i);
      model.apply(
          List.of(
              new MapChange.PutShard(
                  new ShardInfo(
                      id,
                      template.indexId(),
                      ShardState.ACTIVE,
                      afterFailedChange,
                      plannedVoters))));
      if (i < failedCount) {
        model.groupsWithFailedJoins.add(ShardService.toGroupId(id));
      }
    }

    model.apply(VoterPlanner.startVoterChanges(model.getMap(), model));

    assertThat(model.getMap().getShards())
        .filteredOn(shard -> shard.membership().isChanging())
        .map(ShardInfo::id)
        .containsExactly(new ShardId(expectedShardNumber));
  }

  @Test
  void replacesASupersededVoterOfADrainingShardThatHoldsPartitions() {
    PlacementModel model = new PlacementModel(1);
    model.addNodes(6, 1);
    model.createIndex("{}", 1);
    ShardInfo shard = model.getMap().getShards().iterator().next();
    NodeId goneVoter = shard.getVoters().getFirst();
    model.apply(List.of(new MapChange.PutShard(shard.withState(ShardState.DRAINING))));
    model.setState(List.of(model.getMap().getNode(goneVoter)), NodeState.SUPERSEDED);

    model.apply(VoterPlanner.startVoterChanges(model.getMap(), model));

    assertThat(model.getMap().getShard(shard.id()).membership().nextVoters())
        .hasSize(3)
        .doesNotContain(goneVoter);
  }
}
