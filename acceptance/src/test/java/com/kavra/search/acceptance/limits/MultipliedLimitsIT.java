package com.kavra.search.acceptance.limits;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ascii;
import com.kavra.search.acceptance.limits.RequestGenerator.Request;
import com.kavra.search.client.RestResponse;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Sends generated requests that multiply the documented limits to nodes with small heaps (I12).
 * {@code -Dlimits.seed} and {@code -Dlimits.rounds} select another or a longer run.
 */
class MultipliedLimitsIT {
  private static final long SEED = Long.getLong("limits.seed", 1);
  private static final int ROUND_COUNT = Integer.getInteger("limits.rounds", 5);
  private static final int READS_PER_ROUND = 4;

  static Stream<Function<Random, RequestGenerator>> listGenerators() {
    return Stream.of(
        CoreRequestGenerator::new, ShopRequestGenerator::new, NestedRequestGenerator::new);
  }

  @ParameterizedTest
  @MethodSource("listGenerators")
  void noNodeExitsAndEveryBudgetReturnsToZero(
      Function<Random, RequestGenerator> generatorFactory,
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws IOException {
    Random random = new Random(SEED);
    RequestGenerator generator = generatorFactory.apply(random);
    Set<Integer> statuses = new HashSet<>();
    try (LimitedCluster cluster = new LimitedCluster(directory)) {
      cluster.getClient().put("/data", generator.generateIndexDefinition()).requireSuccess();
      for (int round = 0; round < ROUND_COUNT; round++) {
        statuses.addAll(sendCopies(cluster, generator.generateWrite(), random.nextInt(1, 3)));
        for (int read = 0; read < READS_PER_ROUND; read++) {
          statuses.addAll(
              sendCopies(cluster, generator.generateRead(), random.nextBoolean() ? 1 : 12));
        }
      }
    }
    assertThat(statuses).contains(200).containsAnyOf(413, 429);
  }

  private static List<Integer> sendCopies(LimitedCluster cluster, Request request, int copyCount) {
    String label =
        "-Dlimits.seed=%d: %d x %s %s"
            .formatted(
                SEED,
                copyCount,
                Ascii.truncate(request.path(), 50, "..."),
                summarizeBody(request.body()));
    List<RestResponse> responses;
    try (var _ = new ConcurrentProbe(label, cluster.getClient())) {
      responses = cluster.postConcurrently(copyCount, request.path(), request.body());
    }

    for (RestResponse response : responses) {
      if (response.status() >= 500) {
        assertThat(response.body()).as(label).contains("within its timeout");
      }
      assertThat(response.body().contains("internal_server_error")).as(label).isFalse();
    }
    cluster.assertRecovered();
    return responses.stream().map(RestResponse::status).toList();
  }

  /** Returns the length of {@code body} and the distinct short keys in it. */
  private static String summarizeBody(String body) {
    return body.length()
        + " bytes "
        + Pattern.compile("\"([a-z_]{3,20})\":")
            .matcher(body)
            .results()
            .map(key -> key.group(1))
            .distinct()
            .toList();
  }
}
