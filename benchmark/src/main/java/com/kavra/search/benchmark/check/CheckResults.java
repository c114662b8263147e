package com.kavra.search.benchmark.check;

import com.kavra.search.benchmark.group.ProcessGroup;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/** Counts how often each {@link Check} ran and failed, and keeps a few failures. Thread-safe. */
public final class CheckResults {
  private static final int MAX_EXAMPLES = 3;

  /** The outcome of one check. */
  public record Summary(Check check, long runCount, long failureCount, List<String> examples) {}

  private record Tally(LongAdder runs, LongAdder failures, List<String> examples) {}

  private final Map<Check, Tally> tallies = new EnumMap<>(Check.class);

  public CheckResults() {
    for (Check check : Check.values()) {
      tallies.put(check, new Tally(new LongAdder(), new LongAdder(), new ArrayList<>()));
    }
  }

  /** Records one run of {@code check} and returns {@code passed}. */
  public boolean recordCheck(Check check, boolean passed, Supplier<String> failureMessage) {
    Tally tally = getTally(check);
    tally.runs().increment();
    if (!passed) {
      tally.failures().increment();
      synchronized (this) {
        if (tally.examples().size() < MAX_EXAMPLES) {
          tally.examples().add(failureMessage.get());
        }
      }
    }
    return passed;
  }

  /** Returns the sum of the results of all processes. */
  public CheckResults mergeOverGroup(ProcessGroup group) {
    CheckResults merged = new CheckResults();
    for (Summary[] summaries :
        group.gatherValues(getSummaries().toArray(Summary[]::new), Summary[].class)) {
      for (Summary summary : summaries) {
        Tally tally = merged.getTally(summary.check());
        tally.runs().add(summary.runCount());
        tally.failures().add(summary.failureCount());
        summary.examples().stream()
            .limit(MAX_EXAMPLES - tally.examples().size())
            .forEach(tally.examples()::add);
      }
    }
    return merged;
  }

  /** Returns the checks that ran at least once. */
  public synchronized List<Summary> getSummaries() {
    return Arrays.stream(Check.values())
        .map(this::createSummary)
        .filter(summary -> summary.runCount() > 0)
        .toList();
  }

  private Summary createSummary(Check check) {
    Tally tally = getTally(check);
    return new Summary(
        check, tally.runs().sum(), tally.failures().sum(), List.copyOf(tally.examples()));
  }

  private Tally getTally(Check check) {
    return Objects.requireNonNull(tallies.get(check));
  }
}
