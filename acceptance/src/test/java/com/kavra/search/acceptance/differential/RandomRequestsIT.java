package com.kavra.search.acceptance.differential;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.Resources;
import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.acceptance.differential.ResponseComparator.Difference;
import com.kavra.search.client.RestClient;
import com.kavra.search.model.codec.Json;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Sends random mappings, writes, analyses and searches to OpenSearch and to three shards whose
 * partitions move meanwhile, and compares the responses. docs/internals/testing.md has the options.
 */
class RandomRequestsIT {
  private static final String RECORDING = "differential/opensearch-responses.json.gz";
  private static final int READS_PER_MOVE = 25;
  private static final int MAX_REPORTED_COUNT = 4;

  /** A scenario with OpenSearch's outcome of the writes and its response to each read. */
  record Recording(long seed, Scenario scenario, JsonNode outcome, List<JsonNode> responses) {}

  /**
   * A difference in the response to {@code read} or, if that is missing, in the outcome of the
   * writes.
   */
  private record Finding(JsonNode read, Difference difference) {}

  private static TestCluster cluster;
  private final AtomicInteger comparedCount = new AtomicInteger();
  private final AtomicInteger moveCount = new AtomicInteger();

  @BeforeAll
  static void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws IOException {
    cluster = TestCluster.start(directory, 3);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void responsesEqualTheRecordedOnes() throws IOException {
    try (InputStream input = new GZIPInputStream(Resources.getResource(RECORDING).openStream())) {
      List<Recording> recordings = List.of(Json.MAPPER.readValue(input, Recording[].class));
      assertThat(
              recordings.parallelStream().flatMap(recording -> replayRecording(recording).stream()))
          .isEmpty();
      assertCoverage(recordings);
    }
  }

  @Test
  @Tag("long")
  void responsesEqualThoseOfOpenSearch() throws IOException {
    assumeTrue(System.getProperty("opensearch.url") != null, "-Dopensearch.url is not set");
    long firstSeed = Long.getLong("seed", 1);
    List<Scenario> scenarios = new ArrayList<>();
    for (int i = 0; i < Integer.getInteger("scenarios", 100); i++) {
      scenarios.add(
          Scenario.generate(
              firstSeed + i, System.getProperty("rule", "read"), Integer.getInteger("reads", 150)));
    }
    List<Recording> recordings = new ArrayList<>();
    List<String> reports = new ArrayList<>();
    try (ForkJoinPool pool = new ForkJoinPool(4)) {
      pool.submit(
              () -> {
                recordings.addAll(
                    IntStream.range(0, scenarios.size())
                        .parallel()
                        .mapToObj(i -> recordScenario(firstSeed + i, scenarios.get(i)))
                        .toList());
                reports.addAll(
                    recordings.parallelStream()
                        .flatMap(
                            recording ->
                                replayRecording(recording).stream()
                                    .limit(MAX_REPORTED_COUNT)
                                    .map(finding -> minimizeFinding(recording, finding)))
                        .toList());
              })
          .join();
    }
    reports.forEach(System.out::println);
    assertThat(reports.size()).as("differences").isZero();
    assertCoverage(recordings);
    if (Boolean.getBoolean("record")) {
      Path file =
          Path.of(
              System.getProperty("kavra.project.directory"),
              "acceptance/src/test/resources",
              RECORDING);
      Json.MAPPER.writeValue(new GZIPOutputStream(Files.newOutputStream(file)), recordings);
    }
  }

  /** Guards against a grammar whose requests OpenSearch refuses, which would compare nothing. */
  private void assertCoverage(List<Recording> recordings) {
    int readCount = recordings.stream().mapToInt(recording -> recording.responses().size()).sum();
    System.out.printf(
        "Compared %s of %d responses during %s moves%n", comparedCount, readCount, moveCount);
    assertThat(comparedCount).hasValueGreaterThan(readCount * 2 / 3);
    assertThat(moveCount).hasPositiveValue();
  }

  private static Recording recordScenario(long seed, Scenario scenario) {
    try (LoadedIndex index = loadIntoOpenSearch(scenario)) {
      return new Recording(
          seed,
          scenario,
          index.getOutcome(),
          scenario.reads().stream().map(index::sendRead).toList());
    }
  }

  /** Applies a documented difference: a new field with a fraction is a double, not a float. */
  private static JsonNode getExpectedOutcome(Recording recording) {
    JsonNode outcome = recording.outcome().deepCopy();
    if (outcome.at("/fields/new_ratio") instanceof ObjectNode field
        && field.get("type").asString().equals("float")) {
      field.put("type", "double");
    }
    return outcome;
  }

  private List<Finding> replayRecording(Recording recording) {
    List<Finding> findings = new ArrayList<>();
    Random random = new Random(recording.seed());
    try (LoadedIndex index =
        LoadedIndex.loadIntoKavra(cluster.getClient(random.nextInt(3)), recording.scenario())) {
      ResponseComparator.findDifference(index.getOutcome(), getExpectedOutcome(recording))
          .ifPresent(
              difference -> findings.add(new Finding(MissingNode.getInstance(), difference)));
      List<JsonNode> reads = findings.isEmpty() ? recording.scenario().reads() : List.of();
      for (int i = 0; i < reads.size(); i++) {
        moveCount.addAndGet(
            i % READS_PER_MOVE == 1 && cluster.tryStartRandomMove(index.getName(), random) ? 1 : 0);
        JsonNode read = reads.get(i);
        JsonNode expected = recording.responses().get(i);
        comparedCount.addAndGet(expected.has("error") ? 0 : 1);
        ResponseComparator.findDifference(index.sendRead(read), expected)
            .ifPresent(difference -> findings.add(new Finding(read, difference)));
      }
    }
    return findings;
  }

  /**
   * Describes the smallest request and the fewest writes that were found to give a like difference.
   */
  private String minimizeFinding(Recording recording, Finding finding) {
    Scenario scenario = recording.scenario();
    List<JsonNode> reads =
        finding.read().isMissingNode() ? List.of() : List.of(minimizeRead(scenario, finding));
    Function<List<JsonNode>, Optional<Difference>> finder =
        writes ->
            replayRecording(
                    recordScenario(
                        recording.seed(), new Scenario(scenario.definition(), writes, reads)))
                .stream()
                .map(Finding::difference)
                .filter(finding.difference()::isLike)
                .findFirst();
    List<JsonNode> writes =
        Minimizer.minimizeList(
            scenario.writes(),
            Integer.getInteger("minimize.loads", 40),
            subset -> finder.apply(subset).isPresent());
    return "Seed %d: %s%n  reads: %s%n  writes: %s%n  index: %s%n  original read: %s"
        .formatted(
            recording.seed(),
            finder.apply(writes).orElse(finding.difference()),
            reads,
            writes,
            scenario.definition(),
            finding.read());
  }

  private static JsonNode minimizeRead(Scenario scenario, Finding finding) {
    try (LoadedIndex actual = LoadedIndex.loadIntoKavra(cluster.getClient(0), scenario);
        LoadedIndex expected = loadIntoOpenSearch(scenario)) {
      ObjectNode read = (ObjectNode) finding.read().deepCopy();
      ObjectNode body = (ObjectNode) read.get("body");
      // Without these, equal scores would make the pages differ, and default tags the escaping.
      ObjectNode paging = body.deepCopy().retain("size", "sort", "highlight");
      UnaryOperator<JsonNode> toRead =
          candidate -> read.set("body", ((ObjectNode) candidate).deepCopy().setAll(paging));
      return toRead.apply(
          Minimizer.minimizeJson(
              body.without(paging.propertyNames()),
              candidate ->
                  ResponseComparator.findDifference(
                          actual.sendRead(toRead.apply(candidate)), expected.sendRead(read))
                      .filter(finding.difference()::isLike)
                      .isPresent()));
    }
  }

  private static LoadedIndex loadIntoOpenSearch(Scenario scenario) {
    return LoadedIndex.loadIntoOpenSearch(
        RestClient.create(System.getProperty("opensearch.url")), scenario);
  }
}
