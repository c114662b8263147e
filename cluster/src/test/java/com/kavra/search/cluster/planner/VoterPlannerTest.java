package com.kavra.search.cluster.planner;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.model.cluster.NodeState;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.cluster.ShardState;
import java.util.List;
import org.junit.jupiter.api.Test;

final class VoterPlannerTest {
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
