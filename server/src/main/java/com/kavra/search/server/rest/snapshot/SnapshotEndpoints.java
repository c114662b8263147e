package com.kavra.search.server.rest.snapshot;

import static com.kavra.search.server.rest.snapshot.RepositoryEndpoints.createRoute;
import static com.kavra.search.server.rest.snapshot.RepositoryEndpoints.parseBody;

import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.cluster.search.serving.Futures;
import com.kavra.search.cluster.snapshot.RestoreOptions;
import com.kavra.search.cluster.snapshot.ShardProgress;
import com.kavra.search.cluster.snapshot.SnapshotAdmin;
import com.kavra.search.cluster.snapshot.SnapshotInfo;
import com.kavra.search.cluster.snapshot.repository.SnapshotSummary;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.cluster.RepositoryInfo;
import com.kavra.search.model.cluster.SnapshotJob;
import com.kavra.search.scheduler.CurrentTask;
import com.kavra.search.server.http.RestRequest;
import com.kavra.search.server.http.RestResponse;
import com.kavra.search.server.http.Role;
import com.kavra.search.server.http.Router;
import com.kavra.search.server.rest.common.Responses;
import com.kavra.search.server.rest.common.TimeoutEnforcer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.node.ObjectNode;

/** Creates, lists, deletes and restores snapshots. */
public record SnapshotEndpoints(ClusterMapSource mapSource, SnapshotAdmin admin) {
  private static final String PATH = "/_snapshot/{repository}/{snapshot}";
  private static final String WAIT_FOR_COMPLETION = "wait_for_completion";
  private static final String IGNORE_UNAVAILABLE = "ignore_unavailable";
  private static final String CURRENT = "_current";
  private static final RestResponse ACCEPTED = RestResponse.ofValue(Map.of("accepted", true));

  public void register(Router router) {
    TimeoutEnforcer timeouts = new TimeoutEnforcer();
    router.register(
        createRoute(Role.ADMIN, "PUT POST", PATH).withParameters(WAIT_FOR_COMPLETION).withBody(),
        request -> createSnapshot(request, timeouts));
    router.register(
        createRoute(Role.SEARCH, "GET", PATH).withParameters(IGNORE_UNAVAILABLE, "verbose"),
        timeouts.limitHandler(this::getSnapshots));
    router.register(
        createRoute(
                Role.SEARCH,
                "GET",
                "/_snapshot/_status",
                "/_snapshot/{repository}/_status",
                PATH + "/_status")
            .withParameters(IGNORE_UNAVAILABLE),
        timeouts.limitHandler(this::getStatuses));
    router.register(
        createRoute(Role.ADMIN, "DELETE", PATH), timeouts.limitHandler(this::deleteSnapshots));
    router.register(
        createRoute(Role.ADMIN, "POST", PATH + "/_restore")
            .withParameters(WAIT_FOR_COMPLETION)
            .withBody(),
        request -> restoreSnapshot(request, timeouts));
  }

  private CompletableFuture<RestResponse> createSnapshot(
      RestRequest request, TimeoutEnforcer timeouts) {
    SnapshotAdmin timedAdmin = createTimedAdmin(request);
    boolean waits = request.getBoolean(WAIT_FOR_COMPLETION, false);
    SnapshotBodies.Creation creation = parseBody(request, SnapshotBodies::readCreation);
    CompletableFuture<SnapshotJob> start =
        timeouts.runStep(
            request,
            () ->
                fetchRepository(request)
                    .thenCompose(
                        repository ->
                            timedAdmin.startSnapshot(
                                repository,
                                request.getPathVariable("snapshot"),
                                creation.indices().resolve(mapSource.getMap()),
                                creation.metadata())));
    if (!waits) {
      return start.thenApply(_ -> ACCEPTED);
    }
    return start
        .thenCompose(admin::awaitJob)
        .thenCompose(_ -> fetchSnapshots(request))
        .thenApply(
            snapshots ->
                RestResponse.ofValue(
                    Map.of("snapshot", SnapshotRenderer.renderSnapshot(snapshots.getFirst()))));
  }

  private CompletableFuture<RestResponse> getSnapshots(RestRequest request) {
    return fetchSnapshots(request)
        .thenApply(
            snapshots ->
                renderList(snapshots.stream().map(SnapshotRenderer::renderSnapshot).toList()));
  }

  private CompletableFuture<RestResponse> getStatuses(RestRequest request) {
    CompletableFuture<List<SnapshotInfo>> selection =
        request.findPathVariable("repository") == null
            ? mapSource
                .confirmLatestMap()
                .thenApply(map -> selectRunning(SnapshotInfo.listUnfinished(map)))
            : fetchSnapshots(request);
    return selection.thenCompose(
        snapshots ->
            Futures.collectAll(snapshots.stream().map(admin::fetchProgress).toList())
                .thenApply(progress -> renderStatuses(snapshots, progress)));
  }

  /** Builds the tree of one snapshot at a time, since each has an object for every shard. */
  private static RestResponse renderStatuses(
      List<SnapshotInfo> snapshots, List<List<ShardProgress>> progress) {
    return RestResponse.ofJson(
            200,
            json -> {
              json.writeStartObject().writeArrayPropertyStart("snapshots");
              for (int i = 0; i < snapshots.size(); i++) {
                CurrentTask.pollPreemption();
                json.writeTree(SnapshotRenderer.renderStatus(snapshots.get(i), progress.get(i)));
              }
              json.writeEndArray().writeEndObject();
            })
        .asSlow();
  }

  private CompletableFuture<RestResponse> deleteSnapshots(RestRequest request) {
    SnapshotAdmin timedAdmin = createTimedAdmin(request);
    return fetchSnapshots(request)
        .whenComplete((_, failure) -> admin.recordRepositoryFailure(failure))
        .thenCompose(
            snapshots ->
                timedAdmin.startDeletion(
                    mapSource.getMap().resolveRepository(request.getPathVariable("repository")),
                    request.getPathVariable("snapshot"),
                    snapshots))
        .thenCompose(admin::awaitJob)
        .thenApply(_ -> Responses.ACKNOWLEDGED);
  }

  private CompletableFuture<RestResponse> restoreSnapshot(
      RestRequest request, TimeoutEnforcer timeouts) {
    SnapshotAdmin timedAdmin = createTimedAdmin(request);
    boolean waits = request.getBoolean(WAIT_FOR_COMPLETION, false);
    RestoreOptions options = parseBody(request, SnapshotBodies::readRestore);
    String name = request.getPathVariable("snapshot");
    return timeouts
        .runStep(
            request,
            () ->
                fetchSnapshots(request)
                    .whenComplete((_, failure) -> admin.recordRepositoryFailure(failure))
                    .thenCompose(
                        snapshots ->
                            timedAdmin.startRestore(
                                requireSnapshot(request, snapshots, name), options)))
        .thenCompose(
            job ->
                waits
                    ? admin
                        .awaitJob(job)
                        .thenApply(
                            _ ->
                                RestResponse.ofValue(
                                    Map.of(
                                        "snapshot",
                                        SnapshotRenderer.renderRestore(
                                            name, (SnapshotJob.Restore) job.task()))))
                    : ACCEPTED.toFuture());
  }

  private CompletableFuture<RepositoryInfo> fetchRepository(RestRequest request) {
    return mapSource
        .confirmLatestMap()
        .thenApply(map -> map.resolveRepository(request.getPathVariable("repository")));
  }

  /** Returns the snapshots that the path names; the running ones if it names none. */
  private CompletableFuture<List<SnapshotInfo>> fetchSnapshots(RestRequest request) {
    String expression = request.findPathVariable("snapshot");
    boolean ignoresUnavailable = request.getBoolean(IGNORE_UNAVAILABLE, false);
    return fetchRepository(request)
        .thenCompose(admin::listSnapshots)
        .thenApply(
            snapshots -> {
              if (expression == null || expression.equals(CURRENT)) {
                return selectRunning(snapshots);
              }
              NameExpression names = NameExpression.parse(expression);
              if (!ignoresUnavailable) {
                names.getExactNames().forEach(name -> requireSnapshot(request, snapshots, name));
              }
              return snapshots.stream()
                  .filter(snapshot -> isSelected(names, snapshot.summary()))
                  .toList();
            });
  }

  private static SnapshotInfo requireSnapshot(
      RestRequest request, List<SnapshotInfo> snapshots, String name) {
    return snapshots.stream()
        .filter(snapshot -> snapshot.summary().name().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                ErrorType.SNAPSHOT_MISSING.createException(
                    "[%s:%s] is missing", request.getPathVariable("repository"), name));
  }

  private static List<SnapshotInfo> selectRunning(List<SnapshotInfo> snapshots) {
    return snapshots.stream()
        .filter(snapshot -> snapshot.state() == SnapshotInfo.State.IN_PROGRESS)
        .toList();
  }

  private static RestResponse renderList(List<ObjectNode> snapshots) {
    return RestResponse.ofValue(Map.of("snapshots", snapshots));
  }

  /** A pattern that was meant for other names must not match the id of a damaged snapshot. */
  private static boolean isSelected(NameExpression names, SnapshotSummary summary) {
    return names.matches(summary.name())
        && (!summary.isDamaged()
            || names.matchesEveryName()
            || names.terms().contains(summary.name()));
  }

  /** The timeout of {@code request} starts with this call. */
  private SnapshotAdmin createTimedAdmin(RestRequest request) {
    return admin.withTimeout(TimeoutEnforcer.getTimeout(request));
  }
}
