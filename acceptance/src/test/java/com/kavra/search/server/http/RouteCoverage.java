package com.kavra.search.server.http;

import static java.util.stream.Collectors.toCollection;

import com.google.common.reflect.Reflection;
import com.kavra.search.cluster.search.SearchCoordinator;
import com.kavra.search.model.KavraException;
import com.kavra.search.server.admin.ClusterEndpoints;
import com.kavra.search.server.admin.ComparisonEndpoints;
import com.kavra.search.server.admin.RecoveryEndpoints;
import com.kavra.search.server.admin.UpgradeEndpoints;
import com.kavra.search.server.rest.RestApi;
import com.kavra.search.server.rest.document.WriteEndpoints;
import com.kavra.search.server.rest.job.JobEndpoints;
import com.kavra.search.server.rest.ranking.RankingEndpoints;
import com.kavra.search.server.rest.search.PointInTimeEndpoints;
import com.kavra.search.server.rest.snapshot.RepositoryEndpoints;
import com.kavra.search.server.rest.snapshot.SnapshotEndpoints;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;

/** Tracks which routes of the OpenSearch API have had no successful request. Thread-safe. */
public final class RouteCoverage {
  private static final SearchCoordinator SEARCHES =
      Reflection.newProxy(SearchCoordinator.class, (_, _, _) -> null);

  private final Router router;
  private final Set<String> missingCalls;

  public RouteCoverage() {
    this(createRouter());
  }

  private RouteCoverage(Router router) {
    this.router = router;
    missingCalls =
        router
            .listRoutes()
            .flatMap(route -> route.methods().stream().map(method -> describeCall(route, method)))
            .collect(toCollection(ConcurrentSkipListSet::new));
  }

  /** Also tracks the routes below {@code /_kavra}, except those for monitoring and the console. */
  public static RouteCoverage createWithOperatorRoutes() {
    Router router = createRouter();
    createJobEndpoints().registerLiveReindex(router);
    ClusterEndpoints.register(router, null, null, null);
    new RecoveryEndpoints(null).register(router);
    new ComparisonEndpoints(null).register(router);
    new UpgradeEndpoints(null).register(router);
    new RankingEndpoints(null, null, null, null).register(router);
    return new RouteCoverage(router);
  }

  public void recordResponse(String method, String uri, int status) {

    if (status < 300) {
      Route route = router.resolve(method, RequestTarget.parse(uri)).route();
      missingCalls.remove(describeCall(route, method));
    }
  }

  /** Returns the URL parameters of the route of a request, or nothing if no route serves it. */
  public Optional<Set<String>> findParameters(String method, String uri) {
    try {
      return Optional.of(router.resolve(method, RequestTarget.parse(uri)).route().parameters());
    } catch (KavraException _) {
      return Optional.empty();
    }
  }

  public Set<String> getMissingCalls() {
    return missingCalls;
  }

  /**
   * Clients have one call for a route's HEAD, and one for its other methods, which are synonyms.
   */
  private static String describeCall(Route route, String method) {
    return (method.equals("HEAD") ? method : route.methods().getFirst()) + " " + route.paths();
  }

  private static JobEndpoints createJobEndpoints() {
    return new JobEndpoints(null, SEARCHES, List.of());
  }

  /** No handler runs, so the endpoints need no node. */
  private static Router createRouter() {
    Router router = new Router();
    RestApi.register(
        router,
        "node",
        null,
        null,
        new WriteEndpoints(null, null, null, null),
        createJobEndpoints(),
        SEARCHES,
        null);
    new PointInTimeEndpoints(null).register(router);
    new RepositoryEndpoints(null, null).register(router);
    new SnapshotEndpoints(null, null).register(router);
    return router;
  }
}
