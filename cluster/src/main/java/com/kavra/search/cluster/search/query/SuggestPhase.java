package com.kavra.search.cluster.search.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.cluster.search.SearchResponse;
import com.kavra.search.cluster.search.fanout.ReadScope;
import com.kavra.search.cluster.search.statistics.StatisticsService;
import com.kavra.search.engine.search.ResumableTask;
import com.kavra.search.engine.search.suggest.Suggester;
import com.kavra.search.engine.search.suggest.SuggestionEntry;
import com.kavra.search.model.search.Suggestion;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Adds the results of {@code suggest} to a response, one after another. Confined to the search's
 * scope.
 */
record SuggestPhase(ReadScope scope, StatisticsService statistics, List<SearchedIndex> indices) {
  private static final long CORRECTION_BYTES = 256;

  CompletableFuture<SearchResponse> addSuggestions(
      List<Suggestion> suggestions, SearchResponse response) {
    Map<Suggestion, List<SuggestionEntry>> results = new LinkedHashMap<>();
    CompletableFuture<?> previous = completedFuture(null);
    for (Suggestion suggestion : suggestions) {
      for (SearchedIndex index : indices) {
        previous =
            previous
                .thenCompose(_ -> analyzeText(suggestion, index))
                .thenCompose(Suggester::findCorrections)
                .thenAccept(
                    entries -> {
                      scope
                          .getMemoryAccount()
                          .reserve(
                              CORRECTION_BYTES
                                  * entries.stream()
                                      .mapToLong(entry -> 1 + entry.corrections().size())
                                      .sum());
                      results.merge(
                          suggestion,
                          entries,
                          (left, right) -> SuggestionEntry.mergeEntries(suggestion, left, right));
                    });
      }
    }
    return previous.thenApply(_ -> response.withSuggestions(results));
  }

  private CompletableFuture<Suggester> analyzeText(Suggestion suggestion, SearchedIndex index) {
    return scope.submitTask(
        ResumableTask.fromStep(
            () ->
                new Suggester(
                    suggestion,
                    index.plan().index().schema(),
                    statistics.openCounts(scope, index.plan()))));
  }
}
