package com.kavra.search.benchmark.workload;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Generates request bodies for single features. Each text is sent once, and each number is that of
 * a random listing, so that no cache holds the answer. Not thread-safe.
 */
public final class FeatureSearches {
  private static final String FUZZINESS = "\"fuzziness\":\"AUTO\",";
  private static final String TEXT_START = "\"query\":\"";
  private static final int LOOKUP_VALUE_COUNT = 50;
  private static final long HOUR_MILLIS = 3_600_000;

  private final ListingGenerator listings;
  private final SearchGenerator searches;
  private final SplittableRandom random;

  /** A row of the benchmark. */
  public record Feature(String name, Supplier<String> bodyGenerator) {}

  public FeatureSearches(ListingGenerator listings, SearchGenerator searches, long seed) {
    this.listings = listings;
    this.searches = searches;
    this.random = new SplittableRandom(seed);
  }

  /** Returns the features. A creation time is nearly unique, so it serves as a numeric id. */
  public List<Feature> listFeatures() {
    return List.of(
        new Feature("main job", () -> drawWordSearch().toJson()),
        new Feature("main job, fuzzy", () -> addFuzziness(drawWordSearch().toJson())),
        new Feature("all words", () -> matchTitle(drawText(), "and")),
        new Feature("all words, fuzzy", () -> addFuzziness(matchTitle(drawText(), "and"))),
        new Feature("all words, typo", () -> addFuzziness(matchTitle(drawMisspelledText(), "and"))),
        new Feature("any word", () -> matchTitle(drawText(), "or")),
        new Feature("any word, fuzzy", () -> addFuzziness(matchTitle(drawText(), "or"))),
        new Feature("any word, typo", () -> addFuzziness(matchTitle(drawMisspelledText(), "or"))),
        new Feature("title words", () -> matchTitle(drawTitleWords(), "and")),
        new Feature("title words, fuzzy", () -> addFuzziness(matchTitle(drawTitleWords(), "and"))),
        new Feature("numeric term", () -> formatBody("{'term':{'created':%d}}", drawTimeMillis())),
        new Feature("numeric terms", () -> formatBody("{'terms':{'created':[%s]}}", drawTimes())),
        new Feature(
            "numeric terms in bool",
            () ->
                formatBody(
                    "{'bool':{'filter':[{'range':{'stock':{'gt':0}}},{'terms':{'created':[%s]}}]}},'sort':'price'",
                    drawTimes())),
        new Feature("numeric range of an hour", () -> matchTimeRange(HOUR_MILLIS)),
        new Feature("numeric range of a day", () -> matchTimeRange(24 * HOUR_MILLIS)),
        new Feature("numeric range of a week", () -> matchTimeRange(7 * 24 * HOUR_MILLIS)),
        new Feature("numeric range of a cent", this::matchPriceRange));
  }

  private String matchTimeRange(long widthMillis) {
    long startMillis = drawTimeMillis();
    return formatBody(
        "{'range':{'created':{'gte':%d,'lt':%d}}}", startMillis, startMillis + widthMillis);
  }

  private String matchPriceRange() {
    int cents = drawListing().priceCents();
    return formatBody(
        "{'range':{'price':{'gte':%.2f,'lt':%.2f}}}", cents / 100.0, (cents + 1) / 100.0);
  }

  private static String matchTitle(String text, String operator) {
    return formatBody("{'match':{'title':{'operator':'%s','query':'%s'}}}", operator, text);
  }

  private static String addFuzziness(String body) {
    return body.replaceFirst("\"title\":(\"[^\"]*\")", "\"title\":{\"query\":$1}")
        .replace(TEXT_START, FUZZINESS + TEXT_START);
  }

  @SuppressWarnings("AnnotateFormatMethod") // The template is JSON with single quotes.
  private static String formatBody(String queryTemplate, Object... values) {
    return "{\"query\":"
        + String.format(Locale.ROOT, queryTemplate, values).replace('\'', '"')
        + "}";
  }

  /** Returns a search of the main job that is no phrase, since a phrase cannot be fuzzy. */
  private Search drawWordSearch() {
    return Stream.generate(searches::generateDistinctSearch)
        .filter(search -> ((TextQuery.Words) search.query()).mode() != TextQuery.Mode.TITLE_PHRASE)
        .findFirst()
        .orElseThrow();
  }

  private String drawText() {
    return ((TextQuery.Words) drawWordSearch().query()).words().toString();
  }

  /** Returns two words of a title, which are rarer than those that shoppers type. */
  private String drawTitleWords() {
    Text title = drawListing().title();
    return new Text(
            random.ints(0, title.getLength()).distinct().limit(2).map(title::getTermId).toArray())
        .toString();
  }

  /** Returns a text with one letter replaced. */
  private String drawMisspelledText() {
    StringBuilder text = new StringBuilder(drawText());
    int index = random.nextInt(text.length());
    text.setCharAt(
        text.charAt(index) == ' ' ? index - 1 : index, (char) random.nextInt('a', 'z' + 1));
    return text.toString();
  }

  private String drawTimes() {
    return Stream.generate(() -> Long.toString(drawTimeMillis()))
        .limit(LOOKUP_VALUE_COUNT)
        .collect(joining(","));
  }

  private long drawTimeMillis() {
    return drawListing().createdEpochSecond() * 1000;
  }

  private Listing drawListing() {
    return listings.generateListing(listings.getNumber(random.nextInt(listings.getRowCount()), 0));
  }
}
