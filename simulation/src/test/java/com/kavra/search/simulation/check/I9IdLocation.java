package com.kavra.search.simulation.check;

import com.kavra.search.simulation.cluster.SimulatedCluster;
import java.util.HashMap;
import java.util.Map;

/**
 * I9: an id lives in one partition. It reaches a later one only after its tombstone has expired,
 * and once a partition of a slot has accepted an id, no older one accepts a new id.
 */
final class I9IdLocation extends Checker {
  private final History history;
  private final Map<Integer, Integer> newestGenerationsBySlot = new HashMap<>();

  I9IdLocation(SimulatedCluster cluster, History history) {
    super("I9", cluster);
    this.history = history;
  }

  @Override
  void onNewChange(Change change) {
    Change last = history.findLastChange(change.getId());
    check(
        last == null || last.partition().equals(change.partition()) || last.isDelete(),
        "%s is live, and was also written as %s",
        last,
        change);
    int generation = change.partition().generation();
    int newestGeneration =
        newestGenerationsBySlot.merge(change.partition().slot(), generation, Math::max);
    check(
        change.previous() != null || generation == newestGeneration,
        "%s is a new id, but generation %d of its slot is in use",
        change,
        newestGeneration);
  }
}
