package com.kavra.search.server.rest.job;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.reflect.Reflection;
import com.kavra.search.cluster.ClusterAdmin;
import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.cluster.job.JobContext;
import com.kavra.search.cluster.job.JobService;
import com.kavra.search.cluster.job.RemoteSource;
import com.kavra.search.engine.OperationOutcome;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.model.document.WriteResult;
import com.kavra.search.model.job.Job;
import com.kavra.search.model.job.JobRequest;
import com.kavra.search.model.job.JobState;
import com.kavra.search.model.mapping.IndexSettings;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.scheduler.ThreadSerialExecutor;
import com.kavra.search.scheduler.memory.MemoryBudget;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Runs remote reindexes without a cluster. Every write creates its document. */
final class RemoteJobRunner implements AutoCloseable {
  static final String DESTINATION = "copy";

  final ThreadSerialExecutor executor = new ThreadSerialExecutor("jobs");
  final ThreadSerialExecutor writeExecutor = new ThreadSerialExecutor("writes");
  private final JobService service;

  RemoteJobRunner(MemoryBudget budget, Consumer<List<WriteRequest>> writeListener) {
    IndexMetadata index =
        IndexMetadata.create(new IndexId(1), DESTINATION, 0, IndexSettings.DEFAULTS, Mapping.EMPTY);
    // The map has no feature version with tasks, so a job is never registered.
    ClusterMap map =
        ClusterMap.EMPTY.applyChanges(List.of(new MapChange.PutIndex(index.asOpen(List.of()))));
    JobContext context =
        new JobContext(
            new NodeId(1),
            executor,
            writeExecutor,
            Reflection.newProxy(ClusterMapSource.class, (_, _, _) -> map),
            Reflection.newProxy(ClusterAdmin.class, (_, _, _) -> completedFuture(null)),
            null,
            null,
            null,
            null,
            (requests, _, _) -> {
              writeListener.accept(requests);
              return completedFuture(
                  requests.stream().map(RemoteJobRunner::createOutcome).toList());
            },
            budget);
    service = new JobService(context, new Random(1));
  }

  /** Completes when the job has ended. */
  CompletableFuture<Job> startJob(JobRequest request, RemoteSource source) {
    return service.startJob(
        request,
        source,
        new JobService.Options(JobState.UNTHROTTLED, /* waitsForCompletion= */ true));
  }

  @Override
  public void close() {
    executor.close();
    writeExecutor.close();
  }

  private static WriteOutcome createOutcome(WriteRequest request) {
    return new OperationOutcome.Success(WriteResult.CREATED, 1, 0)
        .toWriteOutcome(request.index(), request.id(), WriteCondition.PRIMARY_TERM);
  }
}
