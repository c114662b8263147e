package com.kavra.search.benchmark.check;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Ints;
import com.kavra.search.benchmark.workload.Listing;
import com.kavra.search.benchmark.workload.Search;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** The exact facet counts of the listings that match one search. Confined to one thread. */
final class FacetCounts {
  /** The counts as plain values. */
  record Tally(
      Map<String, Integer> brands,
      Map<String, Integer> categories,
      Map<String, Integer> conditions,
      List<Integer> priceBuckets) {}

  private final Multiset<String> brands = HashMultiset.create();
  private final Multiset<String> categories = HashMultiset.create();
  private final Multiset<String> conditions = HashMultiset.create();
  private final int[] priceBuckets = new int[Search.PRICE_FACET_BOUNDS_CENTS.size() + 1];

  void addListing(Listing listing) {
    brands.add(Listing.formatBrand(listing.brand()));
    categories.add(Listing.formatCategory(listing.category()));
    conditions.add(Listing.CONDITIONS.get(listing.condition()));
    int bucket = 0;
    for (int bound : Search.PRICE_FACET_BOUNDS_CENTS) {
      bucket += listing.priceCents() >= bound ? 1 : 0;
    }
    priceBuckets[bucket]++;
  }

  Tally getTally() {
    return new Tally(
        getCounts(brands), getCounts(categories), getCounts(conditions), Ints.asList(priceBuckets));
  }

  void addTally(Tally tally) {
    tally.brands().forEach(brands::add);
    tally.categories().forEach(categories::add);
    tally.conditions().forEach(conditions::add);
    Arrays.setAll(priceBuckets, bucket -> priceBuckets[bucket] + tally.priceBuckets().get(bucket));
  }

  private static Map<String, Integer> getCounts(Multiset<String> values) {
    return Maps.asMap(values.elementSet(), values::count);
  }

  void checkAggregations(Search search, JsonNode aggregations, CheckResults results) {
    checkTerms(search, aggregations.path("brand"), brands, results);
    checkTerms(search, aggregations.path("category"), categories, results);
    checkTerms(search, aggregations.path("condition"), conditions, results);
    JsonNode buckets = aggregations.at("/price/buckets");
    int[] actual = buckets.valueStream().mapToInt(FacetCounts::getDocumentCount).toArray();
    results.recordCheck(
        Check.FACETS,
        Arrays.equals(actual, priceBuckets),
        () ->
            ResponseChecker.describe(
                search,
                "price buckets %s, expected %s".formatted(buckets, Arrays.toString(priceBuckets))));
  }

  /** Counts may fall short only by the error bound that the response itself declares. */
  private static void checkTerms(
      Search search, JsonNode facet, Multiset<String> counts, CheckResults results) {
    List<Multiset.Entry<String>> expected =
        counts.entrySet().stream()
            .sorted(Comparator.comparingInt(entry -> -entry.getCount()))
            .limit(Search.FACET_SIZE)
            .toList();
    int errorBound = facet.path("doc_count_error_upper_bound").asInt(0);
    JsonNode buckets = facet.path("buckets");
    boolean isCorrect = buckets.size() == expected.size();
    for (int rank = 0; isCorrect && rank < expected.size(); rank++) {
      int count = getDocumentCount(buckets.get(rank));
      int shortfall = counts.count(buckets.get(rank).path("key").asString("")) - count;
      isCorrect =
          shortfall >= 0
              && shortfall <= errorBound
              && expected.get(rank).getCount() - count <= errorBound;
    }
    results.recordCheck(
        Check.FACETS,
        isCorrect,
        () ->
            ResponseChecker.describe(
                search, "buckets %s, expected %s".formatted(buckets, expected)));
  }

  private static int getDocumentCount(JsonNode bucket) {
    return bucket.path("doc_count").asInt(-1);
  }
}
