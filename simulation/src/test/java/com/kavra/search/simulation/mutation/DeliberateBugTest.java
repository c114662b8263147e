package com.kavra.search.simulation.mutation;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.simulation.RandomRun;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Shows that the checkers can fail. Each bug is compiled into a copy of the classes that it edits,
 * and the simulation runs on those until a checker objects, so shipping code needs no switch for
 * it.
 */
final class DeliberateBugTest {
  private static final long MAX_SEED_COUNT = Long.getLong("kavra.seed.count", 20_000);
  private static final int SEEDS_PER_BATCH = 32;

  @ParameterizedTest
  @EnumSource
  void editsMatchTheSourcesAndCompile(DeliberateBug bug, @TempDir Path directory)
      throws IOException {
    EditedClasses.compileEdits(bug.getEdits(), directory);
  }

  @Tag("long")
  @ParameterizedTest
  @EnumSource
  void isCaughtByAChecker(DeliberateBug bug, @TempDir Path directory) throws Exception {
    Optional<String> violation = Optional.empty();
    try (URLClassLoader loader = EditedClasses.compileAndLoad(bug.getEdits(), directory)) {
      Method run = loader.loadClass(RandomRun.class.getName()).getMethod("run", long.class);
      for (long first = 0;
          violation.isEmpty() && first < MAX_SEED_COUNT;
          first += SEEDS_PER_BATCH) {
        violation =
            LongStream.range(first, first + SEEDS_PER_BATCH)
                .parallel()
                .mapToObj(seed -> findViolation(run, seed))
                .flatMap(Optional::stream)
                .findFirst();
      }
    }
    System.out.println(bug + ": " + violation.orElse("not caught"));
    assertThat(violation).isPresent();
  }

  /** Other failures, such as a cluster that does not settle, do not count as caught. */
  private static Optional<String> findViolation(Method run, long seed) {
    try {
      run.invoke(null, seed);
      return Optional.empty();
    } catch (InvocationTargetException e) {
      return Optional.of(e.getCause())
          .filter(cause -> cause.getClass().getSimpleName().equals("InvariantViolation"))
          .map(cause -> "seed " + seed + ", " + cause.getMessage());
    } catch (IllegalAccessException e) {
      throw new LinkageError("RandomRun.run must be public", e);
    }
  }
}
