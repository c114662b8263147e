package com.kavra.search.server.rest.document;

import com.kavra.search.cluster.write.WriteCoordinator;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexScope;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.model.mapping.SourceFilter;
import com.kavra.search.server.http.RestRequest;
import com.kavra.search.server.http.RestResponse;
import com.kavra.search.server.http.Role;
import com.kavra.search.server.http.Route;
import com.kavra.search.server.http.Router;
import com.kavra.search.server.rest.common.Parameters;
import com.kavra.search.server.rest.common.Responses;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/** Index, create, update, delete and {@code _bulk}. A disconnect shortens their timeout. */
public final class WriteEndpoints {
  private static final List<String> CONDITION_PARAMETERS =
      List.of("if_seq_no", "if_primary_term", "version", "version_type");

  /**
   * The URL parameters that all writes have.
   *
   * @param forcedRefresh whether the client asked for a refresh, which the response then confirms
   */
  private record Options(Duration timeout, boolean forcedRefresh) {
    /** Clients send {@code 0s} to mean "do not wait for a shard", and still expect the write. */
    private static final Duration ZERO_TIMEOUT_SUBSTITUTE = Duration.ofSeconds(1);

    static final Options DEFAULT = new Options(WriteCoordinator.DEFAULT_TIMEOUT, false);

    static Options read(RestRequest request) {
      if (!request.hasParameters()) {
        return DEFAULT;
      }
      Parameters.checkChoice(request, "refresh", "", "true", "false", "wait_for");
      Parameters.checkChoice(request, "wait_for_active_shards", "1");
      Parameters.checkChoice(request, "require_alias", "false");
      return new Options(
          getTimeout(request),
          !"wait_for".equals(request.findParameter("refresh"))
              && request.getBoolean("refresh", false));
    }
  }

  /** The contract of {@link WriteCoordinator#write}. */
  @FunctionalInterface
  public interface Coordinator {
    CompletableFuture<List<WriteOutcome>> write(
        List<WriteRequest> requests,
        Duration timeout,
        IndexScope indexScope,
        BooleanSupplier isDisconnected);
  }

  private final Coordinator coordinator;
  private final Consumer<byte[]> admissionCheck;
  private final IntConsumer invalidItemCounter;
  private final Supplier<ClusterMap> mapSupplier;

  /**
   * {@code admissionCheck} has the contract of {@link WriteCoordinator#checkAdmission}. {@code
   * invalidItemCounter} receives the number of bulk items that the parser refuses.
   */
  public WriteEndpoints(
      Coordinator coordinator,
      Consumer<byte[]> admissionCheck,
      Supplier<ClusterMap> mapSupplier,
      IntConsumer invalidItemCounter) {
    this.invalidItemCounter = invalidItemCounter;
    this.mapSupplier = mapSupplier;
    this.admissionCheck = admissionCheck;
    this.coordinator = coordinator;
  }

  /** Returns the {@code timeout} of a request that writes. */
  public static Duration getTimeout(RestRequest request) {
    Duration timeout = request.getDuration("timeout", WriteCoordinator.DEFAULT_TIMEOUT);
    return timeout.isZero() ? Options.ZERO_TIMEOUT_SUBSTITUTE : timeout;
  }

  public void register(Router router) {
    router.registerScoped(
        createSingleRoute("PUT POST", "/{index}/_doc/{id}").withParameters("op_type").withBody(),
        this::indexDocument);
    router.registerScoped(
        createSingleRoute("POST", "/{index}/_doc").withParameters("op_type").withBody(),
        this::indexDocument);
    router.registerScoped(
        createSingleRoute("PUT POST", "/{index}/_create/{id}").withBody(),
        request -> writeDocument(request, WriteKind.CREATE));
    router.registerScoped(
        createSingleRoute("POST", "/{index}/_update/{id}")
            .withParameters("retry_on_conflict")
            .withParameters(Parameters.SOURCE_FILTER)
            .withBody(),
        request -> writeDocument(request, WriteKind.UPDATE));
    router.registerScoped(
        createSingleRoute("DELETE", "/{index}/_doc/{id}"),
        request -> writeDocument(request, WriteKind.DELETE));
    router.registerScoped(
        createRoute("PUT POST", "/_bulk", "/{index}/_bulk")
            .withParameters(Parameters.SOURCE_FILTER)
            .withBody(),
        this::writeBulk);
  }

  private static Route createRoute(String methods, String... paths) {
    return Route.of(Role.WRITE, methods, paths)
        .withParameters(
            "refresh", "timeout", "wait_for_active_shards", "require_alias", Parameters.ROUTING);
  }

  private static Route createSingleRoute(String methods, String path) {
    return createRoute(methods, path).withParameters(CONDITION_PARAMETERS);
  }

  private CompletableFuture<RestResponse> indexDocument(RestRequest request) {
    Parameters.checkChoice(request, "op_type", "index", "create");
    boolean isCreate = "create".equals(request.findParameter("op_type"));
    return writeDocument(request, isCreate ? WriteKind.CREATE : WriteKind.INDEX);
  }

  private CompletableFuture<RestResponse> writeDocument(RestRequest request, WriteKind kind) {
    Options options = Options.read(request);
    String index = request.getPathVariable("index");
    if (!request.getIndexScope().allowsName(index)) {
      throw request.getIndexScope().createForbiddenException(index);
    }
    WriteBuilder builder = new WriteBuilder(kind, index);
    builder.id = request.findPathVariable("id");
    builder.ifSeqNo = request.findLong("if_seq_no");
    builder.ifPrimaryTerm = request.findLong("if_primary_term");
    builder.version = request.findLong("version");
    builder.versionType = request.findParameter("version_type");
    builder.sourceFilter = readSourceFilter(request);
    byte[] body = kind == WriteKind.DELETE ? request.getBody() : request.getRequiredBody();
    return startWrites(request, List.of(builder.build(body, 0, body.length)), options.timeout())
        .thenApply(
            outcomes ->
                WriteResponses.renderSingle(
                    outcomes.getFirst(), builder.sourceFilter, options.forcedRefresh()));
  }

  private CompletableFuture<RestResponse> writeBulk(RestRequest request) {
    long startNanos = System.nanoTime();
    Options options = Options.read(request);
    admissionCheck.accept(request.getBody());
    List<BulkItem> items =
        BulkParser.parse(
            request.getRequiredBody(),
            request.findPathVariable("index"),
            readSourceFilter(request),
            request.getMemoryAccount());
    IndexScope scope = request.getIndexScope();
    items.replaceAll(
        item ->
            scope.allowsName(item.index())
                ? item
                : new BulkItem.Invalid(
                    item.kind(),
                    item.index(),
                    item.id(),
                    scope.createForbiddenException(item.index())));
    List<WriteRequest> writes = new ArrayList<>(items.size());
    for (BulkItem item : items) {
      if (item instanceof BulkItem.Valid valid) {
        writes.add(valid.request());
      }
    }
    invalidItemCounter.accept(items.size() - writes.size());
    return startWrites(request, writes, options.timeout())
        .thenApply(
            outcomes ->
                WriteResponses.renderBulk(
                    items,
                    addInvalidItems(items, outcomes),
                    Responses.computeTookMillis(startNanos),
                    options.forcedRefresh()));
  }

  private static SourceFilter readSourceFilter(RestRequest request) {
    SourceFilter filter = request.hasParameters() ? Parameters.findSourceFilter(request) : null;
    return filter == null ? SourceFilter.NONE : filter;
  }

  private CompletableFuture<List<WriteOutcome>> startWrites(
      RestRequest request, List<WriteRequest> writes, Duration timeout) {
    Supplier<CompletableFuture<List<WriteOutcome>>> starter =
        () -> coordinator.write(writes, timeout, request.getIndexScope(), request::isDisconnected);
    return WriteCoordinator.isSlowToValidate(mapSupplier.get(), writes, request.getBody().length)
        ? request.startSlowWrite(starter)
        : starter.get();
  }

  /** Returns an outcome for each item, given those of the valid items. */
  private static List<WriteOutcome> addInvalidItems(
      List<BulkItem> items, List<WriteOutcome> outcomes) {
    if (outcomes.size() == items.size()) {
      return outcomes;
    }
    List<WriteOutcome> allOutcomes = new ArrayList<>(items.size());
    Iterator<WriteOutcome> remaining = outcomes.iterator();
    for (BulkItem item : items) {
      allOutcomes.add(
          item instanceof BulkItem.Invalid invalid
              ? new WriteOutcome.Failure(invalid.error())
              : remaining.next());
    }
    return allOutcomes;
  }
}
