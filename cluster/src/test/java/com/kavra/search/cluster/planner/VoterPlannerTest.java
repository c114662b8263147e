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
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class VoterPlannerTest {
  @Test
  void voterChangesWithoutAMajorityLeaveTheirJoinerToOtherShards() {
    PlacementModel model = new PlacementModel(1);
    model.addNodes(6, 1);
    model.createIndex("{\"number_of_shards\": 2}", 1);
    ShardInfo lost = model.getMap().getShards(model.getIndex().id()).getFirst();
    ShardInfo intact = model.getMap().getShards(model.getIndex().id()).getLast();
    model.addNodes(1, 1);
    NodeId joiner = model.getActiveNodes().getLast().id();
    Function<ShardInfo, List<NodeId>> addJoiner =
        shard -> Stream.concat(shard.getVoters().stream(), Stream.of(joiner)).toList();
    GroupMembership stalled = lost.membership().withNextVoters(addJoiner.apply(lost));
    model.apply(
        List.of(
            new MapChange.PutShard(lost.withMembership(stalled)),
            new MapChange.PutShard(
                new ShardInfo(
                    new ShardId(100),
                    lost.indexId(),
                    ShardState.ACTIVE,
                    stalled,
                    lost.plannedVoters())),
            new MapChange.PutShard(intact.withPlannedVoters(addJoiner.apply(intact)))));
    model.setState(lost.getVoters().stream().map(model.getMap()::getNode).toList(), NodeState.LOST);

    model.apply(VoterPlanner.startVoterChanges(model.getMap(), model));

    assertThat(model.getMap().getShard(intact.id()).membership().nextVoters()).contains(joiner);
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
