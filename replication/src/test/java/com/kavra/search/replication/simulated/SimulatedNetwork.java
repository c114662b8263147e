package com.kavra.search.replication.simulated;

import com.kavra.search.model.NodeId;
import com.kavra.search.transport.Transport;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Carries encoded messages between {@link SimulatedTransport}s, with delays that reorder them, and
 * on request with losses, duplicates and one-way cuts. Hosts are identified by host name.
 */
public final class SimulatedNetwork {

  private record Link(String fromHost, String toHost) {}

  /** A request or one-way message, before it is encoded. */
  public record Message(String typeName, String fromHost, String toHost, Object body) {}

  /** Keeps matching messages in flight until it is released. */
  public final class Hold {
    private final Predicate<Message> isHeld;
    private final List<Runnable> transmissions = new ArrayList<>();

    private Hold(Predicate<Message> isHeld) {
      this.isHeld = isHeld;
    }

    public int getHeldCount() {
      return transmissions.size();
    }

    /** Lets later messages pass, and keeps those that it has. */
    public void stopHolding() {
      holds.remove(this);
    }

    /** Lets later messages pass, and delivers those that it has. */
    public void release() {
      stopHolding();
      transmissions.forEach(Runnable::run);
      transmissions.clear();
    }
  }

  private final Simulator simulator;
  private final List<Consumer<Message>> listeners = new ArrayList<>();
  private final List<Hold> holds = new ArrayList<>();
  private final Map<String, SimulatedTransport> transportsByHost = new HashMap<>();
  private final Set<Link> cutLinks = new HashSet<>();
  private final Map<String, Duration> delaysByHost = new HashMap<>();
  private Duration minDelay = Duration.ofNanos(50_000);
  private Duration maxDelay = Duration.ofMillis(1);
  private double lossProbability;
  private double lateProbability;
  private Duration maxLateDelay = Duration.ZERO;
  private double duplicateProbability;
  private Predicate<String> isDuplicableType = _ -> true;
  private Predicate<String> isDroppedType = _ -> false;
  private Predicate<Message> isQueueFull = _ -> false;

  public SimulatedNetwork(Simulator simulator) {
    this.simulator = simulator;
  }

  /** Returns the address that {@link #startTransport} gives to {@code host}. */
  public static InetSocketAddress getAddress(String host) {
    return InetSocketAddress.createUnresolved(host, 9300);
  }

  /** Starts listening on {@code host}, until {@code process} crashes. */
  public Transport startTransport(SimulatedProcess process, NodeId node, String host) {
    SimulatedTransport transport = new SimulatedTransport(this, process, node, host);
    transportsByHost.put(host, transport);
    process.addCrashListener(
        () -> {
          transportsByHost.remove(host, transport);
          transport.resetConnections();
        });
    return transport;
  }

  /** Loses everything that {@code fromHost} sends to {@code toHost}, until {@link #heal}. */
  public void cutOneWay(String fromHost, String toHost) {
    cutLinks.add(new Link(fromHost, toHost));
  }

  public void cutBothWays(String host, String otherHost) {
    cutOneWay(host, otherHost);
    cutOneWay(otherHost, host);
  }

  public boolean isCut(String fromHost, String toHost) {
    return !cutLinks.isEmpty() && cutLinks.contains(new Link(fromHost, toHost));
  }

  /** Ends every cut. */
  public void heal() {
    cutLinks.clear();
  }

  public void setMinDelay(Duration delay) {
    minDelay = delay;
  }

  /** Sets the most that a message takes beyond the minimum. */
  public void setMaxDelay(Duration delay) {
    maxDelay = delay;
  }

  /** Adds {@code delay} to each message from or to {@code host}. */
  public void setHostDelay(String host, Duration delay) {
    delaysByHost.put(host, delay);
  }

  public void setLossProbability(double probability) {
    lossProbability = probability;
  }

  /** Makes some messages arrive up to {@code maxExtraDelay} late, also at a restarted node. */
  public void setLateMessages(double probability, Duration maxExtraDelay) {
    lateProbability = probability;
    maxLateDelay = maxExtraDelay;
  }

  /** Delivers some messages twice, if {@code isDuplicable} accepts the name of their type. */
  public void setDuplicates(double probability, Predicate<String> isDuplicable) {
    duplicateProbability = probability;
    isDuplicableType = isDuplicable;
  }

  /** Loses every request and one-way message whose type name {@code isDropped} accepts. */
  public void dropMessageTypes(Predicate<String> isDropped) {
    isDroppedType = isDropped;
  }

  /**
   * Fails the requests that {@code isRefused} accepts at their sender, as a full send queue does.
   */
  public void refuseRequests(Predicate<Message> isRefused) {
    isQueueFull = isRefused;
  }

  /** Shows {@code listener} every request and one-way message as it is sent. */
  public void addListener(Consumer<Message> listener) {
    listeners.add(listener);
  }

  /** Holds back the requests and one-way messages that {@code isHeld} accepts. */
  public Hold holdMessages(Predicate<Message> isHeld) {
    holds.add(new Hold(isHeld));
    return holds.getLast();
  }

  boolean isQueueFull(Message message) {
    return isQueueFull.test(message);
  }

  SimulatedTransport findTransport(String host) {
    return transportsByHost.get(host);
  }

  /** Runs {@code arrival} zero or more times, each after a delay. */
  void transmitMessage(Message message, Runnable arrival) {
    listeners.forEach(listener -> listener.accept(message));
    if (isDroppedType.test(message.typeName)) {
      return;
    }
    for (Hold hold : holds) {
      if (hold.isHeld.test(message)) {
        hold.transmissions.add(() -> transmitOnce(message.fromHost, message.toHost, arrival));
        return;
      }
    }
    transmitOnce(message.fromHost, message.toHost, arrival);
    if (drawEvent(duplicateProbability) && isDuplicableType.test(message.typeName)) {
      transmitOnce(message.fromHost, message.toHost, arrival);
    }
  }

  /** Runs {@code arrival} at most once, after a delay. */
  void transmitOnce(String fromHost, String toHost, Runnable arrival) {
    if (isCut(fromHost, toHost) || drawEvent(lossProbability)) {
      return;
    }
    long delayNanos = minDelay.toNanos() + simulator.drawSkewedNanos(maxDelay);
    delayNanos +=
        delaysByHost.getOrDefault(fromHost, Duration.ZERO).toNanos()
            + delaysByHost.getOrDefault(toHost, Duration.ZERO).toNanos();
    if (drawEvent(lateProbability)) {
      delayNanos += simulator.drawSkewedNanos(maxLateDelay);
    }
    simulator.schedule(Duration.ofNanos(delayNanos), arrival);
  }

  private boolean drawEvent(double probability) {
    return probability > 0 && simulator.getRandom().nextDouble() < probability;
  }
}
