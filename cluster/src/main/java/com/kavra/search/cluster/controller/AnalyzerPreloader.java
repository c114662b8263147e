package com.kavra.search.cluster.controller;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.util.concurrent.MoreExecutors;
import com.kavra.search.engine.analysis.IndexAnalyzers;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.mapping.AnalysisSettings;
import com.kavra.search.model.mapping.AnalyzerSizes;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/**
 * Builds the analyzers that {@link SchemaChangePlanner} validates, on the file executor. A long
 * synonym list takes seconds, for which the control executor must not stop. Errors are left to the
 * planner, whose map may be newer.
 */
final class AnalyzerPreloader {
  private final ControllerContext context;

  /** Runs one build at a time, which bounds their heap. */
  private final Executor buildExecutor;

  AnalyzerPreloader(ControllerContext context) {
    this.context = context;
    buildExecutor = MoreExecutors.newSequentialExecutor(context.environment().fileExecutor());
  }

  /** Completes on the control executor. The analyzers stay cached while the result is reachable. */
  CompletableFuture<List<AnalysisSettings>> buildAnalyzers(ControllerRequest request) {
    List<AnalysisSettings> settings;
    try {
      settings =
          streamSettings(context.getMap(), request)
              .filter(analysis -> !analysis.isEmpty())
              .toList();
      DefinitionLimits.PROCESS.checkRoomForAnalyzers(
          context.getMap(),
          settings.stream().mapToLong(AnalyzerSizes::estimateExpansionBytes).sum()
              - estimateExistingBytes(context.getMap(), request));
    } catch (KavraException _) {
      return completedFuture(List.of());
    }
    return settings.isEmpty()
        ? completedFuture(settings)
        : CompletableFuture.runAsync(
                () -> settings.forEach(IndexAnalyzers::forSettings), buildExecutor)
            .handleAsync((_, _) -> settings, context.getExecutor());
  }

  /** Returns what the analyzers of the indices of {@code request} count before it. */
  private static long estimateExistingBytes(ClusterMap map, ControllerRequest request) {
    Stream<AnalysisSettings> settings =
        switch (request) {
          case ControllerRequest.CreateIndex _ -> Stream.empty();
          case ControllerRequest.UpdateSettings update ->
              map.getNameResolver().resolveExpression(update.expression()).stream()
                  .map(index -> index.schema().analysis());
          default -> streamSettings(map, request);
        };
    return settings.mapToLong(AnalyzerSizes::estimateExpansionBytes).sum();
  }

  private static Stream<AnalysisSettings> streamSettings(
      ClusterMap map, ControllerRequest request) {
    return switch (request) {
      case ControllerRequest.CreateIndex create -> Stream.of(create.index().schema().analysis());
      case ControllerRequest.UpdateSettings update ->
          map.getNameResolver().resolveExpression(update.expression()).stream()
              .map(index -> index.schema().mergeAnalysis(update.update()));
      case ControllerRequest.PutMapping put ->
          map.getNameResolver().resolveExpression(put.expression()).stream()
              .map(index -> index.schema().analysis());
      case ControllerRequest.AddDynamicFields add ->
          Stream.ofNullable(map.findIndex(add.indexId())).map(index -> index.schema().analysis());
      default -> Stream.empty();
    };
  }
}
