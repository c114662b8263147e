package com.kavra.search.model.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.mapping.IndexSettings;
import com.kavra.search.model.mapping.Mapping;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterMapTest {
  private static final NodeId NODE_ID = new NodeId(7);
  private static final IndexId INDEX_ID = new IndexId(1);
  private static final ShardId FIRST_SHARD = new ShardId(0);
  private static final ShardId SECOND_SHARD = new ShardId(1);

  private final ClusterMap map =
      ClusterMap.EMPTY.applyChanges(
          List.of(
              new MapChange.Initialize(42, 0, 1),
              new MapChange.PutNode(
                  new NodeInfo(NODE_ID, "node-0", "a", "localhost", 1, 2, NodeState.ACTIVE, true)),
              new MapChange.PutIndex(createIndex(1, "listings", "live")),
              new MapChange.PutIndex(createIndex(2, "listings-old", "archive", "live")),
              new MapChange.PutIndex(
                  IndexMetadata.create(
                      new IndexId(3), "unopened", 0, IndexSettings.DEFAULTS, Mapping.EMPTY)),
              new MapChange.PutShard(createShard(FIRST_SHARD)),
              new MapChange.PutShard(createShard(SECOND_SHARD)),
              new MapChange.PutGeneration(
                  INDEX_ID,
                  new Generation(3, GenerationState.OPEN, List.of(FIRST_SHARD, SECOND_SHARD))),
              new MapChange.PutGeneration(
                  INDEX_ID,
                  new Generation(0, GenerationState.SEALED, List.of(FIRST_SHARD, FIRST_SHARD))),
              new MapChange.PutGeneration(
                  INDEX_ID,
                  new Generation(4, GenerationState.OPENING, List.of(FIRST_SHARD, SECOND_SHARD))),
              new MapChange.PutMove(
                  new MoveInfo(
                      5, INDEX_ID, new PartitionId(0, 1), FIRST_SHARD, SECOND_SHARD, 0, false)),
              new MapChange.PutSchemaChange(
                  new SchemaChange(6, List.of(createIndex(1, "listings")), List.of()))));

  @Test
  void routesAcrossGapsAndHidesAnOpeningGeneration() {
    IndexRouting routing = map.getRouting(INDEX_ID);

    assertThat(routing.getGenerations()).extracting(Generation::number).containsExactly(0, 3);
    assertThat(routing.findShard(new PartitionId(3, 1))).isEqualTo(SECOND_SHARD);
    assertThat(routing.findShard(new PartitionId(2, 1))).isNull();
    assertThat(routing.getPartitionsByShard().get(SECOND_SHARD))
        .containsExactly(new PartitionId(3, 1));
  }

  @Test
  void changeLeavesTheOldMapIntactAndSharesWhatItDoesNotTouch() {
    ClusterMap moved =
        map.applyChanges(
            List.of(new MapChange.AssignPartition(INDEX_ID, new PartitionId(0, 1), SECOND_SHARD)));

    assertThat(moved.getRouting(INDEX_ID).findShard(new PartitionId(0, 1))).isEqualTo(SECOND_SHARD);
    assertThat(map.getRouting(INDEX_ID).findShard(new PartitionId(0, 1))).isEqualTo(FIRST_SHARD);
    assertThat(moved.applyChanges(List.of(new MapChange.RemoveMove(5))).getRouting(INDEX_ID))
        .isSameAs(moved.getRouting(INDEX_ID));
  }

  @Test
  void featureIsUnavailableBeforeTheNodeHasJoined() {
    assertThatThrownBy(() -> ClusterMap.EMPTY.checkSupports(FeatureVersion.V4, "a point in time"))
        .isInstanceOfSatisfying(
            KavraException.class,
            error -> assertThat(error.getType()).isEqualTo(ErrorType.UNAVAILABLE));
  }

  @Test
  void wholeMapSurvivesEncoding() {
    ClusterMap decoded =
        ClusterMap.EMPTY.apply(MapUpdate.CODEC.decode(MapUpdate.CODEC.encode(map.toUpdate())));

    assertThat(decoded.toUpdate()).isEqualTo(map.toUpdate());
    assertThat(decoded.getNextOperationId()).isEqualTo(7);
  }

  @Test
  void idsAreNotReusedAfterTheirIndexIsRemoved() {
    ClusterMap restored =
        ClusterMap.EMPTY.apply(
            map.applyChanges(List.of(new MapChange.RemoveIndex(INDEX_ID))).toUpdate());

    assertThat(restored.getShards()).isEmpty();
    assertThat(restored.getMoves()).isEmpty();
    assertThat(restored.getNextShardId()).isEqualTo(new ShardId(2));
    assertThat(restored.isShardDeleted(SECOND_SHARD)).isTrue();
    assertThat(restored.isShardDeleted(new ShardId(2))).isFalse();
  }

  @Test
  void refusesAnUpdateForAnotherVersion() {
    assertThatThrownBy(() -> map.apply(new MapUpdate(5, 6, List.of())))
        .hasMessageContaining("based on version 5");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      listings           | listings
      live               | listings listings-old
      _all               | listings listings-old
      arch*,listings-old | listings-old
      list*,-*old        | listings
      nothing*           | ''
      """)
  void resolvesExpressions(String expression, String expectedNames) {
    assertThat(
            map.getNameResolver().resolveExpression(expression).stream()
                .map(IndexMetadata::name)
                .collect(Collectors.joining(" ")))
        .isEqualTo(expectedNames);
  }

  @Test
  void rejectsUnopenedIndicesAndAmbiguousAliases() {
    assertThatThrownBy(() -> map.getNameResolver().resolveExpression("listings,unopened"))
        .hasMessage("no such index [unopened]");
    assertThatThrownBy(() -> map.getNameResolver().findSingleIndex("live"))
        .hasMessageContaining("more than one index");
  }

  @Test
  void removedFounderRejoinsAsAJoiner() {
    NodeId otherNode = new NodeId(8);
    GroupMembership membership =
        GroupMembership.create(List.of(otherNode, NODE_ID))
            .withVoters(List.of(otherNode))
            .withVoters(List.of(otherNode, NODE_ID));

    assertThat(membership.getFoundingVotersFor(NODE_ID)).isEmpty();
    assertThat(membership.getFoundingVotersFor(otherNode)).containsExactly(otherNode, NODE_ID);
  }

  private static IndexMetadata createIndex(long id, String name, String... aliases) {
    return IndexMetadata.create(new IndexId(id), name, 0, IndexSettings.DEFAULTS, Mapping.EMPTY)
        .asOpen(List.of(aliases));
  }

  private static ShardInfo createShard(ShardId shardId) {
    return new ShardInfo(
        shardId,
        INDEX_ID,
        ShardState.ACTIVE,
        GroupMembership.create(List.of(NODE_ID)),
        List.of(NODE_ID));
  }
}
