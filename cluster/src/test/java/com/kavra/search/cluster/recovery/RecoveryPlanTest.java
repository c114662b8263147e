package com.kavra.search.cluster.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.kavra.search.cluster.metadata.MetadataReplica;
import com.kavra.search.cluster.recovery.RecoveryMessages.Survey;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.GroupMembership;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.replication.GroupId;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Node 4 is replacing node 1 among the voters 1, 2 and 3 when both are lost. */
final class RecoveryPlanTest {
  private final ClusterMap map =
      ClusterMap.EMPTY.applyChanges(
          List.of(
              new MapChange.PutMetadataGroup(
                  GroupMembership.create(createIds(1, 2, 3)).withNextVoters(createIds(2, 3, 4)))));

  @Test
  void groupWithoutALeaderIsLostBecauseItsLogMayCountAllFour() {
    assertThat(findLostGroups(List.of()))
        .extracting(RecoveryPlan.LostGroup::survivors)
        .containsExactly(createIds(2, 3));
  }

  @Test
  void groupWithALeaderIsLeftAlone() {
    assertThat(findLostGroups(List.of(MetadataReplica.GROUP_ID))).isEmpty();
  }

  @Test
  void blockedVoterContinuesWithoutTheDamagedOnes() {
    assertThat(findCandidates(/* damagedCount= */ 1)).isEqualTo(createIds(2, 3));
    assertThat(findCandidates(/* damagedCount= */ 2)).isEqualTo(createIds(3));
  }

  /** Of three voters, the first have damaged checkpoints, and the others lack an import. */
  private static List<NodeId> findCandidates(int damagedCount) {
    List<NodeId> voters = createIds(1, 2, 3);
    List<GroupId> groups = List.of(MetadataReplica.GROUP_ID);
    Survey damaged =
        new Survey(
            1, List.of(), groups, List.of(), List.of(), List.of(), List.of(), List.of(), List.of(),
            List.of());
    Survey blocked =
        new Survey(
            1, List.of(), List.of(), List.of(), List.of(), groups, List.of(), List.of(), List.of(),
            List.of());
    return RecoveryPlan.findLostGroups(
            ClusterMap.EMPTY.applyChanges(
                List.of(new MapChange.PutMetadataGroup(GroupMembership.create(voters)))),
            List.of(),
            Maps.toMap(voters, voter -> voter.value() <= damagedCount ? damaged : blocked))
        .getFirst()
        .candidates();
  }

  private List<RecoveryPlan.LostGroup> findLostGroups(List<GroupId> ledGroups) {
    return RecoveryPlan.findLostGroups(
        map,
        createIds(1, 4),
        Map.of(
            new NodeId(2),
            new Survey(
                1, List.of(), List.of(), ledGroups, List.of(), List.of(), List.of(), List.of(),
                List.of(), List.of()),
            new NodeId(3),
            new Survey(
                1, List.of(), List.of(), List.of(), List.of(), List.of(), List.of(), List.of(),
                List.of(), List.of())));
  }

  private static List<NodeId> createIds(long... values) {
    return LongStream.of(values).mapToObj(NodeId::new).toList();
  }
}
