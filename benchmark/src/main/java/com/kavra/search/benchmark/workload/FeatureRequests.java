package com.kavra.search.benchmark.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.io.Resources;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Generates the requests of {@code features.txt}. Each text is sent once, and the other values are
 * those of a random listing, so that no cache holds the answer. Not thread-safe.
 */
public final class FeatureRequests {
  public static final String SEARCH_PATH = "/_search";

  private static final Pattern VARIABLE = Pattern.compile("\\$([a-zA-Z]+)");
  private static final Pattern LINE = Pattern.compile("(.+?) \\|(?: ([A-Z]+) (\\S+) \\|)? ?(.*)");
  private static final String TEXT_START = "\"query\":\"";
  private static final int LOOKUP_VALUE_COUNT = 50;

  private final ListingGenerator listings;
  private final SearchGenerator searches;
  private final SplittableRandom random;

  /** A request to an index. */
  public record Request(String method, String path, String body) {}

  /** A row of the benchmark. */
  public record Feature(String name, Request template) {
    /**
     * Returns whether this is a search that needs neither {@link ExtraFields} nor a coordinator's
     * later phases.
     */
    public boolean isShardSearch() {
      return template.path.equals(SEARCH_PATH)
          && !ExtraFields.NAME_PATTERN.matcher(template.body).find()
          && Stream.of("suggest", "rescore", "inner_hits", "explain", "like")
              .noneMatch(template.body::contains);
    }
  }

  public FeatureRequests(ListingGenerator listings, SearchGenerator searches, long seed) {
    this.listings = listings;
    this.searches = searches;
    this.random = new SplittableRandom(seed);
  }

  /** Returns the features whose name contains a match of {@code namePattern}. */
  public static List<Feature> readFeatures(Pattern namePattern) throws IOException {
    List<Feature> features = new ArrayList<>();
    for (String line :
        Resources.readLines(Resources.getResource(FeatureRequests.class, "features.txt"), UTF_8)) {
      java.util.regex.Matcher parts = LINE.matcher(line);
      if (parts.matches() && namePattern.matcher(parts.group(1)).find()) {
        features.add(
            new Feature(
                parts.group(1),
                new Request(
                    Objects.requireNonNullElse(parts.group(2), "POST"),
                    Objects.requireNonNullElse(parts.group(3), SEARCH_PATH),
                    parts.group(4))));
      }
    }
    return features;
  }

  public Request generateRequest(Feature feature) {
    Listing listing = drawListing();
    Map<String, String> values = new HashMap<>();
    UnaryOperator<String> expander =
        template -> {
          String text = template;
          while (VARIABLE.matcher(text).find()) {
            text =
                VARIABLE
                    .matcher(text)
                    .replaceAll(
                        match ->
                            java.util.regex.Matcher.quoteReplacement(
                                values.computeIfAbsent(
                                    match.group(1), name -> drawValue(name, listing).toString())));
          }
          return text.replace('\'', '"');
        };
    Request template = feature.template;
    return new Request(
        template.method, expander.apply(template.path), expander.apply(template.body));
  }

  private Object drawValue(String variable, Listing listing) {
    Text title = listing.title();
    return switch (variable) {
      case "mainJob" -> drawWordSearch().toJson();
      case "fuzzyMainJob" -> addFuzziness(drawWordSearch().toJson());
      case "allWords" -> "{'match':{'title':{'query':'$text','operator':'and'}}}";
      case "older" -> "{'range':{'created':{'lte':$time}}}";
      case "category" ->
          "{'bool':{'filter':[{'term':{'category':'%s'}},$older]}}"
              .formatted(Listing.formatCategory(listing.category()));
      case "variant" ->
          "{'bool':{'filter':[{'term':{'variants.color':'c%s'}},{'range':{'variants.size':{'gte':%s}}}]}}"
              .formatted(
                  random.nextInt(ExtraFields.COLOR_COUNT), random.nextInt(ExtraFields.SIZE_COUNT));
      case "text" -> drawText();
      case "typo" -> drawMisspelledText();
      case "word", "otherWord" -> getWord(title, random.nextInt(title.getLength()));
      case "wordPrefix" -> cutWord(getWord(title, random.nextInt(title.getLength())));
      case "phrase" -> drawPhrase(title);
      case "typedPrefix" -> getWord(title, 0) + " " + cutWord(getWord(title, 1));
      case "brand" -> Listing.formatBrand(listing.brand());
      case "seller" -> "seller-" + listing.seller();
      case "sellers" -> drawList(other -> "'seller-" + other.seller() + "'");
      case "id" -> listing.getId();
      case "ids" -> drawList(other -> "'" + other.getId() + "'");
      case "time" -> listing.createdEpochSecond() * 1000;
      case "times" -> drawList(other -> Long.toString(other.createdEpochSecond() * 1000));
      case "date" -> Instant.ofEpochSecond(listing.createdEpochSecond());
      case "price" -> BigDecimal.valueOf(listing.priceCents(), 2);
      case "point" -> ExtraFields.drawPoint(random);
      case "seed" -> random.nextInt(Integer.MAX_VALUE);
      default -> throw new IllegalArgumentException("unknown variable $" + variable);
    };
  }

  private static String addFuzziness(String body) {
    return body.replaceFirst("\"title\":(\"[^\"]*\")", "\"title\":{\"query\":$1}")
        .replace(TEXT_START, "\"fuzziness\":\"AUTO\"," + TEXT_START);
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

  private String drawPhrase(Text title) {
    int index = random.nextInt(title.getLength() - 1);
    return getWord(title, index) + " " + getWord(title, index + 1);
  }

  /** Returns a text with one letter replaced. */
  private String drawMisspelledText() {
    StringBuilder text = new StringBuilder(drawText());
    int index = random.nextInt(text.length());
    text.setCharAt(
        text.charAt(index) == ' ' ? index - 1 : index, (char) random.nextInt('a', 'z' + 1));
    return text.toString();
  }

  private String cutWord(String word) {
    return word.substring(0, Math.min(word.length(), random.nextInt(3, 6)));
  }

  private static String getWord(Text text, int index) {
    return Vocabulary.getWord(text.getTermId(index));
  }

  private String drawList(Function<Listing, String> formatter) {
    return Stream.generate(this::drawListing)
        .limit(LOOKUP_VALUE_COUNT)
        .map(formatter)
        .collect(joining(","));
  }

  private Listing drawListing() {
    return listings.generateListing(listings.getNumber(random.nextInt(listings.getRowCount()), 0));
  }
}
