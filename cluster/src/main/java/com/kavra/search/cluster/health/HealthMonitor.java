package com.kavra.search.cluster.health;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Sets;
import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.cluster.HealthSummary;
import com.kavra.search.cluster.NodeEnvironment;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.transport.MessageType;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this node's {@link HealthView} current, and logs each problem when it begins and ends.
 *
 * <p>It asks the controller every second. Only the controller marks nodes unreachable in the map,
 * so without one this node probes all others itself. Confined to the control executor, apart from
 * {@link #getView}.
 */
public final class HealthMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(HealthMonitor.class);

  /** The answer is false while the node withholds a vote. */
  private static final MessageType<Boolean, Boolean> PING =
      MessageType.ofRecords("health.ping", Boolean.class, Boolean.class);

  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** Longer than an election and the new controller's first poll. */
  private static final Duration CONTROLLER_TIMEOUT = Duration.ofSeconds(6);

  private final NodeEnvironment environment;
  private final ClusterMapSource mapSource;
  private final Supplier<List<NodeId>> listAwaitedVoters;
  private volatile HealthView view = HealthView.STARTING;
  private long lastAnswerNanos;

  private HealthMonitor(
      NodeEnvironment environment,
      ClusterMapSource mapSource,
      Supplier<List<NodeId>> listAwaitedVoters) {
    this.listAwaitedVoters = listAwaitedVoters;
    this.environment = environment;
    this.mapSource = mapSource;
    lastAnswerNanos = environment.executor().getMonotonicNanos();
  }

  /** Returns a monitor that runs until the control executor is shut down. */
  public static HealthMonitor start(
      NodeEnvironment environment,
      ClusterMapSource mapSource,
      Supplier<List<NodeId>> listAwaitedVoters) {
    HealthMonitor monitor = new HealthMonitor(environment, mapSource, listAwaitedVoters);
    environment.transport().register(PING, (_, _) -> completedFuture(!monitor.isAbstaining()));
    environment.executor().execute(monitor::runCheck);
    return monitor;
  }

  public HealthView getView() {
    return view;
  }

  private boolean isAbstaining() {
    return !listAwaitedVoters.get().isEmpty();
  }

  private void runCheck() {
    NodeId controller =
        Objects.requireNonNullElse(
            mapSource.getMap().getMetadataGroup().leader(), environment.getLocalNodeId());
    environment
        .transport()
        .send(controller, HealthSummary.REQUEST, true, TIMEOUT)
        .handleAsync((summary, _) -> handleAnswer(summary), environment.executor())
        .thenCompose(update -> update)
        .whenComplete((_, _) -> environment.executor().schedule(INTERVAL, this::runCheck));
  }

  private CompletableFuture<Void> handleAnswer(@Nullable HealthSummary summary) {
    ClusterMap map = mapSource.getMap();
    long nowNanos = environment.executor().getMonotonicNanos();
    if (summary != null) {
      lastAnswerNanos = nowNanos;
      setView(
          HealthView.create(
              map,
              summary,
              map::isReachable,
              /* isAbstaining= */ _ -> false,
              environment.getLocalNodeId(),
              listAwaitedVoters.get()));
    }
    return nowNanos - lastAnswerNanos > CONTROLLER_TIMEOUT.toNanos()
        ? probeNodes(map)
        : completedFuture(null);
  }

  private CompletableFuture<Void> probeNodes(ClusterMap map) {
    return environment
        .askNodes(map.getNodes(), PING, true, TIMEOUT)
        .thenAccept(
            answers ->
                setView(
                    HealthView.create(
                        map,
                        null,
                        answers::containsKey,
                        node ->
                            !node.equals(environment.getLocalNodeId())
                                && !answers.getOrDefault(node, true),
                        environment.getLocalNodeId(),
                        listAwaitedVoters.get())));
  }

  private void setView(HealthView newView) {
    Set<String> oldProblems = new LinkedHashSet<>(view.problems());
    Set<String> newProblems = new LinkedHashSet<>(newView.problems());
    Sets.difference(oldProblems, newProblems).forEach(problem -> LOGGER.info("Ended: {}", problem));
    Sets.difference(newProblems, oldProblems).forEach(LOGGER::warn);
    view = newView;
  }
}
