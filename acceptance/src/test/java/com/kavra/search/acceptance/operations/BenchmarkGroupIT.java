package com.kavra.search.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.benchmark.BenchCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Runs {@code kavra bench} as a group, with a thread in place of each process. */
final class BenchmarkGroupIT {
  private static final int PROCESS_COUNT = 3;

  @TempDir private Path directory;

  @Test
  void groupLoadsInStagesAndFindsAListingThatAnyShareLost() throws IOException {
    try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"), 1)) {
      assertThat(runGroup(cluster, "--load-percent=50", "--seconds=1")).containsOnly(0);
      assertThat(countListings(cluster)).isEqualTo(3_000);

      assertThat(runGroup(cluster, "--reuse", "--seconds=0")).containsOnly(0);
      assertThat(countListings(cluster)).isEqualTo(6_000);

      cluster.getClient(0).delete("/kavra-bench/_doc/L5999").requireSuccess();
      assertThat(runGroup(cluster, "--reuse", "--seconds=0")).containsOnly(1);
      assertThat(directory.resolve("report/report.md"))
          .content()
          .contains("is [5999, ", "expected [6000, ");
    }
  }

  private static int countListings(TestCluster cluster) {
    return cluster
        .getClient(0)
        .get("/kavra-bench/_count")
        .requireSuccess()
        .required("count")
        .asInt();
  }

  /** Returns the exit codes. */
  private List<Integer> runGroup(TestCluster cluster, String... options) {
    List<String> arguments = new ArrayList<>(List.of(options));
    arguments.addAll(
        List.of(
            "--listings=6000",
            "--rate=100",
            "--bulk-size=5",
            "--warm-up-seconds=0",
            "--threads=1"));
    arguments.add("--url=" + cluster.getClient(0).baseUrl());
    arguments.add("--processes=" + PROCESS_COUNT);
    arguments.add("--leader=127.0.0.1:" + TestCluster.findBasePort(1));
    arguments.add("--dir=" + directory.resolve("state"));
    arguments.add("--output=" + directory.resolve("report"));
    List<CompletableFuture<Integer>> exitCodes =
        IntStream.range(0, PROCESS_COUNT)
            .mapToObj(
                index ->
                    CompletableFuture.supplyAsync(
                        () -> runProcess(index, arguments), Thread.ofPlatform()::start))
            .toList();
    return exitCodes.stream().map(CompletableFuture::join).toList();
  }

  private static int runProcess(int processIndex, List<String> commonArguments) {
    List<String> arguments = new ArrayList<>(commonArguments);
    arguments.add("--process=" + processIndex);
    return new CommandLine(new BenchCommand())
        .setOut(new PrintWriter(Writer.nullWriter()))
        .execute(arguments.toArray(String[]::new));
  }
}
