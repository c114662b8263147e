package com.kavra.search.cluster.planner;

import static org.assertj.core.api.Assertions.assertThat;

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

    model.apply(SearchReplicaPlanner.planChanges(model.getMap(), model));

    assertThat(model.getMap().getShard(intact.id()).membership().searchReplicas().hosts())
        .containsExactly(joiner);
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
