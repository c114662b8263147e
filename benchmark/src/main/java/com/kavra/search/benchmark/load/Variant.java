package com.kavra.search.benchmark.load;

import com.kavra.search.benchmark.workload.Search;
import com.kavra.search.benchmark.workload.SearchGenerator;
import com.kavra.search.benchmark.workload.UpdateMix;
import java.util.Locale;

/** A traffic mix. Its rate counts searches a second, or updates if it has no searches. */
public enum Variant {
  /** The main job: simple searches, and two updates for each in bulk requests. */
  MAIN,
  /** The main job with no query text repeated. */
  DISTINCT,
  /** The main job with each score multiplied by a function of the listing's popularity. */
  POPULARITY,
  /** The main job with 2% wildcards, short prefixes and facet scans. */
  EXPENSIVE,
  /** The main job with 2% searches that look simple and scan much of the index. */
  DISGUISED,
  /** As {@link #EXPENSIVE}, but the client disconnects instead of waiting for those answers. */
  DISCONNECTING,
  /** The main job with 80% of updates changing the title. */
  TITLE_STORM,
  /** The main job with facets and later pages. */
  RESULT_PAGES,
  /** Fuzzy texts with a popularity boost, facets and highlights, category pages and completions. */
  STOREFRONT,
  /**
   * The main job with half of the searches on one brand, 30% of those with facets and later pages.
   */
  SALE,
  /** The main job with one request for each update. */
  SINGLE_DOCUMENT,
  SEARCHES_ALONE,
  EXPENSIVE_ALONE,
  UPDATES_ALONE,
  PRICE_STOCK_ALONE,
  SINGLE_DOCUMENT_ALONE;

  private static final int UPDATES_PER_SEARCH = 2;

  public String getName() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  public boolean hasSearches() {
    return this != UPDATES_ALONE && this != PRICE_STOCK_ALONE && this != SINGLE_DOCUMENT_ALONE;
  }

  /** Returns the updates a second that go with {@code rate}. */
  double getUpdateRate(double rate) {
    if (this == SEARCHES_ALONE || this == EXPENSIVE_ALONE) {
      return 0;
    }
    return hasSearches() ? rate * UPDATES_PER_SEARCH : rate;
  }

  boolean usesBulkRequests() {
    return this != SINGLE_DOCUMENT && this != SINGLE_DOCUMENT_ALONE;
  }

  double getExpensiveShare(LoadSettings settings) {
    return switch (this) {
      case EXPENSIVE, DISGUISED, DISCONNECTING -> settings.expensiveShare();
      case EXPENSIVE_ALONE -> 1;
      default -> 0;
    };
  }

  UpdateMix getUpdateMix() {
    return switch (this) {
      case TITLE_STORM -> UpdateMix.TITLE_STORM;
      case PRICE_STOCK_ALONE -> UpdateMix.PRICE_AND_STOCK;
      default -> UpdateMix.MARKETPLACE;
    };
  }

  Search generateSimpleSearch(SearchGenerator generator) {
    return switch (this) {
      case DISTINCT -> generator.generateDistinctSearch();
      case POPULARITY -> generator.generatePopularitySearch();
      case SALE -> generator.generateSaleSearch();
      case RESULT_PAGES -> generator.generateResultPage();
      case STOREFRONT -> generator.generateStorefrontSearch();
      default -> generator.generateSimpleSearch();
    };
  }

  public Search generateExpensiveSearch(SearchGenerator generator) {
    return this == DISGUISED
        ? generator.generateDisguisedExpensiveSearch()
        : generator.generateExpensiveSearch();
  }
}
