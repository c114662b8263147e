package com.kavra.search.replication.group;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.NodeId;
import com.kavra.search.replication.GroupConfig;
import com.kavra.search.replication.GroupId;
import com.kavra.search.replication.ReplicatedGroup;
import com.kavra.search.replication.ReplicationSettings;
import com.kavra.search.replication.simulated.SimulatedMachine;
import com.kavra.search.replication.simulated.SimulatedNetwork;
import com.kavra.search.replication.simulated.SimulatedProcess;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.scheduler.memory.HeapAccounts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The groups that one node leads do not fill its send queue to a follower together. */
final class SharedWindowTest {
  private static final int GROUP_COUNT = 6;
  private static final int ENTRY_COUNT = 100;
  private static final int ENTRY_BYTES = 60 << 10;

  private final Simulator simulator = new Simulator(/* seed= */ 1);
  private final SimulatedNetwork network = new SimulatedNetwork(simulator);
  private final List<NodeId> nodes = IntStream.range(0, 3).mapToObj(NodeId::new).toList();
  private final List<ListStateMachine> followerStates = new ArrayList<>();

  @Test
  void backlogsOfSixGroupsTakeHalfOfTheQueueAndAllArrive() {
    List<List<ReplicatedGroup<Integer>>> groupsByNode =
        nodes.stream().map(this::startNode).toList();
    List<ReplicatedGroup<Integer>> leaders = groupsByNode.getFirst();
    simulator.runFor(Duration.ofSeconds(5));
    groupsByNode.stream()
        .skip(1)
        .flatMap(List::stream)
        .filter(group -> group.getStatus().isLeader())
        .forEach(group -> simulator.waitFor(group.transferLeadership(nodes.getFirst())));
    simulator.waitUntil(() -> leaders.stream().allMatch(group -> group.getStatus().isLeader()));
    simulator.runFor(Duration.ofSeconds(1));
    AtomicLong queuedBytes = new AtomicLong();
    SimulatedNetwork.Hold queue =
        network.holdMessages(
            message -> {
              boolean isQueued =
                  message.typeName().equals("raft.message") && message.toHost().equals("host-2");
              if (isQueued) {
                int entryCount = message.body().toString().split("payload=", -1).length - 1;
                queuedBytes.addAndGet((long) entryCount * ENTRY_BYTES);
              }
              return isQueued;
            });

    for (int value = 0; value < ENTRY_COUNT; value++) {
      for (ReplicatedGroup<Integer> leader : leaders) {
        var _ = leader.append(ListStateMachine.createCommand(value, ENTRY_BYTES));
      }
      simulator.runFor(Duration.ofMillis(5));
    }

    assertThat(queuedBytes).hasValueBetween(15L << 20, 18L << 20);
    queue.release();
    simulator.waitUntil(
        () -> followerStates.stream().allMatch(state -> state.getPublishedCount() == ENTRY_COUNT));
  }

  private List<ReplicatedGroup<Integer>> startNode(NodeId id) {
    SimulatedMachine machine = new SimulatedMachine(simulator, network, "host-" + id.value());
    SimulatedMachine.Boot boot = machine.boot(id);
    SimulatedProcess process = boot.process();
    nodes.forEach(
        node ->
            boot.transport().setAddress(node, SimulatedNetwork.getAddress("host-" + node.value())));
    ReplicationService service =
        new ReplicationService(
            boot.transport(),
            boot.logFactory(),
            process.createSerialExecutor(),
            process.getFileExecutor(),
            () -> 0,
            ReplicationSettings.DEFAULT,
            HeapAccounts.createForProcess().appliedEntries);
    List<ReplicatedGroup<Integer>> groups = new ArrayList<>();
    for (int number = 0; number < GROUP_COUNT; number++) {
      GroupId groupId = new GroupId("group-" + number);
      ListStateMachine state =
          new ListStateMachine(
              machine.getDataDirectory().resolve("state-" + number), process.getFileExecutor());
      if (id.equals(nodes.getLast())) {
        followerStates.add(state);
      }
      GroupConfig config =
          new GroupConfig(
              groupId,
              machine.getDataDirectory().resolve(groupId.name()),
              nodes,
              state.getRecoveredGroupState());
      groups.add(
          simulator.waitFor(service.openGroup(config, state, process.createSerialExecutor())));
    }
    return groups;
  }
}
