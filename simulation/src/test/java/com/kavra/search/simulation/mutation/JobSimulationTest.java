package com.kavra.search.simulation.mutation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.simulation.JobRun;
import com.kavra.search.simulation.mutation.DeliberateBug.Edit;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@link JobRun} on classes that keep only a few ended jobs, so that it reaches evictions. */
final class JobSimulationTest {
  private static final long FIRST_SEED = Long.getLong("kavra.first.seed", 0);
  private static final long SEED_COUNT = Long.getLong("kavra.seed.count", 8);

  static final List<Edit> TINY_RETENTION =
      List.of(
          new Edit("cluster.shard.state.JobTable", "MAX_JOB_COUNT = 256", "MAX_JOB_COUNT = 16"),
          // A shard's table must still exceed the jobs that can run.
          new Edit("model.job.JobLimits", "new JobLimits(32,", "new JobLimits(4,"),
          new Edit("model.job.JobLimits", "new JobLimits(64,", "new JobLimits(5,"),
          new Edit("cluster.job.JobService", "TAGGED_COUNT = 160", "TAGGED_COUNT = 5"),
          new Edit(
              "cluster.controller.JobPlanner", "MAX_ENDED_COUNT = 100", "MAX_ENDED_COUNT = 3"));

  static final Edit TRUST_AN_EVICTED_JOB =
      new Edit("cluster.job.JobAttempt", "? registration.isAcknowledged()", "? false");

  @Test
  void noJobWritesTwiceOrAfterItsEnd(@TempDir Path directory) throws Exception {
    runSeeds(JobRun.class, TINY_RETENTION, directory, SEED_COUNT);
  }

  @Test
  void findsAnAttemptThatOutlivesItsEvictedJob(@TempDir Path directory) {
    List<Edit> edits =
        Stream.concat(TINY_RETENTION.stream(), Stream.of(TRUST_AN_EVICTED_JOB)).toList();

    assertThatThrownBy(() -> runSeeds(JobRun.class, edits, directory, 40))
        .hasMessageContaining("after its end");
  }

  /** Calls the static {@code run} of {@code runClass} for each seed, on the edited classes. */
  static void runSeeds(Class<?> runClass, List<Edit> edits, Path directory, long seedCount)
      throws Exception {
    try (URLClassLoader loader = EditedClasses.compileAndLoad(edits, directory)) {
      Method run = loader.loadClass(runClass.getName()).getMethod("run", long.class);
      for (long seed = FIRST_SEED; seed < FIRST_SEED + seedCount; seed++) {
        try {
          run.invoke(null, seed);
        } catch (InvocationTargetException e) {
          throw new AssertionError("seed " + seed + " failed: " + e.getCause(), e.getCause());
        }
      }
    }
  }
}
