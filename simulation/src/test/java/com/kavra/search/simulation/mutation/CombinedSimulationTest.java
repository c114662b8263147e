package com.kavra.search.simulation.mutation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.simulation.mutation.DeliberateBug.Edit;
import com.kavra.search.simulation.scenario.CombinedRun;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs {@link CombinedRun} with tiny retention limits, with and without earlier bugs. */
final class CombinedSimulationTest {
  private static final long SEED_COUNT = Long.getLong("kavra.seed.count", 20);
  private static final long MAX_SEED_COUNT = 200;

  /** A removed fix, and a part of the violation that must then be reported. */
  enum RemovedFix {
    FENCE_OF_AN_EVICTED_JOB("after its end", JobSimulationTest.TRUST_AN_EVICTED_JOB),
    NEW_TERM_FOR_A_RESTORE(
        "the alias repeats",
        new Edit(
            "cluster.controller.PrimaryTerms",
            "if (!previous.open()) {",
            "if (!previous.open()) { return false; } if (!previous.open()) {")),
    CANCELLATION_BY_A_RECOVERY(
        "the alias lacks an acknowledged write",
        new Edit(
            "cluster.recovery.RecoveryRun", "job.isActive() && isAffected.test(job)", "false"));

    private final String violation;

    @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
    private final List<Edit> edits;

    RemovedFix(String violation, Edit... edits) {
      this.violation = violation;
      this.edits = List.of(edits);
    }

    List<Edit> listEdits() {
      return Stream.concat(JobSimulationTest.TINY_RETENTION.stream(), edits.stream()).toList();
    }
  }

  @ParameterizedTest
  @EnumSource
  void editsMatchTheSourcesAndCompile(RemovedFix fix, @TempDir Path directory) throws IOException {
    EditedClasses.compileEdits(fix.edits, directory);
  }

  @Tag("long")
  @Test
  void invariantsHold(@TempDir Path directory) throws Exception {
    JobSimulationTest.runSeeds(
        CombinedRun.class, JobSimulationTest.TINY_RETENTION, directory, SEED_COUNT);
  }

  @Tag("long")
  @ParameterizedTest
  @EnumSource
  void findsTheBug(RemovedFix fix, @TempDir Path directory) {
    assertThatThrownBy(
            () ->
                JobSimulationTest.runSeeds(
                    CombinedRun.class, fix.listEdits(), directory, MAX_SEED_COUNT))
        .hasMessageContaining(fix.violation)
        .satisfies(failure -> System.out.println(fix + ": " + failure.getMessage()));
  }
}
