package com.kavra.search.acceptance.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import com.kavra.search.client.RestClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.node.ObjectNode;

/** Compares each supported query and aggregation with OpenSearch, on real products and queries. */
@Tag("long")
class DifferentialIT {
  private static final int MAX_REPORTED_COUNT = 3;

  /** Scores are floats, and the two systems add a query's terms in different orders. */
  private static final double ROUNDING_TOLERANCE = 1e-4;

  /** The features whose scores differ slightly, as docs/reference/differences.md explains. */
  private static final Map<String, Double> SCORE_TOLERANCES =
      Map.of(
          "match, custom analyzer",
          0.01,
          "multi_match, most_fields",
          0.01,
          "multi_match, cross_fields",
          0.05);

  /** The features that are scored by another formula, as docs/reference/differences.md explains. */
  private static final Set<String> DIFFERENTLY_SCORED =
      Set.of(
          "fuzzy",
          "match, edge n-grams",
          "match, fuzziness",
          "match_phrase_prefix",
          "match_phrase_prefix, short");

  private static final List<String> texts = new ArrayList<>();
  private static ApiTarget target;
  private static RestClient openSearch;

  @BeforeAll
  static void importProducts(@TempDir Path directory) throws IOException {
    Path dataDirectory = IcecatIndex.requireDataDirectory();
    texts.addAll(IcecatSearches.readRatedTexts(dataDirectory));
    texts.addAll(IcecatSearches.readShopperTexts(dataDirectory));
    openSearch = IcecatIndex.requireOpenSearch();
    target = ApiTarget.open(directory, 6);
    for (RestClient client : List.of(openSearch, target.client())) {
      IcecatIndex.importProducts(client);
      VariantIndex.loadProducts(client);
    }
  }

  @AfterAll
  static void stopCluster() {
    if (target != null) {
      target.close();
    }
  }

  @TestFactory
  Stream<DynamicTest> hitSetsCountsAndAggregationsAreEqual() throws IOException {
    return compareEachFeature(feature -> createComparison(feature)::findResultDifference);
  }

  @TestFactory
  Stream<DynamicTest> scoresAgree() throws IOException {
    return compareEachFeature(
            feature ->
                body ->
                    createComparison(feature)
                        .findScoreDifference(
                            body, SCORE_TOLERANCES.getOrDefault(feature, ROUNDING_TOLERANCE)))
        .filter(test -> !DIFFERENTLY_SCORED.contains(test.getDisplayName()));
  }

  private static ResultComparison createComparison(String feature) {
    return new ResultComparison(target.client(), openSearch, VariantIndex.selectIndex(feature));
  }

  private static Stream<DynamicTest> compareEachFeature(
      Function<String, Function<ObjectNode, Optional<String>>> finderByFeature) throws IOException {
    return IcecatSearches.createBodies(texts).entrySet().stream()
        .map(
            feature ->
                dynamicTest(
                    feature.getKey(),
                    () ->
                        assertNoDifference(
                            feature.getKey(),
                            feature.getValue(),
                            finderByFeature.apply(feature.getKey()))));
  }

  private static void assertNoDifference(
      String feature,
      List<ObjectNode> bodies,
      Function<ObjectNode, Optional<String>> differenceFinder) {
    List<String> differences =
        bodies.parallelStream()
            .distinct()
            .flatMap(
                body -> differenceFinder.apply(body).map(text -> text + " for " + body).stream())
            .toList();
    assertThat(differences.size())
        .withFailMessage(
            "%s: %d of %d searches differ, such as %s",
            feature,
            differences.size(),
            bodies.size(),
            differences.stream().limit(MAX_REPORTED_COUNT).toList())
        .isZero();
  }
}
