package com.kavra.search.cluster.search.serving;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Combines futures. */
public final class Futures {
  private Futures() {}

  /** Completes when all of {@code futures} have, with their values in order or with a failure. */
  public static <T> CompletableFuture<List<T>> collectAll(List<CompletableFuture<T>> futures) {
    if (futures.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    } else if (futures.size() == 1) {
      return futures.getFirst().thenApply(Collections::singletonList);
    }
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> futures.stream().map(CompletableFuture::resultNow).toList());
  }

  /** Like {@link #collectAll}, but fails as soon as one of {@code futures} does. */
  public static <T> CompletableFuture<List<T>> collectUntilFailure(
      List<CompletableFuture<T>> futures) {
    CompletableFuture<List<T>> result = collectAll(futures);
    if (futures.size() > 1) {
      for (CompletableFuture<T> future : futures) {
        future.whenComplete(
            (_, failure) -> {
              if (failure != null) {
                result.completeExceptionally(failure);
              }
            });
      }
    }
    return result;
  }

  /**
   * Like {@link #collectAll} of {@code starter} for each input, with at most {@code concurrency}
   * running.
   */
  public static <I, T> CompletableFuture<List<T>> collectWithConcurrency(
      Collection<I> inputs, int concurrency, Function<I, CompletableFuture<T>> starter) {
    List<CompletableFuture<T>> futures = new ArrayList<>(inputs.size());
    for (I input : inputs) {
      futures.add(
          futures.size() < concurrency
              ? starter.apply(input)
              : futures.get(futures.size() - concurrency).thenCompose(_ -> starter.apply(input)));
    }
    return collectAll(futures);
  }
}
