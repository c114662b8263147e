package com.kavra.search.cluster.snapshot;

import com.google.common.base.Throwables;
import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.cluster.NodeEnvironment;
import com.kavra.search.cluster.metadata.CorruptStateException;
import com.kavra.search.cluster.snapshot.repository.Repository;
import com.kavra.search.cluster.snapshot.repository.RepositoryFactory;
import com.kavra.search.cluster.snapshot.repository.StallDetector;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.RepositoryInfo;
import com.kavra.search.scheduler.GuardedStep;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.transport.MessageType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** What the snapshot code of one node shares. Its futures complete on the control executor. */
public record SnapshotContext(
    NodeEnvironment environment, ClusterMapSource mapSource, RepositoryFactory repositories) {
  private static final Duration MESSAGE_TIMEOUT = Duration.ofSeconds(10);

  /** A blocking operation on {@code T}. */
  @FunctionalInterface
  interface FileFunction<T, R> {
    R apply(T input) throws IOException;
  }

  /** A blocking operation on one file that reports its progress. */
  @FunctionalInterface
  interface CopyFunction<T, R> {
    R copyFile(T file, StallDetector stallDetector) throws IOException;
  }

  /** A blocking operation on a repository that has no result. */
  @FunctionalInterface
  interface RepositoryAction {
    void run(Repository repository) throws IOException;
  }

  ClusterMap getMap() {
    return mapSource.getMap();
  }

  SerialExecutor getExecutor() {
    return environment.executor();
  }

  /** Runs {@code function} on {@code executor}, and reports a file error as a failed snapshot. */
  <T, R> CompletableFuture<R> callBlocking(
      Executor executor, T input, FileFunction<T, R> function) {
    return CompletableFuture.supplyAsync(
            () ->
                GuardedStep.callStep(
                    () -> {
                      try {
                        return function.apply(input);
                      } catch (IOException | UncheckedIOException | CorruptStateException e) {
                        throw new KavraException(
                            ErrorType.SNAPSHOT_FAILED, Throwables.getRootCause(e).toString(), e);
                      }
                    }),
            executor)
        .whenCompleteAsync((_, _) -> {}, getExecutor());
  }

  /** Fails if {@code function} stalls, which may then still take effect. */
  <R> CompletableFuture<R> callRepository(
      RepositoryInfo info, FileFunction<Repository, R> function) {
    StallDetector stallDetector = new StallDetector();
    CompletableFuture<R> result =
        callBlocking(
            environment.fileExecutor(),
            info,
            _ -> function.apply(repositories.openRepository(info, stallDetector)));
    watchForStall(
        stallDetector,
        result,
        () ->
            result.completeExceptionally(
                ErrorType.SNAPSHOT_FAILED.createException(
                    "a file operation in repository [%s] made no progress for %d s",
                    info.name(), StallDetector.TIMEOUT_SECONDS)));
    return result;
  }

  /** Runs {@code action} at each tick at which {@code operation} is unfinished and stalled. */
  void watchForStall(StallDetector stallDetector, CompletableFuture<?> operation, Runnable action) {
    getExecutor()
        .schedule(
            StallDetector.TICK_INTERVAL,
            () -> {
              if (!operation.isDone()) {
                stallDetector.recordTick();
                if (stallDetector.isStalled()) {
                  action.run();
                }
                watchForStall(stallDetector, operation, action);
              }
            });
  }

  CompletableFuture<Void> runOnRepository(RepositoryInfo info, RepositoryAction action) {
    return callRepository(
            info,
            repository -> {
              action.run(repository);
              return true;
            })
        .thenAccept(_ -> {});
  }

  <Q, R> CompletableFuture<R> sendRequest(NodeId nodeId, MessageType<Q, R> type, Q request) {
    return environment.askNode(getMap(), nodeId, type, request, MESSAGE_TIMEOUT);
  }

  /** Answers requests of {@code type} on the control executor. */
  <Q, R> void registerHandler(MessageType<Q, R> type, Function<Q, CompletableFuture<R>> handler) {
    environment
        .transport()
        .register(type, (_, request) -> getExecutor().submit(() -> handler.apply(request)));
  }

  /** Returns a random name that is valid as a file name. Call it on the control executor. */
  String generateId() {
    return new UUID(environment.random().nextLong(), environment.random().nextLong()).toString();
  }
}
