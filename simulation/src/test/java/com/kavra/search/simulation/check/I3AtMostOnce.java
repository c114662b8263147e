package com.kavra.search.simulation.check;

import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** I3: a write is applied at most once, and the items of a bulk for one id keep their order. */
final class I3AtMostOnce extends Checker {
  private final History history;
  private final Map<Long, Change> changesByValue = new HashMap<>();
  private final Map<String, Integer> unappliedDeleteCounts = new HashMap<>();

  I3AtMostOnce(SimulatedCluster cluster, History history) {
    super("I3", cluster);
    this.history = history;
  }

  @Override
  public void onWriteSent(Write write) {
    if (write.isDelete()) {
      unappliedDeleteCounts.merge(write.id(), 1, Integer::sum);
    }
  }

  @Override
  void onNewChange(Change change) {
    if (change.isDelete()) {
      int remainingCount = unappliedDeleteCounts.merge(change.getId(), -1, Integer::sum);
      check(remainingCount >= 0, "%s is one more delete than clients sent", change);
    } else {
      Change earlier = changesByValue.put(change.getValue(), change);
      check(earlier == null, "one write was applied as %s and as %s", earlier, change);
    }
  }

  @Override
  public void onBulkAnswered(List<Write> writes, List<WriteOutcome> outcomes) {
    Map<String, Integer> lastPositions = new HashMap<>();
    for (int i = 0; i < writes.size(); i++) {
      Write write = writes.get(i);
      if (outcomes.get(i) instanceof WriteOutcome.Success success) {
        int position = history.getChanges(write.id()).indexOf(history.findChange(write, success));
        Integer earlierPosition = lastPositions.put(write.id(), position);
        check(
            earlierPosition == null || earlierPosition < position,
            "the items of bulk %s were applied out of order: %s",
            writes,
            outcomes);
      }
    }
  }
}
