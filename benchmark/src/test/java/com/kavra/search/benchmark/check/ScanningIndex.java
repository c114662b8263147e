package com.kavra.search.benchmark.check;

import com.kavra.search.benchmark.check.NaiveScorer.Field;
import com.kavra.search.benchmark.http.Json;
import com.kavra.search.benchmark.workload.Listing;
import com.kavra.search.benchmark.workload.Search;
import com.kavra.search.benchmark.workload.TextQuery;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Builds correct responses from a list of listings, for tests to corrupt. */
record ScanningIndex(List<Listing> listings) {
  ObjectNode answerSearch(Search search) {
    ToDoubleFunction<Listing> score = createScoreFunction((TextQuery.Words) search.query());
    List<Listing> matches =
        listings.stream()
            .filter(new NaiveMatcher(search)::matchesQuery)
            .sorted(
                Comparator.comparingInt(search.sort()::getAscendingKey)
                    .thenComparingDouble(listing -> -score.applyAsDouble(listing)))
            .toList();
    ObjectNode response = createResponse(matches.size());
    ArrayNode hits = response.withArray("/hits/hits");
    for (Listing listing : matches.stream().skip(search.from()).limit(search.size()).toList()) {
      ObjectNode hit =
          hits.addObject().put("_id", listing.getId()).put("_score", score.applyAsDouble(listing));
      hit.set("_source", Json.MAPPER.readTree(listing.toJson()));
      hit.putArray("sort").add(listing.priceCents() / 100.0);
    }
    addTerms(response, "brand", matches, listing -> Listing.formatBrand(listing.brand()));
    addTerms(response, "category", matches, listing -> Listing.formatCategory(listing.category()));
    addTerms(
        response, "condition", matches, listing -> Listing.CONDITIONS.get(listing.condition()));
    int[] bounds = {0, 1_000, 5_000, 20_000, Integer.MAX_VALUE};
    for (int bucket = 0; bucket < bounds.length - 1; bucket++) {
      int lower = bounds[bucket];
      int upper = bounds[bucket + 1];
      long count =
          matches.stream()
              .filter(match -> match.priceCents() >= lower && match.priceCents() < upper)
              .count();
      response.withArray("/aggregations/price/buckets").addObject().put("doc_count", count);
    }
    return response;
  }

  ObjectNode answerTotals() {
    ObjectNode response = createResponse(listings.size());
    response
        .withObject("/aggregations/price")
        .put("value", listings.stream().mapToLong(Listing::priceCents).sum() / 100.0);
    response
        .withObject("/aggregations/stock")
        .put("value", listings.stream().mapToLong(Listing::stock).sum());
    response
        .withObject("/aggregations/popularity")
        .put("value", listings.stream().mapToLong(Listing::popularity).sum());
    return response;
  }

  private ToDoubleFunction<Listing> createScoreFunction(TextQuery.Words query) {
    double titleLength =
        listings.stream().mapToInt(listing -> listing.title().getLength()).average().orElseThrow();
    Field title = new Field(true, titleLength);
    NaiveScorer scorer = new NaiveScorer(query, Search.Sort.RELEVANCE, title, title);
    int[] frequencies = scorer.createDocumentFrequencies();
    listings.forEach(listing -> scorer.addDocumentFrequencies(listing, frequencies));
    return listing -> scorer.computeScore(listing, frequencies, listings.size());
  }

  private static ObjectNode createResponse(int total) {
    ObjectNode response = Json.MAPPER.createObjectNode().put("timed_out", false);
    response.putObject("_shards").put("failed", 0);
    response.withObject("/hits/total").put("value", total).put("relation", "eq");
    return response;
  }

  private static void addTerms(
      ObjectNode response, String name, List<Listing> matches, Function<Listing, String> key) {
    ArrayNode buckets = response.withArray("/aggregations/" + name + "/buckets");
    matches.stream().collect(Collectors.groupingBy(key, Collectors.counting())).entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(Search.FACET_SIZE)
        .forEach(
            entry ->
                buckets.addObject().put("key", entry.getKey()).put("doc_count", entry.getValue()));
  }
}
