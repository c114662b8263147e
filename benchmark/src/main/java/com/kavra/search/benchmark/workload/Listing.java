package com.kavra.search.benchmark.workload;

import java.time.Instant;
import java.util.List;

/** One version of a listing. Brand, category, seller and condition are ordinals. */
public record Listing(
    long number,
    Text title,
    Text description,
    int brand,
    int category,
    int seller,
    int condition,
    int priceCents,
    int stock,
    int popularity,
    long createdEpochSecond) {

  /** The value of {@code mappings} in a create-index request. */
  public static final String MAPPINGS_JSON =
      """
      {"dynamic":"strict","properties":{"title":{"type":"text"},"description":{"type":"text"},\
      "brand":{"type":"keyword"},"category":{"type":"keyword"},"seller":{"type":"keyword"},\
      "condition":{"type":"keyword"},"price":{"type":"double"},"stock":{"type":"integer"},\
      "popularity":{"type":"integer"},"created":{"type":"date"}}}""";

  public static final List<String> CONDITIONS = List.of("new", "used", "refurbished", "open_box");

  private static final String ID_PREFIX = "L";

  public static String formatId(long number) {
    return ID_PREFIX + number;
  }

  /** The inverse of {@link #formatId}. */
  public static long parseId(String id) {
    return Long.parseLong(id, ID_PREFIX.length(), id.length(), 10);
  }

  public static String formatBrand(int brand) {
    return Vocabulary.getWord(ListingGenerator.getBrandTermId(brand));
  }

  public static String formatCategory(int category) {
    int nounCount = Vocabulary.NOUNS.size();
    return Vocabulary.NOUNS.get(category % nounCount) + '-' + category / nounCount;
  }

  public String getId() {
    return formatId(number);
  }

  /** Returns this listing with other values in the numeric fields that updates change. */
  public Listing withNumbers(int newPriceCents, int newStock, int newPopularity) {
    return new Listing(
        number,
        title,
        description,
        brand,
        category,
        seller,
        condition,
        newPriceCents,
        newStock,
        newPopularity,
        createdEpochSecond);
  }

  public Listing withTitle(Text newTitle) {
    return new Listing(
        number,
        newTitle,
        description,
        brand,
        category,
        seller,
        condition,
        priceCents,
        stock,
        popularity,
        createdEpochSecond);
  }

  /** Returns the document source: 0.7 to 1.3 KB of ASCII. */
  public String toJson() {
    return appendJson(new StringBuilder(1_300)).toString();
  }

  StringBuilder appendJson(StringBuilder json) {
    title.appendTo(json.append("{\"title\":\""));
    description.appendTo(json.append("\",\"description\":\""));
    json.append("\",\"brand\":\"").append(formatBrand(brand));
    json.append("\",\"category\":\"").append(formatCategory(category));
    json.append("\",\"seller\":\"seller-").append(seller);
    json.append("\",\"condition\":\"").append(CONDITIONS.get(condition));
    appendPrice(json.append("\",\"price\":"), priceCents);
    json.append(",\"stock\":").append(stock).append(",\"popularity\":").append(popularity);
    json.append(",\"created\":\"").append(Instant.ofEpochSecond(createdEpochSecond));
    return json.append("\"}");
  }

  static StringBuilder appendPrice(StringBuilder json, int cents) {
    return json.append(cents / 100).append('.').append(cents / 10 % 10).append(cents % 10);
  }
}
