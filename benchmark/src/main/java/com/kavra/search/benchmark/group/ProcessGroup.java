package com.kavra.search.benchmark.group;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import com.kavra.search.benchmark.http.Json;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.NullNode;

/**
 * The processes of one benchmark command. All run the same code, and exchange values at the same
 * points of it: each method returns once every process has called it. They therefore hold the same
 * merged results and take the same decisions. If one process ends, the next exchange fails in all
 * the others. Confined to one thread.
 */
public final class ProcessGroup implements Closeable {
  private static final int PROTOCOL_VERSION = 1;
  private static final Duration JOIN_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration CONNECT_RETRY_DELAY = Duration.ofMillis(100);

  private record Hello(int protocolVersion, int processIndex, int processCount) {}

  private final int processIndex;
  private final int processCount;

  /** By process index. The leader has one for every other process, and they one for the leader. */
  private final SortedMap<Integer, MessageSocket> sockets = new TreeMap<>();

  private ProcessGroup(int processIndex, int processCount) {
    this.processIndex = processIndex;
    this.processCount = processCount;
  }

  public static ProcessGroup createSingle() {
    return new ProcessGroup(0, 1);
  }

  /** Connects the processes. The leader, process 0, listens on {@code leaderAddress}. */
  public static ProcessGroup joinGroup(
      InetSocketAddress leaderAddress, int processIndex, int processCount) throws IOException {
    ProcessGroup group = new ProcessGroup(processIndex, processCount);
    if (group.isLeader()) {
      group.acceptMembers(leaderAddress);
    } else {
      MessageSocket leader = new MessageSocket(connectToLeader(leaderAddress));
      group.sockets.put(0, leader);
      leader.sendMessage(new Hello(PROTOCOL_VERSION, processIndex, processCount));
    }
    return group;
  }

  public int getProcessIndex() {
    return processIndex;
  }

  public int getProcessCount() {
    return processCount;
  }

  public boolean isLeader() {
    return processIndex == 0;
  }

  /** Returns the {@code value} of every process, by process index. */
  public <T> List<T> gatherValues(T value, Class<T> type) {
    return exchangeMessages(Json.MAPPER.valueToTree(value)).stream()
        .map(message -> Json.MAPPER.treeToValue(message, type))
        .toList();
  }

  public boolean isTrueInAnyProcess(boolean condition) {
    return gatherValues(condition, Boolean.class).contains(true);
  }

  /** Calls {@code supplier} in the leader alone, and returns its value in every process. */
  public <T> T computeInLeader(Supplier<T> supplier, Class<T> type) {
    JsonNode message =
        isLeader() ? Json.MAPPER.valueToTree(supplier.get()) : NullNode.getInstance();
    return Json.MAPPER.treeToValue(exchangeMessages(message).getFirst(), type);
  }

  /** Runs {@code action} in the leader while all other processes wait here. */
  public void runInLeader(Runnable action) {
    waitForAllProcesses();
    if (isLeader()) {
      action.run();
    }
    waitForAllProcesses();
  }

  public void waitForAllProcesses() {
    exchangeMessages(NullNode.getInstance());
  }

  @Override
  public void close() throws IOException {
    for (MessageSocket socket : sockets.values()) {
      socket.close();
    }
  }

  private List<JsonNode> exchangeMessages(JsonNode ownMessage) {
    try {
      if (!isLeader()) {
        MessageSocket leader = sockets.sequencedValues().getFirst();
        leader.sendMessage(ownMessage);
        return leader.receiveMessage().valueStream().toList();
      }
      List<JsonNode> messages = new ArrayList<>(List.of(ownMessage));
      for (MessageSocket member : sockets.values()) {
        messages.add(member.receiveMessage());
      }
      for (MessageSocket member : sockets.values()) {
        member.sendMessage(messages);
      }
      return messages;
    } catch (IOException e) {
      throw new UncheckedIOException("another benchmark process has ended: " + e.getMessage(), e);
    }
  }

  private void acceptMembers(InetSocketAddress address) throws IOException {
    try (ServerSocket listener = new ServerSocket()) {
      listener.bind(address, processCount);
      listener.setSoTimeout((int) JOIN_TIMEOUT.toMillis());
      while (sockets.size() < processCount - 1) {
        MessageSocket member = new MessageSocket(listener.accept());
        Hello hello = Json.MAPPER.treeToValue(member.receiveMessage(), Hello.class);
        Hello expected = new Hello(PROTOCOL_VERSION, hello.processIndex(), processCount);
        checkState(hello.equals(expected), "a process sent %s, expected %s", hello, expected);
        checkState(
            sockets.put(hello.processIndex(), member) == null,
            "two processes have the index %s",
            hello.processIndex());
      }
    }
  }

  private static Socket connectToLeader(InetSocketAddress address) throws IOException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (true) {
      try {
        return new Socket(address.getHostString(), address.getPort());
      } catch (ConnectException e) {
        if (stopwatch.elapsed().compareTo(JOIN_TIMEOUT) > 0) {
          throw new IOException("process 0 does not listen on " + address, e);
        }
        Uninterruptibles.sleepUninterruptibly(CONNECT_RETRY_DELAY);
      }
    }
  }
}
