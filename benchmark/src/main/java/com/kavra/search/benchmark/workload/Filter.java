package com.kavra.search.benchmark.workload;

/** A non-scoring clause of a {@link Search}. */
public sealed interface Filter {
  /** Appends the clause in the query DSL. */
  void appendJson(StringBuilder json);

  boolean matchesListing(Listing listing);

  /** Both bounds are inclusive. */
  record PriceRange(int minimumCents, int maximumCents) implements Filter {
    @Override
    public void appendJson(StringBuilder json) {
      Listing.appendPrice(json.append("{\"range\":{\"price\":{\"gte\":"), minimumCents);
      Listing.appendPrice(json.append(",\"lte\":"), maximumCents).append("}}}");
    }

    @Override
    public boolean matchesListing(Listing listing) {
      return listing.priceCents() >= minimumCents && listing.priceCents() <= maximumCents;
    }
  }

  /** The bound is inclusive. */
  record MinimumStock(int stock) implements Filter {
    @Override
    public void appendJson(StringBuilder json) {
      json.append("{\"range\":{\"stock\":{\"gte\":").append(stock).append("}}}");
    }

    @Override
    public boolean matchesListing(Listing listing) {
      return listing.stock() >= stock;
    }
  }

  /** Matches one category ordinal. */
  record Category(int category) implements Filter {
    @Override
    public void appendJson(StringBuilder json) {
      json.append("{\"term\":{\"category\":\"").append(Listing.formatCategory(category));
      json.append("\"}}");
    }

    @Override
    public boolean matchesListing(Listing listing) {
      return listing.category() == category;
    }
  }

  /** Matches one brand ordinal. */
  record Brand(int brand) implements Filter {
    @Override
    public void appendJson(StringBuilder json) {
      json.append("{\"term\":{\"brand\":\"").append(Listing.formatBrand(brand)).append("\"}}");
    }

    @Override
    public boolean matchesListing(Listing listing) {
      return listing.brand() == brand;
    }
  }

  /** Matches one index into {@link Listing#CONDITIONS}. */
  record Condition(int condition) implements Filter {
    @Override
    public void appendJson(StringBuilder json) {
      json.append("{\"term\":{\"condition\":\"")
          .append(Listing.CONDITIONS.get(condition))
          .append("\"}}");
    }

    @Override
    public boolean matchesListing(Listing listing) {
      return listing.condition() == condition;
    }
  }

  /** Matches one listing by its id. */
  record Id(long number) implements Filter {
    @Override
    public void appendJson(StringBuilder json) {
      json.append("{\"ids\":{\"values\":[\"").append(Listing.formatId(number)).append("\"]}}");
    }

    @Override
    public boolean matchesListing(Listing listing) {
      return listing.number() == number;
    }
  }
}
