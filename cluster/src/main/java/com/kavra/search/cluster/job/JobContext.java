package com.kavra.search.cluster.job;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.cluster.AsyncSteps;
import com.kavra.search.cluster.ClusterAdmin;
import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.cluster.search.SearchCoordinator;
import com.kavra.search.cluster.search.changes.ChangeFeed;
import com.kavra.search.cluster.search.get.GetService;
import com.kavra.search.cluster.shard.ShardClient;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.model.job.JobIndex;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.scheduler.memory.MemoryAccount;
import com.kavra.search.scheduler.memory.MemoryBudget;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * What the jobs of one node use.
 *
 * @param executor owns the state of every job
 * @param writeExecutor runs scripts and validates writes, so that these delay no timer of a job
 */
public record JobContext(
    NodeId nodeId,
    SerialExecutor executor,
    SerialExecutor writeExecutor,
    ClusterMapSource mapSource,
    ClusterAdmin admin,
    ShardClient shardClient,
    SearchCoordinator searches,
    GetService gets,
    ChangeFeed changeFeed,
    Writer writer,
    MemoryBudget memoryBudget) {
  /** The {@code write} method of the write coordinator. */
  public interface Writer {
    CompletableFuture<List<WriteOutcome>> write(
        List<WriteRequest> requests, Duration timeout, boolean isBatchWork);
  }

  int getMaxResultWindow(JobIndex index) {
    return mapSource.getMap().resolveIndex(index.id(), index.name()).schema().maxResultWindow();
  }

  CompletableFuture<Void> awaitDelay(Duration delay) {
    CompletableFuture<Void> elapsed = new CompletableFuture<>();
    executor.schedule(delay, () -> elapsed.complete(null));
    return elapsed;
  }

  /** Runs {@code step} on the executor until {@code isDone} holds, which it checks first. */
  CompletableFuture<Void> repeatUntil(
      BooleanSupplier isDone, Supplier<CompletableFuture<Void>> step) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    executor.execute(() -> runIteration(isDone, step, result));
    return result;
  }

  /** Calls {@code operation} with an account that is closed when its future completes. */
  <T> CompletableFuture<T> callWithAccount(
      Function<MemoryAccount, CompletableFuture<T>> operation) {
    MemoryAccount account = memoryBudget.openAccount();
    return completedFuture(account).thenCompose(operation).whenComplete((_, _) -> account.close());
  }

  private void runIteration(
      BooleanSupplier isDone,
      Supplier<CompletableFuture<Void>> step,
      CompletableFuture<Void> result) {
    AsyncSteps.runStep(
        result,
        () -> {
          if (isDone.getAsBoolean()) {
            result.complete(null);
          } else {
            AsyncSteps.propagateFailure(
                result,
                step.get().thenRunAsync(() -> runIteration(isDone, step, result), executor));
          }
        });
  }
}
