package com.kavra.search.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.benchmark.BenchCommand;
import com.kavra.search.cli.KavraCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Runs {@code kavra bench node} on a small shard. */
final class NodeBenchmarkIT {
  @TempDir private Path directory;

  private final StringWriter output = new StringWriter();

  /** The launcher of a checkout would build it again. */
  @BeforeEach
  void writeLauncher() throws IOException {
    Path launcher = Files.createDirectory(directory.resolve("bin")).resolve("kavra");
    Files.writeString(
        launcher,
        """
        #!/bin/sh
        exec '%s/bin/java' '@%s/config/jvm.options' $KAVRA_JAVA_OPTS -cp '%s' %s "$@"
        """
            .formatted(
                System.getProperty("java.home"),
                System.getProperty("kavra.home"),
                System.getProperty("java.class.path"),
                KavraCommand.class.getName()));
    Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
  }

  @Test
  void acceptsItsOwnListingsAndReportsThoseOfAnotherSeed() throws IOException {
    assertThat(runBenchmark(1)).as("%s", output).isZero();
    assertThat(output.toString())
        .containsPattern("SOURCE: [1-9]\\d* checks, 0 failed")
        .containsPattern("READ_AFTER_WRITE: [1-9]\\d* checks, 0 failed")
        .containsPattern("CPU us a sub-request: .*transport")
        .containsPattern("COUNT: [1-9]\\d* checks, 0 failed");
    // A cold node on busy cores may shed searches.
    assertThat(output.toString().lines().filter(line -> line.contains("failed, ")))
        .allMatch(line -> line.contains("failed, search: OVERLOADED"));

    String prefix = "listings-20000-of-260000-description-10-seed-";
    Files.move(directory.resolve(prefix + 1), directory.resolve(prefix + 2));
    assertThat(runBenchmark(2)).isOne();
    assertThat(output.toString()).containsPattern("SOURCE: \\d+ checks, [1-9]\\d* failed");
  }

  /** Shedding needs a queue of 32 searches, and this run sends about 23 in all. */
  @Test
  void shedsNoSearchOfARunThatCannotFillItsQueue() {
    assertThat(runBenchmark(1, /* rate= */ 4, /* updateRate= */ 0, /* seconds= */ 4))
        .as("%s", output)
        .isZero();
    assertThat(output.toString()).contains("at 4 ").doesNotContain("OVERLOADED");
  }

  private int runBenchmark(int seed) {
    return runBenchmark(seed, /* rate= */ 200, /* updateRate= */ 400, /* seconds= */ 1);
  }

  /** Returns the exit code. */
  private int runBenchmark(int seed, int rate, int updateRate, int seconds) {
    return new CommandLine(new BenchCommand())
        .setOut(new PrintWriter(output))
        .execute(
            "node",
            "--dir=" + directory,
            "--home=" + directory,
            "--base-port=" + TestCluster.findBasePort(50),
            "--seed=" + seed,
            "--listings=20000",
            "--heap=512m",
            "--rate=" + rate,
            "--update-rate=" + updateRate,
            "--warm-up-seconds=4",
            "--seconds=" + seconds);
  }
}
