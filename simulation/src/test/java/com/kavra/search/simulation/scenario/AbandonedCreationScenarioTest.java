package com.kavra.search.simulation.scenario;

import static com.kavra.search.simulation.scenario.NodeClient.parseJson;
import static com.kavra.search.simulation.scenario.ShopFixture.ALIAS;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.IndexId;
import com.kavra.search.simulation.engine.Listing;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A creation that is abandoned does not harm the other indices of its alias. */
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
}
