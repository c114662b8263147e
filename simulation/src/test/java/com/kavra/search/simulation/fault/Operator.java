package com.kavra.search.simulation.fault;

import static com.kavra.search.simulation.cluster.SimulatedCluster.INDEX_NAME;

import com.kavra.search.cluster.ClusterAdmin;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.Generation;
import com.kavra.search.model.cluster.NodeState;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Random moves, aborts, rollovers, joins and drains. Any of the requests may fail. */
public final class Operator {
  private static final Logger LOGGER = LoggerFactory.getLogger(Operator.class);
  private static final int MAX_NODE_COUNT = 7;
  private static final int MAX_ROLLOVER_COUNT = 4;

  private final SimulatedCluster cluster;
  private final SplittableRandom random;
  private int rolloverCount;
  private boolean hasDrained;

  public Operator(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.random = cluster.getSimulator().getRandom().split();
  }

  public void sendRandomRequest() {
    List<SimulatedNode> nodes = cluster.getServingNodes();
    if (nodes.isEmpty()) {
      return;
    }
    SimulatedNode node = selectElement(nodes);
    ClusterAdmin admin = node.getClusterNode().getAdmin();
    int choice = random.nextInt(20);
    if (choice < 13) {
      startMove(admin, node.getMap());
    } else if (choice < 17 && rolloverCount < MAX_ROLLOVER_COUNT) {
      LOGGER.info("Rolling over");
      rolloverCount++;
      admin.rollOverIndex(INDEX_NAME);
    } else if (choice == 18 && cluster.getNodes().size() < MAX_NODE_COUNT) {
      cluster.addNode();
    } else if (choice == 19 && !hasDrained && countActiveNodes(node.getMap()) > 4) {
      hasDrained = true;
      SimulatedNode drained = selectElement(cluster.getNodes());
      LOGGER.info("Draining {}", drained);
      admin.drainNodes(List.of(drained.getName()));
    }
  }

  private void startMove(ClusterAdmin admin, ClusterMap map) {
    List<Generation> generations = map.getRouting(cluster.getIndex().id()).getGenerations();
    if (generations.isEmpty()) {
      return;
    }
    Generation generation = selectElement(generations);
    int slot = random.nextInt(generation.shardsBySlot().size());
    List<ShardInfo> targets =
        map.getShards().stream().filter(it -> !it.id().equals(generation.getShard(slot))).toList();
    if (targets.isEmpty()) {
      return;
    }
    PartitionId partition = new PartitionId(generation.number(), slot);
    ShardInfo target = selectElement(targets);
    LOGGER.info("Moving partition {} to shard {}", partition, target.id());
    var moveId = admin.startMove(INDEX_NAME, partition, target.id());
    if (random.nextInt(4) == 0) {
      Duration delay =
          Duration.ofNanos(cluster.getSimulator().drawSkewedNanos(Duration.ofSeconds(1)));
      moveId.thenAccept(id -> cluster.getSimulator().schedule(delay, () -> admin.abortMove(id)));
    }
  }

  private static long countActiveNodes(ClusterMap map) {
    return map.getNodes().stream().filter(node -> node.state() == NodeState.ACTIVE).count();
  }

  private <T> T selectElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
