package com.kavra.search.cluster;

import java.util.concurrent.CompletableFuture;

/**
 * Keeps an exception in one step of an operation from leaving the operation's result incomplete.
 */
public final class AsyncSteps {
  private AsyncSteps() {}

  /** Runs {@code step}, and fails {@code result} with whatever it throws. */
  public static void runStep(CompletableFuture<?> result, Runnable step) {
    propagateFailure(result, CompletableFuture.runAsync(step, Runnable::run));
  }

  /** Fails {@code result} if {@code step} fails. */
  public static void propagateFailure(CompletableFuture<?> result, CompletableFuture<?> step) {
    var _ = step.handle((_, failure) -> failure != null && result.completeExceptionally(failure));
  }
}
