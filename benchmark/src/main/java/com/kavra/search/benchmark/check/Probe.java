package com.kavra.search.benchmark.check;

import com.kavra.search.benchmark.check.ResponseChecker.Hit;
import com.kavra.search.benchmark.workload.Filter;
import com.kavra.search.benchmark.workload.Listing;
import com.kavra.search.benchmark.workload.Search;
import com.kavra.search.benchmark.workload.TextQuery;
import java.util.List;

/**
 * A search for one listing and the hits that it must return. A live listing is searched by its
 * title, price and stock, so that the inverted index and the filters are tested with the source.
 */
public record Probe(Search search, List<Listing> expectedListings) {
  public static Probe expectListing(Listing listing) {
    return new Probe(
        createSearch(
            new TextQuery.Words(TextQuery.Mode.TITLE_PHRASE, listing.title()),
            new Filter.Id(listing.number()),
            new Filter.PriceRange(listing.priceCents(), listing.priceCents()),
            new Filter.MinimumStock(listing.stock())),
        List.of(listing));
  }

  public static Probe expectDeleted(long number) {
    return new Probe(createSearch(new TextQuery.MatchAll(), new Filter.Id(number)), List.of());
  }

  /** Records under {@code check} whether {@code hits} are the expected ones. */
  public void checkHits(List<Hit> hits, Check check, CheckResults results) {
    List<Listing> actual = hits.stream().map(Hit::listing).toList();
    results.recordCheck(
        check,
        actual.equals(expectedListings),
        () ->
            ResponseChecker.describe(
                search,
                "hits %s, expected %s".formatted(summarize(actual), summarize(expectedListings))));
  }

  static List<String> summarize(List<Listing> listings) {
    return listings.stream()
        .map(
            listing ->
                "%s (priceCents %d, stock %d, popularity %d, title '%s')"
                    .formatted(
                        listing.getId(),
                        listing.priceCents(),
                        listing.stock(),
                        listing.popularity(),
                        listing.title()))
        .toList();
  }

  private static Search createSearch(TextQuery query, Filter... filters) {
    return new Search(
        query, List.of(filters), Search.Sort.RELEVANCE, 0, 10, Search.HitCount.DEFAULT, false);
  }
}
