package com.kavra.search.simulation.scenario;

import static com.kavra.search.simulation.scenario.ShopFixture.ALIAS;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.AliasAction;
import com.kavra.search.cluster.shard.ShardService;
import com.kavra.search.model.cluster.AliasOptions;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.replication.simulated.SimulatedNetwork.Hold;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A change of two indices blocks neither while one has an undetected loss of its majority. */
final class SharedChangeScenarioTest {
  @ParameterizedTest
  @CsvSource({
    "true, remaining, writable",
    "true, writable, remaining",
    "false, remaining, writable",
    "false, writable, remaining"
  })
  void healthyIndexServesWhileTheWriteIndexLeavesItsAlias(
      boolean deletesWriteIndex, String unavailableName, String healthyName) {
    ShopFixture shop = ShopFixture.start(/* seed= */ 1, /* nodeCount= */ 3);
    shop.createIndex("remaining", /* shardCount= */ 1, /* replicaCount= */ 2, ALIAS);
    shop.createIndex("writable", /* shardCount= */ 1, /* replicaCount= */ 2);
    shop.updateAliases(
        new AliasAction(
            AliasAction.Type.ADD, "writable", ALIAS, new AliasOptions(null, true), null));
    shop.cluster.waitUntilSettled();
    ShardInfo shard =
        shop.cluster
            .getNewestMap()
            .getShards(shop.client.getIndex(unavailableName).id())
            .getFirst();
    String groupName = ShardService.toGroupId(shard.id()).toString();
    Hold outage =
        shop.cluster
            .getNetwork()
            .holdMessages(
                message ->
                    message.typeName().startsWith("raft.")
                        && message.body().toString().contains(groupName));

    var _ =
        deletesWriteIndex
            ? shop.client.getAdmin().deleteIndices("writable")
            : shop.client
                .getAdmin()
                .updateAliases(
                    List.of(new AliasAction(AliasAction.Type.REMOVE, "writable", ALIAS)));
    shop.simulator.runFor(Duration.ofSeconds(8));

    assertThat(shop.cluster.getNewestMap().getSchemaChanges()).hasSize(1);
    ShopFixture.writeAll(shop.client, healthyName, 1);
    if (healthyName.equals("writable")) {
      ShopFixture.writeAll(shop.client, ALIAS, 2);
    }
    assertThat(shop.client.countDocuments(healthyName)).isEqualTo(ShopFixture.DOCUMENT_COUNT);

    outage.release();
    shop.simulator.waitUntil(() -> shop.cluster.getNewestMap().getSchemaChanges().isEmpty());
    ShopFixture.writeAll(shop.client, ALIAS, 3);
    assertThat(shop.readValues("remaining").values())
        .hasSize(ShopFixture.DOCUMENT_COUNT)
        .containsOnly(3L);
  }
}
