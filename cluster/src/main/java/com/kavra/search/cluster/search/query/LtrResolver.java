package com.kavra.search.cluster.search.query;

import com.google.common.collect.Lists;
import com.kavra.search.cluster.ranking.RankingSource;
import com.kavra.search.cluster.search.fanout.ReadScope;
import com.kavra.search.engine.search.ResumableTask;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.StoredRankingFile;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.query.LtrClause;
import com.kavra.search.model.query.WrappedQuery;
import com.kavra.search.model.ranking.RankingDefinition;
import com.kavra.search.model.ranking.RankingModel;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.model.search.SearchRequestParser;
import com.kavra.search.scheduler.CurrentTask;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the {@code sltr} queries of a search by the queries of their features, so that no shard
 * needs a feature set or a model.
 */
record LtrResolver(RankingSource source, ReadScope scope, ParsedSearch search) {
  /** A search without {@link ParsedSearch#ltrClauses}, and the models that it names. */
  record Resolution(ParsedSearch search, Map<String, RankingModel> modelsByName) {}

  /**
   * Completes in {@code scope}. A model never changes, but a feature set does, so only that needs
   * the latest map.
   */
  CompletableFuture<Resolution> resolveSearch(ClusterMap map) {
    map.checkSupports(FeatureVersion.V6, "the [sltr] query");
    return search.ltrClauses().stream()
            .allMatch(clause -> clause.hasModel() && findFile(map, clause) != null)
        ? loadDefinitions(map)
        : scope.confirmLatestMap().thenComposeAsync(this::loadDefinitions, scope);
  }

  private CompletableFuture<Resolution> loadDefinitions(ClusterMap map) {
    List<CompletableFuture<RankingDefinition>> loads = new ArrayList<>();
    for (LtrClause clause : search.ltrClauses()) {
      StoredRankingFile file = findFile(map, clause);
      if (file == null) {
        throw ErrorType.ILLEGAL_ARGUMENT.createException(
            "Unknown %s [%.300s]", clause.hasModel() ? "model" : "featureset", clause.storedName());
      }
      loads.add(source.obtainDefinition(file));
    }
    return scope.submitTaskAfter(
        CompletableFuture.allOf(loads.toArray(CompletableFuture[]::new)).handle((_, _) -> true),
        ResumableTask.fromStep(
            () -> replaceClauses(Lists.transform(loads, CompletableFuture::join))));
  }

  private Resolution replaceClauses(List<RankingDefinition> definitions) {
    Map<String, RankingModel> models = new HashMap<>();
    List<WrappedQuery> replacements = new ArrayList<>();
    int byteCount = search.json().length;
    for (LtrClause clause : search.ltrClauses()) {
      RankingDefinition definition = definitions.get(replacements.size());
      if (definition instanceof RankingModel model) {
        models.put(clause.storedName(), model);
      }
      WrappedQuery replacement =
          clause.createReplacement(
              definition.getFeatureSet().renderQueries(clause.params(), clause.activeFeatures()));
      byteCount += replacement.json().length;
      SearchRequestParser.checkBodySize(byteCount);
      CurrentTask.reserveMemory(Json.estimateParsedBytes(replacement.json()));
      replacements.add(replacement);
    }
    return new Resolution(search.replaceLtrClauses(replacements), models);
  }

  private static @Nullable StoredRankingFile findFile(ClusterMap map, LtrClause clause) {
    return map.getRankingFiles()
        .get(
            (clause.hasModel() ? StoredRankingFile.Kind.MODEL : StoredRankingFile.Kind.FEATURESET)
                .formatKey(clause.storedName()));
  }
}
