package com.kavra.search.benchmark.workload;

import java.util.List;

/**
 * A search request in a form that a checker can evaluate. {@link #toJson} gives its body.
 *
 * @param postFilters the selected facet values, which restrict the hits but not the facets
 */
public record Search(
    TextQuery query,
    List<Filter> filters,
    Sort sort,
    int from,
    int size,
    HitCount hitCount,
    boolean hasFacets,
    List<Filter> postFilters) {

  /** The number of buckets in each terms facet. */
  public static final int FACET_SIZE = 10;

  /** The boundaries between the buckets of the price facet. */
  public static final List<Integer> PRICE_FACET_BOUNDS_CENTS = List.of(1_000, 5_000, 20_000);

  private static final String FACETS_JSON =
      """
      ,"aggs":{"brand":{"terms":{"field":"brand"}},"category":{"terms":{"field":"category"}},\
      "condition":{"terms":{"field":"condition"}},"price":{"range":{"field":"price","ranges":\
      [{"to":10},{"from":10,"to":50},{"from":50,"to":200},{"from":200}]}}}""";

  private static final String HIGHLIGHT_JSON =
      ",\"highlight\":{\"fields\":{\"title\":{\"number_of_fragments\":0}}}";

  /** Creates a search without post filters. */
  public Search(
      TextQuery query,
      List<Filter> filters,
      Sort sort,
      int from,
      int size,
      HitCount hitCount,
      boolean hasFacets) {
    this(query, filters, sort, from, size, hitCount, hasFacets, List.of());
  }

  /** The order of the hits. Every field here is one that updates change. */
  public enum Sort {
    RELEVANCE(""),
    /** BM25 times {@code log10(1 + popularity)}. */
    RELEVANCE_TIMES_POPULARITY(""),
    PRICE_ASCENDING(",\"sort\":[{\"price\":\"asc\"}]"),
    PRICE_DESCENDING(",\"sort\":[{\"price\":\"desc\"}]"),
    POPULARITY_DESCENDING(",\"sort\":[{\"popularity\":\"desc\"}]");

    private final String json;

    Sort(String json) {
      this.json = json;
    }

    public boolean isByScore() {
      return json.isEmpty();
    }

    /** Returns a key that ascends in this order. It is constant if the order is by score. */
    public int getAscendingKey(Listing listing) {
      return switch (this) {
        case RELEVANCE, RELEVANCE_TIMES_POPULARITY -> 0;
        case PRICE_ASCENDING -> listing.priceCents();
        case PRICE_DESCENDING -> -listing.priceCents();
        case POPULARITY_DESCENDING -> -listing.popularity();
      };
    }
  }

  /** The value of {@code track_total_hits}. */
  public enum HitCount {
    NONE(",\"track_total_hits\":false"),
    /** Exact up to 10,000. */
    DEFAULT(""),
    EXACT(",\"track_total_hits\":true");

    private final String json;

    HitCount(String json) {
      this.json = json;
    }
  }

  /** Returns whether the matching words of each title are marked. */
  public boolean hasHighlights() {
    return query instanceof TextQuery.FuzzyWords;
  }

  public String toJson() {
    StringBuilder json = new StringBuilder(320).append("{\"query\":");
    if (sort == Sort.RELEVANCE_TIMES_POPULARITY) {
      appendFilteredQuery(json.append("{\"function_score\":{\"query\":"));
      json.append(",\"field_value_factor\":{\"field\":\"popularity\",\"modifier\":\"log1p\"}}}");
    } else {
      appendFilteredQuery(json);
    }
    if (!postFilters.isEmpty()) {
      appendFilters(json.append(",\"post_filter\":{\"bool\":{"), postFilters);
    }
    json.append(hasHighlights() ? HIGHLIGHT_JSON : "");
    if (from > 0) {
      json.append(",\"from\":").append(from);
    }
    json.append(",\"size\":").append(size).append(sort.json).append(hitCount.json);
    return json.append(hasFacets ? FACETS_JSON : "").append('}').toString();
  }

  private void appendFilteredQuery(StringBuilder json) {
    if (filters.isEmpty()) {
      query.appendJson(json);
    } else {
      query.appendJson(json.append("{\"bool\":{\"must\":["));
      appendFilters(json.append("],"), filters);
    }
  }

  /** Ends a {@code bool} query with {@code clauses}. */
  private static void appendFilters(StringBuilder json, List<Filter> clauses) {
    json.append("\"filter\":[");
    for (Filter filter : clauses) {
      filter.appendJson(json);
      json.append(',');
    }
    json.setCharAt(json.length() - 1, ']');
    json.append("}}");
  }
}
