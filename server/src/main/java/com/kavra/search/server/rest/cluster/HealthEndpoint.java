package com.kavra.search.server.rest.cluster;

import com.kavra.search.cluster.ClusterAdmin;
import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.cluster.ClusterStatus;
import com.kavra.search.cluster.Health;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.server.http.RestRequest;
import com.kavra.search.server.http.RestResponse;
import com.kavra.search.server.http.Role;
import com.kavra.search.server.http.Route;
import com.kavra.search.server.http.Router;
import com.kavra.search.server.rest.common.IndexSelector;
import com.kavra.search.server.rest.common.Parameters;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** {@code _cluster/health}. With a {@code wait_for} parameter it polls the controller. */
public final class HealthEndpoint {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);
  private static final Executor AFTER_POLL_INTERVAL =
      CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS, Runnable::run);
  private static final Pattern NODE_COUNT =
      Pattern.compile("(>=|<=|>|<|ge\\(|le\\(|gt\\(|lt\\(|)(\\d{1,9})\\)?");

  /** Load balancers ask often, and each status polls every node. */
  private static final long STATUS_MAX_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Leaves time for one poll under any {@code timeout}. */
  private static final long MIN_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long FINAL_REPORT_MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record RecentStatus(
      long mapVersion, long requestNanos, CompletableFuture<ClusterStatus> status) {}

  /**
   * @param finalReport the latest report that is recent enough for an answer at the deadline
   */
  private record Wait(
      RestRequest request,
      IndexSelector selector,
      List<Predicate<HealthReport>> conditions,
      long deadlineNanos,
      boolean listsIndices,
      AtomicReference<@Nullable HealthReport> finalReport,
      CompletableFuture<RestResponse> response) {}

  private final ClusterMapSource mapSource;
  private final ClusterAdmin admin;
  private volatile @Nullable RecentStatus recentStatus;

  public HealthEndpoint(ClusterMapSource mapSource, ClusterAdmin admin) {
    this.mapSource = mapSource;
    this.admin = admin;
  }

  public void register(Router router) {
    router.register(
        Route.of(Role.SEARCH, "GET", "/_cluster/health", "/_cluster/health/{index}")
            .asMonitoring()
            .withParameters(Parameters.CONTROLLER_TIMEOUTS)
            .withParameters(IndexSelector.PARAMETERS)
            .withParameters(
                "local",
                "level",
                "wait_for_status",
                "wait_for_nodes",
                "wait_for_no_relocating_shards",
                "wait_for_no_initializing_shards"),
        this::getHealth);
  }

  private CompletableFuture<RestResponse> getHealth(RestRequest request) {
    Parameters.checkChoice(request, "level", "cluster", "indices");
    Duration timeout = request.getDuration("timeout", DEFAULT_TIMEOUT);
    Wait wait =
        new Wait(
            request,
            IndexSelector.of(request),
            readConditions(request),
            System.nanoTime() + timeout.toNanos(),
            Objects.equals(request.findParameter("level"), "indices"),
            new AtomicReference<>(),
            request.cancelOnDisconnect(new CompletableFuture<>()));
    pollStatus(wait, /* mayShareStatus= */ wait.conditions().isEmpty());
    return wait.response()
        .orTimeout(Math.max(MIN_WAIT_NANOS, timeout.toNanos()), TimeUnit.NANOSECONDS)
        .exceptionallyCompose(
            failure ->
                failure instanceof TimeoutException
                    ? renderTimeout(wait, timeout).toFuture()
                    : wait.response());
  }

  private static RestResponse renderTimeout(Wait wait, Duration timeout) {
    HealthReport report = wait.finalReport().get();
    if (report == null) {
      throw ErrorType.UNAVAILABLE.createException(
          "no controller reported the health within the [timeout] of %d ms", timeout.toMillis());
    }
    return renderReport(wait, report);
  }

  private static RestResponse renderReport(Wait wait, HealthReport report) {
    boolean timedOut = !isSatisfied(wait, report);
    return RestResponse.ofJson(
        timedOut ? 408 : 200, json -> report.writeTo(json, timedOut, wait.listsIndices()));
  }

  private static List<Predicate<HealthReport>> readConditions(RestRequest request) {
    List<Predicate<HealthReport>> conditions = new ArrayList<>();
    Parameters.checkChoice(request, "wait_for_status", "green", "yellow", "red");
    String status = request.findParameter("wait_for_status");
    if (status != null) {
      Health worst = Health.valueOf(status.toUpperCase(Locale.ROOT));
      conditions.add(report -> report.getHealth().compareTo(worst) <= 0);
    }
    String nodeCount = request.findParameter("wait_for_nodes");
    if (nodeCount != null) {
      conditions.add(parseNodeCondition(request, nodeCount));
    }
    if (request.getBoolean("wait_for_no_relocating_shards", false)) {
      conditions.add(report -> report.getRelocationCount() == 0);
    }
    if (request.getBoolean("wait_for_no_initializing_shards", false)) {
      conditions.add(report -> report.getInitializingCount() == 0);
    }
    return conditions;
  }

  private static Predicate<HealthReport> parseNodeCondition(RestRequest request, String text) {
    Matcher matcher = NODE_COUNT.matcher(text);
    if (!matcher.matches()) {
      throw request.rejectParameter("wait_for_nodes", "like 3, >=3 or ge(3)");
    }
    int count = Integer.parseInt(matcher.group(2));
    return switch (matcher.group(1)) {
      case ">=", "ge(" -> report -> report.getNodeCount() >= count;
      case "<=", "le(" -> report -> report.getNodeCount() <= count;
      case ">", "gt(" -> report -> report.getNodeCount() > count;
      case "<", "lt(" -> report -> report.getNodeCount() < count;
      default -> report -> report.getNodeCount() == count;
    };
  }

  private void pollStatus(Wait wait, boolean mayShareStatus) {
    if (wait.response().isDone()) {
      return;
    }
    wait.request()
        .applyInPart(
            mayShareStatus ? fetchRecentStatus() : admin.fetchStatus(),
            status -> createReport(status, wait.selector()))
        .whenComplete(
            (report, failure) -> {
              boolean isExpired = System.nanoTime() - wait.deadlineNanos() >= 0;
              if (failure != null && (isExpired || wait.conditions().isEmpty())) {
                wait.response().completeExceptionally(failure);
              } else if (failure == null && (isExpired || isSatisfied(wait, report))) {
                wait.response().complete(renderReport(wait, report));
              } else {
                if (wait.deadlineNanos() - System.nanoTime() <= FINAL_REPORT_MAX_AGE_NANOS) {
                  wait.finalReport().set(report);
                }
                // After the interval, a recent status is newer than this request.
                AFTER_POLL_INTERVAL.execute(() -> pollStatus(wait, /* mayShareStatus= */ true));
              }
            });
  }

  private CompletableFuture<ClusterStatus> fetchRecentStatus() {
    long mapVersion = mapSource.getMap().getVersion();
    long nowNanos = System.nanoTime();
    RecentStatus recent = recentStatus;
    if (recent == null
        || recent.mapVersion() != mapVersion
        || nowNanos - recent.requestNanos() > STATUS_MAX_AGE_NANOS) {
      recent = new RecentStatus(mapVersion, nowNanos, admin.fetchStatus());
      recentStatus = recent;
    }
    return recent.status();
  }

  private static boolean isSatisfied(Wait wait, HealthReport report) {
    return !report.isIndexMissing()
        && wait.conditions().stream().allMatch(condition -> condition.test(report));
  }

  private HealthReport createReport(ClusterStatus status, IndexSelector selector) {
    ClusterMap map = mapSource.getMap();
    try {
      return new HealthReport(
          status,
          map,
          selector.resolve(map),
          false,
          List.of("_all", "*").contains(selector.expression()));
    } catch (KavraException e) {
      return new HealthReport(status, map, List.of(), true, false);
    }
  }
}
