package com.kavra.search.acceptance.faults.workload;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The vectors of a workload whose index name starts with {@link #INDEX_PREFIX}. A listing's vector
 * is a function of its text, and the searches for all matches are {@code knn} queries whose {@code
 * k} exceeds their matches, so the checkers apply unchanged.
 */
public final class ListingVectors {
  public static final String INDEX_PREFIX = "vectors-";

  private static final int DIMENSION = 32;
  private static final int CLUSTER_COUNT = 20;

  /** The filler crosses this, and four times as much, while the faults last. */
  private static final int TRAINING_THRESHOLD = 1000;

  private ListingVectors() {}

  static boolean isUsedBy(String indexName) {
    return indexName.startsWith(INDEX_PREFIX);
  }

  static void addToDefinition(ObjectNode definition) {
    definition.withObject("/settings").put("knn.training_threshold", TRAINING_THRESHOLD);
    definition
        .withObject("/mappings/properties/vector")
        .put("type", "knn_vector")
        .put("dimension", DIMENSION);
  }

  static void addVector(ObjectNode fields, long textId) {
    Arrays.stream(generateVector(textId)).forEach(fields.putArray("vector")::add);
  }

  /** Returns a query with the matches of {@code filter}, if they are at most {@code k}. */
  static String formatQuery(long queryId, int k, String filter) {
    return "{\"knn\":{\"vector\":{\"vector\":%s,\"k\":%d,\"filter\":%s}}}"
        .formatted(Arrays.toString(generateVector(queryId)), k, filter);
  }

  /** Returns the members of a search whose two rankings both have the matches of {@code filter}. */
  static String formatHybridSearch(long queryId, int k, String filter) {
    return "\"_source\":{\"excludes\":\"vector\"},\"query\":{\"hybrid\":{\"queries\":[%s,%s]}}"
        .formatted(formatQuery(queryId, k, filter), filter);
  }

  /** Throws if the score of {@code hit} is not that of the vector of {@code textId}. */
  static void checkScore(JsonNode hit, long queryId, long textId) {
    int[] query = generateVector(queryId);
    int[] vector = generateVector(textId);
    double expected =
        1.0
            / (1
                + IntStream.range(0, DIMENSION)
                    .map(i -> (query[i] - vector[i]) * (query[i] - vector[i]))
                    .sum());
    checkArgument(
        Math.abs(hit.required("_score").asDouble() / expected - 1) < 1e-5,
        "expected the score %s in %s",
        expected,
        hit);
  }

  private static int[] generateVector(long id) {
    var center = new SplittableRandom(-1 - id % CLUSTER_COUNT);
    return new SplittableRandom(id)
        .ints(DIMENSION, -9, 10)
        .map(noise -> noise + center.nextInt(-20, 21))
        .toArray();
  }
}
