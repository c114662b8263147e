package com.kavra.search.simulation.check;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** I4: a write that was refused never applies, and no request fails with an undocumented error. */
final class I4RefusalIsFinal extends Checker {
  private static final Set<ErrorType> RETRYABLE = EnumSet.of(ErrorType.BUSY, ErrorType.UNAVAILABLE);
  private static final Set<ErrorType> REJECTED =
      EnumSet.of(ErrorType.VERSION_CONFLICT, ErrorType.DOCUMENT_MISSING);

  private final History history;
  private final Map<Long, KavraException> refusalsByValue = new HashMap<>();
  private final Map<String, Integer> possibleDeleteCounts = new HashMap<>();

  I4RefusalIsFinal(SimulatedCluster cluster, History history) {
    super("I4", cluster);
    this.history = history;
  }

  @Override
  public void onWriteSent(Write write) {
    if (write.isDelete()) {
      possibleDeleteCounts.merge(write.id(), 1, Integer::sum);
    }
  }

  @Override
  public void onWriteAnswered(Write write, WriteOutcome outcome) {
    if (!(outcome instanceof WriteOutcome.Failure(KavraException error))
        || error.getType() == ErrorType.WRITE_OUTCOME_UNKNOWN) {
      return;
    }
    check(
        RETRYABLE.contains(error.getType()) || REJECTED.contains(error.getType()),
        "%s failed with %s: %s",
        write,
        error.getType(),
        error.getMessage());
    if (write.isDelete()) {
      possibleDeleteCounts.merge(write.id(), -1, Integer::sum);
    }
    refusalsByValue.put(write.value(), error);
    history.getChanges(write.id()).forEach(this::checkNotRefused);
  }

  @Override
  public void onReadFailed(KavraException error) {
    check(RETRYABLE.contains(error.getType()), "a read failed with %s: %s", error.getType(), error);
  }

  @Override
  void onNewChange(Change change) {
    checkNotRefused(change);
  }

  @Override
  void checkSettledState() {
    for (String id : history.getIds()) {
      long deleteCount = history.getChanges(id).stream().filter(Change::isDelete).count();
      check(
          deleteCount <= possibleDeleteCounts.getOrDefault(id, 0),
          "a refused delete of %s was applied",
          id);
    }
  }

  private void checkNotRefused(Change change) {
    KavraException refusal = refusalsByValue.get(change.getValue());
    check(refusal == null, "%s was applied, and refused with %s", change, refusal);
  }
}
