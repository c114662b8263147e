package com.kavra.search.simulation.scenario;

import static com.kavra.search.simulation.scenario.NodeClient.parseJson;
import static com.kavra.search.simulation.scenario.ShopFixture.ALIAS;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.AliasAction;
import com.kavra.search.cluster.shard.protocol.ShardMessages;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.replication.simulated.SimulatedNetwork.Hold;
import com.kavra.search.simulation.engine.Listing;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A creation that is stalled or abandoned does not harm the other indices of its alias. */
final class AbandonedCreationScenarioTest {
  @Test
  void shardThatIsAddedMeanwhileHasThePublishedSchema() {
    ShopFixture shop = ShopFixture.start(/* seed= */ 1, /* nodeCount= */ 3);
    shop.client.createIndex("existing", "{'partitions_per_generation':12}", Listing.MAPPING, ALIAS);
    shop.cluster.waitUntilSettled();
    ShopFixture.writeAll(shop.client, ALIAS, 1);
    IndexId indexId = shop.client.getIndex("existing").id();
    int shardCount = shop.cluster.getNewestMap().getShards(indexId).size();
    shop.cluster.getNodes().stream()
        .filter(node -> !node.equals(shop.client.node()))
        .findFirst()
        .orElseThrow()
        .crash();
    var _ =
        shop.client
            .getAdmin()
            .createIndex(
                "daily",
                parseJson("{'number_of_shards':6,'number_of_replicas':0}"),
                parseJson("{}"),
                List.of(ALIAS));
    shop.simulator.runFor(Duration.ofSeconds(1));
    IntStream.range(0, 3).forEach(_ -> shop.cluster.addNode());
    shop.simulator.waitUntil(
        () ->
            shop.cluster.getNewestMap().getRouting(indexId).getPartitionsByShard().size()
                > shardCount);
    assertThat(shop.cluster.getNewestMap().getSchemaChanges()).hasSize(1);

    ShopFixture.writeAll(shop.client, "existing", 2);
    shop.simulator.waitUntil(() -> shop.cluster.getNewestMap().getIndices().size() == 1);
    ShopFixture.writeAll(shop.client, "existing", 3);
    shop.simulator.waitFor(
        shop.client
            .getAdmin()
            .putMapping("existing", parseJson("{'properties':{'stock':{'type':'long'}}}")));
    shop.simulator.runFor(Duration.ofSeconds(1));

    assertThat(shop.readValues(ALIAS).values())
        .hasSize(ShopFixture.DOCUMENT_COUNT)
        .containsOnly(3L);
  }

  @Test
  void stalledCreationBlocksNoChangeOfAnotherIndexOfItsAlias() {
    ShopFixture shop = ShopFixture.start(/* seed= */ 1, /* nodeCount= */ 4);
    Hold stall = stallCreation(shop);

    assertThat(
            shop.client.executeBulk(
                NodeClient.createIndexRequest("existing", "id-0", "{'color':'red','value':1}")))
        .containsExactly(200);
    shop.simulator.waitFor(
        shop.client.getAdmin().updateSettings("existing", parseJson("{'max_result_window':5000}")));
    shop.updateAliases(new AliasAction(AliasAction.Type.ADD, "existing", "other"));
    assertThat(shop.cluster.getNewestMap().getSchemaChanges()).hasSize(1);

    // This coordinator resolves the alias to one index, until a shard refuses it.
    NodeClient staleClient = NodeClient.connectOutsideMetadataGroup(shop.cluster);
    assertThat(staleClient.countDocuments(ALIAS)).isEqualTo(ShopFixture.DOCUMENT_COUNT);
    staleClient.holdPolls();
    stall.release();
    shop.simulator.waitUntil(() -> shop.client.getIndex("daily") != null);
    ShopFixture.writeAll(shop.client, "daily", 2);
    assertThat(staleClient.countDocuments(ALIAS)).isEqualTo(2L * ShopFixture.DOCUMENT_COUNT);
    assertThat(shop.client.getIndex("existing").schema().mapping().findField("color")).isNotNull();
  }

  @ParameterizedTest
  @CsvSource({"daily, existing", "existing, daily"})
  void eitherIndexOfAStalledCreationCanBeDeleted(String deletedName, String remainingName) {
    ShopFixture shop = ShopFixture.start(/* seed= */ 1, /* nodeCount= */ 4);
    Hold stall = stallCreation(shop);

    shop.deleteIndex(deletedName);
    stall.release();
    shop.simulator.waitUntil(() -> shop.cluster.getNewestMap().getSchemaChanges().isEmpty());

    assertThat(shop.cluster.getNewestMap().getIndices())
        .extracting(IndexMetadata::name)
        .containsExactly(remainingName);
    ShopFixture.writeAll(shop.client, ALIAS, 2);
  }

  /** Starts to create {@code daily} with the alias of {@code existing}, on reachable nodes. */
  private static Hold stallCreation(ShopFixture shop) {
    shop.client.createIndex("existing", "{'partitions_per_generation':4}", Listing.MAPPING, ALIAS);
    shop.cluster.waitUntilSettled();
    ShopFixture.writeAll(shop.client, ALIAS, 1);
    Set<ShardId> existingShards =
        shop.cluster.getNewestMap().getShards().stream().map(ShardInfo::id).collect(toSet());
    Hold stall =
        shop.cluster
            .getNetwork()
            .holdMessages(
                message ->
                    message.body() instanceof ShardMessages.CommandRequest request
                        && !existingShards.contains(request.shardId()));
    var _ =
        shop.client
            .getAdmin()
            .createIndex(
                "daily",
                parseJson("{'number_of_shards':4,'number_of_replicas':0}"),
                parseJson(Listing.MAPPING),
                List.of(ALIAS));
    shop.simulator.runFor(Duration.ofSeconds(2));
    assertThat(shop.cluster.getNewestMap().getSchemaChanges()).hasSize(1);
    return stall;
  }
}
