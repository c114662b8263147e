package com.kavra.search.acceptance.faults.inject;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.google.common.base.Stopwatch;
import com.kavra.search.acceptance.ClusterProbe;
import com.kavra.search.acceptance.faults.inject.ProxyNetwork.Link;
import com.kavra.search.cli.local.LocalNode;
import com.kavra.search.testing.DiskCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import tools.jackson.databind.JsonNode;

/**
 * Injects overlapping faults and heals them. Crashes, pauses and cuts may take out a majority. A
 * disk is damaged only in a fully recovered cluster, because losing a majority of the copies is
 * outside the promises. Confined to the test's thread.
 */
public final class FaultInjector {
  private static final int MAX_OVERLAPPING_FAULTS = 3;
  private static final int MAX_STAGGER_MILLIS = 1000;
  private static final int MAX_HOLD_MILLIS = 4000;
  private static final int MAX_HEALTHY_MILLIS = 2000;

  /** A copy from the last second before a crash is a documented undetectable rollback. */
  private static final Duration ROLLBACK_AGE = Duration.ofSeconds(3);

  /** Parts of paths, each of which selects one kind of file for an I/O error. */
  private static final List<String> FILE_KINDS =
      List.of(".log", "/checkpoints", "/engine/", "/imports/", "/member/", "/groups/");

  private final ProxiedCluster cluster;
  private final ClusterProbe probe;
  private final RandomGenerator random;
  private final Consumer<String> eventLog;
  private final List<FaultKind> pendingKinds = new ArrayList<>();
  private final List<LocalNode> pausedNodes = new ArrayList<>();
  private final List<LocalNode> hungNodes = new ArrayList<>();
  private final List<LocalNode> damagedRunningNodes = new ArrayList<>();
  private final List<Link> blockedLinks = new ArrayList<>();
  private final NodeRotation nodeRotation;
  private final Stopwatch timeSinceLastFault = Stopwatch.createUnstarted();
  private int faultCount;

  public FaultInjector(ProxiedCluster cluster, RandomGenerator random, Consumer<String> eventLog) {
    this.cluster = cluster;
    this.probe = new ClusterProbe(cluster.getClients());
    this.random = random;
    this.eventLog = eventLog;
    this.nodeRotation = new NodeRotation(cluster, random, eventLog);
  }

  public int getFaultCount() {
    return faultCount;
  }

  /** Returns the time since the last fault was healed, or zero before the first. */
  public Duration getTimeSinceLastFault() {
    return timeSinceLastFault.elapsed();
  }

  /** Injects and heals faults until {@link #getFaultCount} reaches {@code targetCount}. */
  public void injectUntil(int targetCount) throws IOException {
    while (faultCount < targetCount) {
      injectOverlappingFaults();
      sleepRandomly(MAX_HOLD_MILLIS);
      healAll();
      List<JsonNode> statuses = probe.waitUntilAvailable();
      cluster.assertNoNodeExited();
      eventLog.accept("available");
      nodeRotation.advance(statuses);
      sleepRandomly(MAX_HEALTHY_MILLIS);
    }
  }

  /** Each fault has another target node. One that needs every node running can only come first. */
  private void injectOverlappingFaults() throws IOException {
    List<LocalNode> targetNodes = new ArrayList<>(cluster.getNodes());
    Collections.shuffle(targetNodes, random);
    int overlapCount = random.nextInt(1, MAX_OVERLAPPING_FAULTS + 1);
    for (int i = 0; i < overlapCount; i++) {
      FaultKind kind = peekNextKind();
      if (i > 0 && kind.damagesDisk()) {
        return;
      }
      pendingKinds.removeLast();
      if (kind.damagesDisk()) {
        probe.waitUntilRecovered();
      }
      inject(kind, targetNodes.get(i));
      eventLog.accept(kind + " " + targetNodes.get(i).getName());
      faultCount++;
      if (kind == FaultKind.KILL_ALL || kind == FaultKind.POWER_LOSS_ALL) {
        return;
      }
      sleepRandomly(MAX_STAGGER_MILLIS);
    }
  }

  /** Draws without replacement, so that a short run has every kind too. */
  private FaultKind peekNextKind() {
    if (pendingKinds.isEmpty()) {
      Collections.addAll(pendingKinds, FaultKind.values());
      Collections.shuffle(pendingKinds, random);
    }
    return pendingKinds.getLast();
  }

  private void inject(FaultKind kind, LocalNode targetNode) throws IOException {
    int index = targetNode.index();
    switch (kind) {
      case KILL -> cluster.kill(List.of(targetNode));
      case TERMINATE -> cluster.terminate(targetNode);
      case PAUSE -> {
        cluster.sendSignal(targetNode, "STOP");
        pausedNodes.add(targetNode);
      }
      case ISOLATE ->
          blockLinks(link -> link.sourceIndex() == index || link.targetIndex() == index);
      case BLOCK_OUTBOUND -> blockLinks(link -> link.sourceIndex() == index);
      case BLOCK_INBOUND -> blockLinks(link -> link.targetIndex() == index);
      case PARTITION -> {
        List<Integer> side = List.of(index, (index + 1) % cluster.getNodes().size());
        blockLinks(link -> side.contains(link.sourceIndex()) != side.contains(link.targetIndex()));
      }
      case BLOCK_RANDOM_LINKS -> blockLinks(_ -> random.nextInt(3) == 0);
      case RESET_CONNECTIONS -> cluster.getNetwork().resetConnections(selectLinks(_ -> true));
      case KILL_ALL -> {
        cluster.kill(cluster.getNodes());
        pausedNodes.clear();
        hungNodes.clear();
      }
      case POWER_LOSS_ALL -> {
        cluster.cutPower(cluster.getNodes());
        pausedNodes.clear();
        hungNodes.clear();
      }
      case POWER_LOSS -> cluster.cutPower(List.of(targetNode));
      case FAIL_SYNC -> {
        cluster.sendDiskCommand(targetNode, DiskCommand.FAIL_NEXT_SYNC, selectFileKind());
        sleepRandomly(2 * MAX_HOLD_MILLIS);
        cluster.cutPower(List.of(targetNode));
      }
      case FAIL_WRITE ->
          cluster.sendDiskCommand(targetNode, DiskCommand.FAIL_NEXT_WRITE, selectFileKind());
      case HANG_DISK -> {
        cluster.sendDiskCommand(targetNode, DiskCommand.BLOCK_WRITES, "");
        hungNodes.add(targetNode);
      }
      case CORRUPT_OPEN_FILE -> {
        pauseForFileAccess(targetNode);
        corruptFile(targetNode);
        cluster.sendSignal(targetNode, "CONT");
        damagedRunningNodes.add(targetNode);
      }
      case EMPTY_DISK -> {
        cluster.kill(List.of(targetNode));
        DataDirectories.delete(targetNode.getDataDirectory());
      }
      case ROLL_BACK_DISK -> rollBackDisk(targetNode);
      case CORRUPT_FILE -> {
        cluster.kill(List.of(targetNode));
        corruptFile(targetNode);
      }
    }
  }

  private String selectFileKind() {
    return FILE_KINDS.get(random.nextInt(FILE_KINDS.size()));
  }

  private void corruptFile(LocalNode targetNode) throws IOException {
    eventLog.accept(
        "inverted " + DataDirectories.corruptRandomFile(targetNode.getDataDirectory(), random));
  }

  private void pauseForFileAccess(LocalNode targetNode) throws IOException {
    cluster.sendSignal(targetNode, "STOP");
    // A system call that is in progress still completes after the signal was sent.
    sleepUninterruptibly(Duration.ofMillis(200));
  }

  private void rollBackDisk(LocalNode targetNode) throws IOException {
    Path copyDirectory = targetNode.directory().resolve("data-copy");
    pauseForFileAccess(targetNode);
    DataDirectories.copy(targetNode.getDataDirectory(), copyDirectory);
    cluster.sendSignal(targetNode, "CONT");
    sleepUninterruptibly(ROLLBACK_AGE);
    cluster.kill(List.of(targetNode));
    DataDirectories.delete(targetNode.getDataDirectory());
    Files.move(copyDirectory, targetNode.getDataDirectory());
  }

  /** Restarts nodes before it ends pauses and cuts, so that they also start into those. */
  private void healAll() throws IOException {
    // A start reads every file, so no damage stays unnoticed until another copy is damaged too.
    cluster.kill(damagedRunningNodes);
    damagedRunningNodes.clear();
    cluster.startStoppedNodes();
    if (!pausedNodes.isEmpty() || !hungNodes.isEmpty() || !blockedLinks.isEmpty()) {
      sleepRandomly(MAX_HOLD_MILLIS);
    }
    for (LocalNode node : pausedNodes) {
      cluster.sendSignal(node, "CONT");
    }
    for (LocalNode node : hungNodes) {
      cluster.sendDiskCommand(node, DiskCommand.RESUME_WRITES, "");
    }
    hungNodes.clear();
    if (random.nextBoolean()) {
      cluster.getNetwork().resetConnections(blockedLinks);
    }
    cluster.getNetwork().unblock(blockedLinks);
    pausedNodes.clear();
    blockedLinks.clear();
    timeSinceLastFault.reset().start();
    eventLog.accept("healed");
  }

  private void blockLinks(Predicate<Link> condition) {
    List<Link> links = selectLinks(condition);
    cluster.getNetwork().block(links);
    blockedLinks.addAll(links);
  }

  private List<Link> selectLinks(Predicate<Link> condition) {
    List<LocalNode> nodes = cluster.getNodes();
    return nodes.stream()
        .flatMap(source -> nodes.stream().map(target -> new Link(source.index(), target.index())))
        .filter(link -> link.sourceIndex() != link.targetIndex() && condition.test(link))
        .toList();
  }

  private void sleepRandomly(int maxMillis) {
    sleepUninterruptibly(Duration.ofMillis(random.nextInt(maxMillis)));
  }
}
