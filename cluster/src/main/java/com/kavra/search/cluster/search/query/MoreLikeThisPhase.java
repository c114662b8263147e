package com.kavra.search.cluster.search.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.kavra.search.cluster.search.IndexTarget;
import com.kavra.search.cluster.search.SearchResponse;
import com.kavra.search.cluster.search.fanout.ReadPlan;
import com.kavra.search.cluster.search.fanout.ReadScope;
import com.kavra.search.cluster.search.serving.Futures;
import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.engine.search.similar.TermSelector;
import com.kavra.search.engine.search.suggest.CountSource;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.query.MoreLikeThis;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.model.search.PointInTimeReference;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Replaces the {@code more_like_this} queries of a search by their terms, so that every shard of an
 * index searches the same ones. It reads only the searched indices. Confined to the search's scope.
 */
record MoreLikeThisPhase(
    QueryService service, ReadScope scope, ParsedSearch search, List<ReadPlan> plans) {
  /** The indices of the examples. An alias filter restricts the hits, but not the examples. */
  record ExampleTarget(String expression, @Nullable PointInTimeReference pointInTime)
      implements IndexTarget {
    @Override
    public @Nullable PointInTimeReference findPointInTime() {
      return pointInTime;
    }
  }

  /**
   * Returns the search of each of {@code plans}. {@code target} is that of the client's request.
   */
  CompletableFuture<List<ParsedSearch>> rewriteSearch(IndexTarget target) {
    if (search.request().isDerived() && !search.request().sort().isEmpty()) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "a scroll or a by-query request does not support [more_like_this], whose terms would change between pages; use a point in time");
    }

    return fetchExamples(target)
        .thenComposeAsync(
            sources ->
                Futures.collectUntilFailure(
                    plans.stream().map(plan -> rewriteForIndex(plan, sources)).toList()),
            scope);
  }

  private CompletableFuture<ParsedSearch> rewriteForIndex(
      ReadPlan plan, ImmutableListMultimap<MoreLikeThis.Reference, byte[]> sources) {
    CountSource counts = service.getStatistics().openCounts(scope, plan);
    List<CompletableFuture<ObjectNode>> queries = new ArrayList<>();
    for (MoreLikeThis.Clause clause : search.moreLikeThisClauses()) {
      queries.add(
          counts
              .runOnWorker(() -> new TermSelector(clause, plan.index().schema(), sources::get))
              .thenCompose(selector -> createQuery(counts, selector)));
    }
    return Futures.collectUntilFailure(queries)
        .thenCompose(
            replacements -> counts.runOnWorker(() -> search.replaceMoreLikeThis(replacements)));
  }

  private static CompletableFuture<ObjectNode> createQuery(
      CountSource counts, TermSelector selector) {
    List<StatisticsKey> keys = selector.getKeys();
    return counts
        .runOnWorker(selector::listDistinctKeys)
        .thenCompose(counts::countKeysAndDocuments)
        .thenCompose(
            counted ->
                counts.runOnWorker(
                    () ->
                        selector.createQuery(
                            counted.table().getValues(keys), counted.documentCount())));
  }

  private CompletableFuture<ImmutableListMultimap<MoreLikeThis.Reference, byte[]>> fetchExamples(
      IndexTarget target) {
    Map<MoreLikeThis.Reference, List<String>> indexNames = new LinkedHashMap<>();
    for (MoreLikeThis.Clause clause : search.moreLikeThisClauses()) {
      clause
          .query()
          .listReferences()
          .forEach(reference -> indexNames.put(reference, resolveIndexNames(reference)));
    }
    if (indexNames.isEmpty() || plans.isEmpty()) {
      return completedFuture(ImmutableListMultimap.of());
    }
    ObjectNode body =
        Json.MAPPER
            .createObjectNode()
            .put("size", indexNames.size() * plans.size())
            .put("track_total_hits", false);
    indexNames
        .keySet()
        .forEach(reference -> body.withArray("/query/ids/values").add(reference.id()));
    String expression =
        indexNames.values().stream()
            .flatMap(List::stream)
            .distinct()
            .collect(Collectors.joining(","));
    CompletableFuture<SearchResponse> response =
        service.search(
            new ExampleTarget(expression, target.findPointInTime()),
            ParsedSearch.parseDerived(body),
            scope.getMemoryAccount());
    scope.runOnClose(() -> response.cancel(false));
    return response.thenApply(
        examples -> {
          var sources = ImmutableListMultimap.<MoreLikeThis.Reference, byte[]>builder();
          var hitsById = Multimaps.index(examples.hits(), hit -> hit.document().id());
          indexNames.forEach(
              (reference, names) -> {
                for (SearchResponse.Hit hit : hitsById.get(reference.id())) {
                  if (names.contains(hit.index()) && hit.document().source() != null) {
                    sources.put(reference, hit.document().source());
                  }
                }
              });
          return sources.build();
        });
  }

  private List<String> resolveIndexNames(MoreLikeThis.Reference reference) {
    List<String> searched = Lists.transform(plans, plan -> plan.index().name());
    if (reference.index() == null) {
      return searched;
    }
    List<String> names =
        plans.stream()
            .map(ReadPlan::index)
            .filter(
                index ->
                    index.name().equals(reference.index())
                        || index.aliases().contains(reference.index()))
            .map(IndexMetadata::name)
            .toList();
    if (names.isEmpty()) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "[_index] in [more_like_this] must be a searched index or its alias, got [%s]; send another document in [doc]",
          reference.index());
    }
    return names;
  }
}
