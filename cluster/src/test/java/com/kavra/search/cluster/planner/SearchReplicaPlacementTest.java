package com.kavra.search.cluster.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.model.cluster.NodeState;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.mapping.IndexSettings;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Where copies beyond the voters go, and when added nodes receive them unasked. */
final class SearchReplicaPlacementTest {
  private static final long SMALL_INDEX_BYTES = 1L << 30;

  private final PlacementModel model = new PlacementModel(1);

  @ParameterizedTest
  @CsvSource({"12, 11, 1, 12", "12, 5, 2, 6", "13, 11, 1, 12", "5, 3, 1, 4", "8, 11, 1, 8"})
  void placesTheRequestedCopiesWithThreeVotersInThreeZones(
      int nodeCount, int replicaCount, int shardCount, int copyCount) {
    model.addNodes(nodeCount, 3);
    model.createIndex("{\"number_of_replicas\": %d, \"max_voters\": 3}".formatted(replicaCount), 1);

    assertLayout(shardCount, copyCount);
    assertThat(model.getMap().getShards().iterator().next().getVoters())
        .map(voter -> model.getMap().getNode(voter).zone())
        .doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @CsvSource({"2, 3", "3, 3", "4, 5", "5, 5", "6, 7"})
  void everyRequestedCopyVotesAndTheMetadataGroupSurvivesAsManyFailures(
      int replicaCount, int metadataVoterCount) {
    model.addNodes(8, 1);
    model.createIndex("{\"number_of_replicas\": %d}".formatted(replicaCount), 1);

    assertThat(model.getMap().getShards())
        .allSatisfy(shard -> assertThat(shard.getVoters()).hasSize(replicaCount + 1));
    assertThat(model.getMap().getMetadataGroup().voters()).hasSize(metadataVoterCount);
  }

  @Test
  void nodesCountAsCopyingUntilTheirSearchReplicasServe() {
    model.addNodes(3, 3);
    model.createIndex("{}", 1);
    model.setIndexBytes(SMALL_INDEX_BYTES);
    model.addNodes(9, 3);
    NodeId nodeId = model.getActiveNodes().getLast().id();

    model.runStep();
    assertThat(SearchReplicaPlanner.countCopyingNodesOnHost(model.getMap(), nodeId)).isEqualTo(9);

    model.converge();
    assertThat(SearchReplicaPlanner.countCopyingNodesOnHost(model.getMap(), nodeId)).isZero();
  }

  @Test
  void eightCopiesNeedAnExplicitVoterCountUnlessTheyAreStored() {
    IndexSettings eightCopies =
        IndexSettings.parse(Json.MAPPER.readTree("{\"number_of_replicas\": 7}"));

    assertThatThrownBy(() -> model.createIndex("{\"number_of_replicas\": 7}", 1))
        .hasMessageContaining("set [index.max_voters]");
    assertThatThrownBy(() -> IndexSettings.DEFAULTS.merge(eightCopies))
        .hasMessageContaining("set [index.max_voters]");
    assertThat(eightCopies.merge(IndexSettings.DEFAULTS)).isEqualTo(eightCopies);
  }

  @Test
  void eightCopiesRefuseAResetOfTheVoterCount() {
    IndexSettings eightCopies =
        IndexSettings.parse(Json.MAPPER.readTree("{\"number_of_replicas\": 7, \"max_voters\": 3}"));
    IndexSettings reset = IndexSettings.parse(Json.MAPPER.readTree("{\"max_voters\": null}"));

    assertThatThrownBy(() -> eightCopies.merge(reset))
        .hasMessageContaining("set [index.max_voters]");
  }

  @Test
  void maxVotersLimitsTheVoterCount() {
    model.addNodes(7, 1);
    model.createIndex("{\"number_of_replicas\": 6, \"max_voters\": 5}", 1);

    assertThat(model.getMap().getShards())
        .singleElement()
        .satisfies(shard -> assertThat(shard.getVoters()).hasSize(5));
  }

  @Test
  void raisingTheReplicaCountAfterNodesHaveJoinedKeepsTheShardsAndTheirVoters() {
    model.addNodes(12, 3);
    model.createIndex("{}", 1);
    List<List<NodeId>> voterSets =
        model.getMap().getShards().stream().map(ShardInfo::getVoters).toList();
    model.addNodes(24, 3);
    model.runStep();
    model.runStep();

    IndexMetadata index = model.getIndex();
    IndexSettings settings =
        IndexSettings.parse(Json.MAPPER.readTree("{\"number_of_replicas\": 8, \"max_voters\": 3}"));
    model.apply(
        List.of(
            new MapChange.PutIndex(
                index.createSuccessor(settings, index.schema().mapping(), List.of()))));
    model.converge();

    assertLayout(4, 9);
    assertThat(model.getMap().getShards()).map(ShardInfo::getVoters).isEqualTo(voterSets);
  }

  @Test
  void partitionsMoveIfTheReplicaCountIsSet() {
    growToTwelveNodes("{\"number_of_replicas\": 2}", SMALL_INDEX_BYTES);
    assertLayout(4, 3);
  }

  @Test
  void searchReplicasReplaceDrainedVotersWithoutACopy() {
    growToTwelveNodes("{}", SMALL_INDEX_BYTES);
    model.setState(model.getActiveNodes().subList(0, 3), NodeState.DRAINING);

    assertThat(model.converge()).isZero();
    assertLayout(1, 9);
  }

  private void growToTwelveNodes(String settingsJson, long indexBytes) {
    model.addNodes(3, 1);
    model.createIndex(settingsJson, 1);
    model.setIndexBytes(indexBytes);
    model.addNodes(9, 1);
    model.converge();
  }

  private void assertLayout(int shardCount, int copyCount) {
    assertThat(model.getMap().getShards())
        .hasSize(shardCount)
        .allSatisfy(
            shard -> {
              assertThat(shard.getVoters()).hasSize(3);
              assertThat(shard.getServingReplicas())
                  .hasSize(copyCount)
                  .hasSameElementsAs(shard.membership().getHosts());
            });
  }
}
