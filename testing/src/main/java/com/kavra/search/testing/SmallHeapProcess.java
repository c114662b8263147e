package com.kavra.search.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.lucene.util.IOConsumer;

/** Runs a test's code in a JVM whose heap is too small for an unbounded implementation. */
public final class SmallHeapProcess {
  private SmallHeapProcess() {}

  /** Runs {@code mainClass}, and throws an error with its output unless its exit status is 0. */
  public static void runMain(Class<?> mainClass, int heapMebibytes, String... arguments)
      throws IOException, InterruptedException {
    runMainWithCollector(mainClass, heapMebibytes, "G1GC", arguments);
  }

  /** Like {@link #runMain}, with a {@code collector} such as {@code ZGC}. */
  public static void runMainWithCollector(
      Class<?> mainClass, int heapMebibytes, String collector, String... arguments)
      throws IOException, InterruptedException {
    runMainWithOptions(
        mainClass,
        heapMebibytes,
        List.of("-XX:+Use" + collector, "-XX:+ExitOnOutOfMemoryError"),
        arguments);
  }

  /** Like {@link #runMain}, with {@code jvmOptions} for the collector and for a full heap. */
  public static void runMainWithOptions(
      Class<?> mainClass, int heapMebibytes, List<String> jvmOptions, String... arguments)
      throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx" + heapMebibytes + "m",
                "-XX:ActiveProcessorCount=2",
                "--add-modules=jdk.incubator.vector",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path")));
    command.addAll(jvmOptions);
    command.add(mainClass.getName());
    command.addAll(List.of(arguments));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    try {
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      if (process.waitFor() != 0) {
        throw new AssertionError(
            "%s exited with status %d:%n%s"
                .formatted(mainClass.getName(), process.exitValue(), output));
      }
    } finally {
      process.destroyForcibly();
    }
  }

  /** Runs {@code taskCount} tasks on as many threads, which start together. Throws if one fails. */
  public static void runConcurrently(int taskCount, IOConsumer<Integer> task)
      throws InterruptedException, ExecutionException {
    CyclicBarrier startBarrier = new CyclicBarrier(taskCount);
    try (ExecutorService executor = Executors.newFixedThreadPool(taskCount)) {
      List<Callable<Integer>> calls =
          IntStream.range(0, taskCount)
              .<Callable<Integer>>mapToObj(
                  number ->
                      () -> {
                        startBarrier.await();
                        task.accept(number);
                        return number;
                      })
              .toList();
      for (Future<Integer> result : executor.invokeAll(calls)) {
        result.get();
      }
    }
  }
}
