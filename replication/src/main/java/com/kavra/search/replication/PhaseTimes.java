package com.kavra.search.replication;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.kavra.search.scheduler.DurationHistogram;
import java.util.EnumSet;
import java.util.Map;

/** The durations of the phases of a node's read barriers and writes. Thread-safe. */
public final class PhaseTimes {
  /** A phase. Its name in lower case is the value of a metric's label. */
  public enum Phase {
    /** From the arrival of a round's first reader to the start of the round. */
    BARRIER_START,
    /** From the start of a round until a majority has answered. */
    BARRIER_ANSWER,
    /** From then until the local replica has applied enough. */
    BARRIER_APPLY,
    /** On a coordinator, from the sending of a batch to the leader's reply. */
    BATCH_ROUND_TRIP,
    /** On a leader, from the arrival of a batch to the append of its entry. */
    BATCH_QUEUE,
    /** On a leader, from the append of an entry until it has applied the entry. */
    ENTRY_COMMIT,
    /** On a leader, from then until a majority has reported that it has applied the entry. */
    ENTRY_QUORUM,
    /** On each replica, from a commit until the writer thread starts to apply it. */
    WRITER_QUEUE,
    /** On each replica, the application and publication of one run of entries. */
    WRITER_APPLY
  }

  private final Map<Phase, DurationHistogram> histograms =
      Maps.immutableEnumMap(Maps.asMap(EnumSet.allOf(Phase.class), _ -> new DurationHistogram()));

  public void recordDuration(Phase phase, long nanos) {
    requireNonNull(histograms.get(phase)).recordDuration(nanos);
  }

  public Map<Phase, DurationHistogram> getHistograms() {
    return histograms;
  }
}
