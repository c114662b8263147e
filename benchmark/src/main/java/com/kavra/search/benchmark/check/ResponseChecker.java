package com.kavra.search.benchmark.check;

import com.kavra.search.benchmark.http.Json;
import com.kavra.search.benchmark.workload.Listing;
import com.kavra.search.benchmark.workload.ListingGenerator;
import com.kavra.search.benchmark.workload.Search;
import com.kavra.search.benchmark.workload.Text;
import com.kavra.search.benchmark.workload.TextQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Checks what must hold for any search response while writes are in flight. Thread-safe. */
public final class ResponseChecker {
  /** A hit, with the version of the listing that the response holds. */
  public record Hit(Listing listing, double score) {}

  /** A well-formed response. */
  public record CheckedResponse(JsonNode json, List<Hit> hits) {}

  private final ListingGenerator listings;
  private final CheckResults results;

  public ResponseChecker(ListingGenerator listings, CheckResults results) {
    this.listings = listings;
    this.results = results;
  }

  /** Checks the body of a 200 response. Returns it parsed, unless it is malformed or partial. */
  public Optional<CheckedResponse> checkResponse(Search search, byte[] body) {
    try {
      JsonNode json = Json.MAPPER.readTree(body);
      if (json.required("timed_out").booleanValue()
          || json.requiredAt("/_shards/failed").intValue() > 0) {
        throw new IllegalArgumentException("partial results, _shards: " + json.get("_shards"));
      }
      List<Hit> hits = new ArrayList<>();
      for (JsonNode hit : json.requiredAt("/hits/hits")) {
        hits.add(checkHit(search, hit));
      }
      checkPage(search, json.at("/hits/total"), hits);
      results.recordCheck(Check.COMPLETE_RESPONSE, true, () -> "");
      return Optional.of(new CheckedResponse(json, hits));
    } catch (JacksonException | IllegalArgumentException | IndexOutOfBoundsException e) {
      results.recordCheck(Check.COMPLETE_RESPONSE, false, () -> describe(search, e.toString()));
      return Optional.empty();
    }
  }

  static String describe(Search search, String problem) {
    return problem + " in the response to " + search.toJson();
  }

  private Hit checkHit(Search search, JsonNode hit) {
    String id = hit.required("_id").stringValue();
    JsonNode source = hit.required("_source");
    Listing listing =
        listings
            .generateListing(Listing.parseId(id))
            .withTitle(Text.parseWords(source.required("title").stringValue()))
            .withNumbers(
                (int) Math.round(source.required("price").doubleValue() * 100),
                source.required("stock").intValue(),
                source.required("popularity").intValue());
    results.recordCheck(
        Check.SOURCE,
        Json.MAPPER.readTree(listing.toJson()).equals(source),
        () -> "hit %s has _source %s, expected %s".formatted(id, source, listing.toJson()));
    checkHighlight(search, listing.title(), hit);
    NaiveMatcher matcher = new NaiveMatcher(search);
    results.recordCheck(
        Check.HIT_MATCHES,
        matcher.matchesQuery(listing) && matcher.matchesPostFilters(listing),
        () -> describe(search, "hit %s does not match: %s".formatted(id, source)));
    if (search.sort().isByScore()) {
      return new Hit(listing, hit.required("_score").doubleValue());
    }
    String field = search.sort() == Search.Sort.POPULARITY_DESCENDING ? "popularity" : "price";
    double sortValue = hit.requiredAt("/sort/0").doubleValue();
    results.recordCheck(
        Check.ORDER,
        sortValue == source.required(field).doubleValue(),
        () ->
            describe(
                search,
                "hit %s has sort value %s but %s %s"
                    .formatted(id, sortValue, field, source.get(field))));
    return new Hit(listing, 0);
  }

  private void checkHighlight(Search search, Text title, JsonNode hit) {
    if (search.query() instanceof TextQuery.FuzzyWords words) {
      String expected = new NaiveFuzzyMatcher(words).highlightText(title);
      String actual = hit.at("/highlight/title/0").asString(title.toString());
      results.recordCheck(
          Check.HIGHLIGHT,
          actual.equals(expected),
          () -> describe(search, "highlight [%s], expected [%s]".formatted(actual, expected)));
    }
  }

  private void checkPage(Search search, JsonNode total, List<Hit> hits) {
    List<String> ids = hits.stream().map(hit -> hit.listing().getId()).toList();
    results.recordCheck(
        Check.NO_DUPLICATE,
        ids.stream().distinct().count() == ids.size(),
        () -> describe(search, "duplicate id among " + ids));
    results.recordCheck(
        Check.ORDER, isOrdered(search.sort(), hits), () -> describe(search, "wrong order " + ids));
    boolean isCountConsistent =
        search.hitCount() == Search.HitCount.NONE
            ? hits.size() <= search.size()
            : hits.size() == computePageSize(search, total.required("value").longValue());
    results.recordCheck(
        Check.COUNT,
        isCountConsistent,
        () -> describe(search, "%d hits with total %s".formatted(hits.size(), total)));
  }

  static int computePageSize(Search search, long matchCount) {
    return Math.clamp(matchCount - search.from(), 0, search.size());
  }

  private static boolean isOrdered(Search.Sort sort, List<Hit> hits) {
    for (int rank = 1; rank < hits.size(); rank++) {
      Hit previous = hits.get(rank - 1);
      Hit current = hits.get(rank);
      if (previous.score() < current.score()
          || sort.getAscendingKey(previous.listing()) > sort.getAscendingKey(current.listing())) {
        return false;
      }
    }
    return true;
  }
}
