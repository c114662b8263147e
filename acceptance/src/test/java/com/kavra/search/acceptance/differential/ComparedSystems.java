package com.kavra.search.acceptance.differential;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.client.RestClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Function;

/** A node and the OpenSearch at {@code -Dopensearch.url}, and the differences of their outcomes. */
final class ComparedSystems implements AutoCloseable {
  /** The outcome of a request that gets a 400. */
  static final String REFUSED = "refused";

  private static final int MAX_REPORTED_COUNT = Integer.getInteger("differences", 40);

  final RestClient kavra;
  final RestClient openSearch = RestClient.create(System.getProperty("opensearch.url"));
  final Random random = new Random(Long.getLong("seed", 1));
  private final TestCluster cluster;
  private final List<String> indexNames = new ArrayList<>();
  private final List<String> differences = new ArrayList<>();
  private int comparedCount;

  private ComparedSystems(TestCluster cluster) {
    this.cluster = cluster;
    kavra = cluster.getClient(0);
  }

  static ComparedSystems start(Path directory) throws IOException {
    assumeTrue(System.getProperty("opensearch.url") != null, "-Dopensearch.url is not set");
    return new ComparedSystems(TestCluster.start(directory, 1));
  }

  /** Converts the single quotes of {@code text} to double quotes, and backticks to single ones. */
  static String toJson(String text) {
    return text.replace('\'', '"').replace('`', '\'');
  }

  <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Creates an index in both systems, and deletes it from OpenSearch at the end. */
  void createIndex(String name, String definition) {
    indexNames.add(name);
    kavra.put("/" + name, toJson(definition)).requireSuccess();
    openSearch.put("/" + name, toJson(definition)).requireSuccess();
  }

  void postToBoth(String path, String body) {
    kavra.post(path, toJson(body)).requireSuccess();
    openSearch.post(path, toJson(body)).requireSuccess();
  }

  void compareOutcomes(String description, Function<RestClient, Object> request) {
    recordOutcomes(description, request.apply(kavra), request.apply(openSearch));
  }

  /** Kavra Search accepts more than OpenSearch, so any outcome agrees with {@link #REFUSED}. */
  void recordOutcomes(String description, Object actual, Object expected) {
    if (!expected.equals(REFUSED)) {
      comparedCount++;
      if (!actual.equals(expected)) {
        differences.add("%s: %s, expected %s".formatted(description, actual, expected));
      }
    }
  }

  /** The minimum guards against requests that OpenSearch refuses, which would compare nothing. */
  void assertNoDifference(int minComparedCount) {
    System.out.printf("%d of %d outcomes differ%n", differences.size(), comparedCount);
    differences.stream()
        .limit(MAX_REPORTED_COUNT)
        .forEach(text -> System.out.println("Differs: " + text));
    assertThat(differences.size()).as("differences").isZero();
    assertThat(comparedCount).isGreaterThanOrEqualTo(minComparedCount);
  }

  @Override
  public void close() {
    try (cluster) {
      indexNames.forEach(name -> openSearch.delete("/" + name));
    }
  }
}
