package com.kavra.search.replication.ratis;

import com.google.common.reflect.Reflection;
import com.kavra.search.model.NodeId;
import com.kavra.search.replication.GroupConfig;
import com.kavra.search.replication.GroupId;
import com.kavra.search.replication.ReplicatedGroup;
import com.kavra.search.replication.ReplicationSettings;
import com.kavra.search.replication.group.ListStateMachine;
import com.kavra.search.replication.group.ReplicationService;
import com.kavra.search.replication.log.LogEnvironment;
import com.kavra.search.transport.Transport;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Node 2 is behind a link on which a large request exceeds the default timeout. */
final class RatisSlowLinkTest {
  private static final List<NodeId> VOTERS = List.of(new NodeId(0), new NodeId(1), new NodeId(2));
  private static final long LINK_BYTES_PER_MILLISECOND = 1_000;

  private final List<ReplicatedGroup<Integer>> groups = new ArrayList<>();
  private final List<LogEnvironment.Host> hosts = new ArrayList<>();
  private LogEnvironment environment;

  @AfterEach
  void stopHosts() {
    groups.forEach(group -> group.close().join());
    hosts.forEach(host -> host.stop().run());
    environment.close();
  }

  @Test
  void followerCatchesUpWithManyEntriesAndWithALargeOne(@TempDir Path directory) {
    environment =
        new LogEnvironment.Real(directory, transport -> new RatisLogFactory(limitLink(transport)));
    openMember(1);
    openMember(0);
    for (int value = 0; value < 10; value++) {
      byte[] command = ListStateMachine.createCommand(value, value == 9 ? 2 << 20 : 300_000);
      environment.waitUntil(() -> tryAppend(command));
    }

    ListStateMachine follower = openMember(2);

    environment.waitUntil(() -> follower.getPublishedValues().contains(9L));
  }

  private boolean tryAppend(byte[] command) {
    return groups.stream()
        .anyMatch(group -> group.append(command).handle((_, failure) -> failure == null).join());
  }

  private ListStateMachine openMember(int number) {
    LogEnvironment.Host host = environment.startHost(number);
    hosts.add(host);
    var stateMachine = new ListStateMachine(host.directory().resolve("state"), host.fileExecutor());
    var config =
        new GroupConfig(new GroupId("list"), host.directory().resolve("group"), VOTERS, null);
    groups.add(
        new ReplicationService(
                host.transport(),
                host.logFactory(),
                host.timerExecutor(),
                host.fileExecutor(),
                () -> 0,
                ReplicationSettings.DEFAULT)
            .openGroup(config, stateMachine, host.groupExecutor())
            .join());
    return stateMachine;
  }

  /** Fails at once each request that could not arrive within its timeout. */
  private static Transport limitLink(Transport transport) {
    return Reflection.newProxy(
        Transport.class,
        (_, method, arguments) ->
            method.getName().equals("send")
                    && arguments[0].equals(VOTERS.getLast())
                    && arguments[2] instanceof TransportRpc.Request<?> request
                    && request.message() instanceof AppendEntriesRequestProto append
                    && append.getSerializedSize()
                        > ((Duration) arguments[3]).toMillis() * LINK_BYTES_PER_MILLISECOND
                ? CompletableFuture.failedFuture(new TimeoutException())
                : method.invoke(transport, arguments));
  }
}
