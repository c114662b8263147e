package com.kavra.search.cluster.membership;

import com.kavra.search.cluster.NodeEnvironment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;

/** A blocking file operation. */
@FunctionalInterface
interface FileTask {
  void run() throws IOException;

  /** Runs {@code task} on the file executor. The future completes on the control executor. */
  static CompletableFuture<Void> submitTask(NodeEnvironment environment, FileTask task) {
    return CompletableFuture.runAsync(
            () -> {
              try {
                task.run();
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            },
            environment.fileExecutor())
        .whenCompleteAsync((_, _) -> {}, environment.executor());
  }
}
