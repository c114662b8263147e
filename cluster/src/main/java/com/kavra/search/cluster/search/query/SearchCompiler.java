package com.kavra.search.cluster.search.query;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.MapMaker;
import com.kavra.search.cluster.search.IndexTarget;
import com.kavra.search.cluster.search.fanout.ReadScope;
import com.kavra.search.engine.analysis.IndexAnalyzers;
import com.kavra.search.engine.search.CompiledSearch;
import com.kavra.search.engine.search.ResumableTask;
import com.kavra.search.engine.search.aggregation.FallbackFields;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.document.ParsingCost;
import com.kavra.search.model.mapping.AnalysisSettings;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.scheduler.CurrentTask;
import com.kavra.search.scheduler.InlineStep;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.scheduler.overload.FloodDetector;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Compiles the searches that this node coordinates (I12). A short search takes microseconds, and is
 * compiled on the calling I/O thread. Analyzers, field patterns and regular expressions can make
 * that seconds, so a slow {@link InlineStep} starts again on a worker. While many are slow, the
 * searches of that index start there. Thread-safe.
 */
final class SearchCompiler {
  private static final int MAX_INLINE_BYTES = 1024;
  private static final long SLOW_COMPILATION_NANOS = 500_000;

  /** An ordinary search needs less, and is spared the reservation. */
  private static final long MAX_UNRESERVED_BYTES = 8192;

  /** The search of one index, and the JSON from which other nodes compile it. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record IndexSearch(CompiledSearch compiled, byte[] json, @Nullable String aliasFilter) {}

  private final SerialExecutor clock;
  private final FloodDetector slowIndices;
  private final Executor blockingExecutor;
  private final Map<AnalysisSettings, CompletableFuture<Void>> analyzerBuilds =
      new MapMaker().weakKeys().makeMap();

  SearchCompiler(SerialExecutor clock, Executor blockingExecutor) {
    this.blockingExecutor = blockingExecutor;
    this.clock = clock;
    slowIndices = new FloodDetector(/* workerCount= */ 1, clock.getMonotonicNanos());
  }

  /**
   * Returns {@code search} compiled for each of {@code indices}. {@code indexSearches} gives its
   * form for each position in that list.
   */
  CompletableFuture<List<IndexSearch>> compileSearch(
      ReadScope scope,
      IndexTarget target,
      ParsedSearch search,
      IntFunction<ParsedSearch> indexSearches,
      List<IndexMetadata> indices,
      long nowMillis) {
    int shape = indices.isEmpty() ? 0 : indices.getFirst().id().hashCode();
    long startNanos = clock.getMonotonicNanos();
    Supplier<List<IndexSearch>> step =
        () -> compileForEachIndex(scope, target, search, indexSearches, indices, nowMillis);
    CompletableFuture<Void> pendingBuild = startAnalyzerBuilds(indices);
    if (pendingBuild != null) {
      return scope.submitTaskAfter(pendingBuild, ResumableTask.fromStep(step));
    }
    if (CurrentTask.isChargedTo(scope.getMemoryAccount())) {
      // The request's task knows nothing of this search's deadline.
      return CompletableFuture.completedFuture(CurrentTask.callCancellably(scope::isClosed, step));
    }
    if ((long) search.json().length * indices.size() > MAX_INLINE_BYTES
        || Iterables.any(
            indices, index -> ParsingCost.isSlow(index.schema().mapping(), search.json().length))
        || slowIndices.isFlooding(() -> shape, startNanos)) {
      return scope.submitTask(ResumableTask.fromStep(step));
    }
    try {
      List<IndexSearch> compiled =
          InlineStep.tryCall(
              clock::getMonotonicNanos, () -> CurrentTask.callCancellably(scope::isClosed, step));
      return compiled == null
          ? scope.submitTask(ResumableTask.fromStep(step))
          : CompletableFuture.completedFuture(compiled);
    } finally {
      long endNanos = clock.getMonotonicNanos();
      if (endNanos - startNanos > SLOW_COMPILATION_NANOS) {
        slowIndices.recordLongSlice(shape, endNanos - startNanos, endNanos);
      }
    }
  }

  /**
   * Builds the analyzers of {@code indices} one after another, or returns null if all are built. A
   * synonym list takes seconds, for which a waiting thread would stall the searches of other
   * indices.
   */
  private @Nullable CompletableFuture<Void> startAnalyzerBuilds(List<IndexMetadata> indices) {
    for (IndexMetadata index : indices) {
      AnalysisSettings analysis = index.schema().analysis();
      if (analysis.isEmpty()) {
        continue;
      }
      CompletableFuture<Void> build =
          analyzerBuilds.computeIfAbsent(
              analysis,
              _ ->
                  CompletableFuture.runAsync(
                      () -> IndexAnalyzers.forSettings(analysis), blockingExecutor));
      if (!build.isDone()) {
        return build.thenCompose(_ -> requireNonNullElse(startAnalyzerBuilds(indices), build));
      }
    }
    return null;
  }

  private static List<IndexSearch> compileForEachIndex(
      ReadScope scope,
      IndexTarget target,
      ParsedSearch search,
      IntFunction<ParsedSearch> indexSearches,
      List<IndexMetadata> indices,
      long nowMillis) {
    List<IndexSearch> searches = new ArrayList<>(indices.size());
    FallbackFields fallbackFields =
        FallbackFields.selectFields(
            search.request(), Lists.transform(indices, index -> index.schema().mapping()));
    for (IndexMetadata index : indices) {
      CurrentTask.pollPreemption();
      String aliasFilter = target.findAliasFilter(index);
      ParsedSearch rewritten =
          IndexSearchRewriter.rewriteSearch(
              indexSearches.apply(searches.size()), index.settings(), aliasFilter);
      CompiledSearch compiled =
          CompiledSearch.compile(
              rewritten.request(), index.id(), index.schema(), fallbackFields, nowMillis);
      // The values of the first copy are reserved with the body.
      long byteCount =
          compiled.estimateMemoryBytes()
              + (searches.isEmpty() && aliasFilter == null
                  ? 0
                  : Json.estimateParsedBytes(rewritten.json()));
      if (byteCount > MAX_UNRESERVED_BYTES || !searches.isEmpty()) {
        scope.reserveTemporarily(byteCount);
      }
      searches.add(new IndexSearch(compiled, rewritten.json(), aliasFilter));
    }
    return searches;
  }
}
