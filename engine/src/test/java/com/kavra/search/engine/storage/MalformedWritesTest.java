package com.kavra.search.engine.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.DocumentState;
import com.kavra.search.engine.OperationOutcome;
import com.kavra.search.engine.WriteOperation;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.KavraException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Stores malformed values and names while they are unmapped, and maps them later. Only replicas
 * then parse them, and an exception would stop every replica at every replay.
 */
final class MalformedWritesTest {
  private static final int DOCUMENT_COUNT = 300;
  private static final List<String> NAMES =
      List.of(
          "a",
          "a",
          "a",
          "a",
          "b",
          "a.",
          "a.x",
          "",
          ".",
          " ",
          "_id",
          "{name}",
          "\\\"",
          "x.".repeat(3_000) + "x");
  private static final List<String> VALUES =
      Stream.concat(
              """
          3
          -0.0
          1e400
          1e-999999999999
          1e999999999999
          "1e2147483648"
          9223372036854775807
          -9223372036854775808
          "9223372036854775"
          "NaN"
          ""
          "\\ud800"
          null
          true
          []
          {}
          [[{"x":[null,{}]}],1]
          {"x":"2026-02-03 04:05+20:00"}
          "2026-02-03 04:05+20:00"
          "2026-02-03T04:05:06+23:59"
          "2026-02-30"
          "+999999999-12-31 23:59-18:00"
          "2026-366"
          """
                  .lines(),
              Stream.of("9".repeat(900), '"' + "y".repeat(40_000) + "ing\""))
          .toList();
  private static final List<String> FIELDS =
      """
      "type":"byte"
      "type":"long","null_value":1
      "type":"float","coerce":false
      "type":"double","ignore_malformed":true
      "type":"scaled_float","scaling_factor":1e300
      "type":"boolean"
      "type":"rank_feature"
      "type":"date"
      "type":"date","format":"uuuu-MM-dd HH:mmXXX||ordinal_date||epoch_second"
      "type":"keyword","copy_to":["stock","other"],"fields":{"day":{"type":"date"}}
      "type":"text","analyzer":"english"
      "type":"nested","dynamic":true,"include_in_root":true
      "properties":{"x":{"type":"date","format":"yyyy-MM-dd HH:mmXXX"}}
      """
          .lines()
          .toList();
  private static final List<String> MODES =
      List.of("true", "false", "strict", "false_allow_templates", "strict_allow_templates");

  private SplittableRandom random;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("kavra.first.seed", 0);
    return LongStream.range(
        firstSeed, firstSeed + Long.getLong("kavra.seed.count", 2L * FIELDS.size()));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void updateSucceedsOrFailsAloneAndMovedSourceIsKept(long seed, @TempDir Path directory)
      throws IOException {
    random = new SplittableRandom(seed);
    try (var harness = new EngineHarness(directory, EngineHarness.createSettings(200))) {
      List<String> names = Stream.generate(() -> drawElement(NAMES)).limit(DOCUMENT_COUNT).toList();
      for (int id = 0; id < DOCUMENT_COUNT; id++) {
        harness.index("" + id, drawSource(names.get(id)));
      }
      harness.extendMapping(
          """
          {"dynamic":"%s","numeric_detection":%b,"properties":{"a":{%s}},
           "dynamic_templates":[{"all":{"match":"%s","mapping":{%s}}}]}"""
              .formatted(
                  drawElement(MODES),
                  random.nextBoolean(),
                  FIELDS.get((int) (seed % FIELDS.size())),
                  drawElement(List.of("*", "z")),
                  drawElement(FIELDS)));

      for (int id = 0; id < DOCUMENT_COUNT; id++) {
        checkUpdate(
            harness, "" + id, random.nextBoolean() ? "{\"stock\":-1}" : drawSource(names.get(id)));
        String source = drawSource(names.get(id));
        harness
            .getEngine()
            .putDocumentState(
                EngineHarness.PARTITION,
                new DocumentState("" + id, 9, 1_000 + 2L * id, source.getBytes(UTF_8), 0),
                FeatureVersion.LATEST);
        assertThat(harness.getSource("" + id)).isEqualTo(source);
      }
      harness.runAllTasks();
      harness.reopen(harness.writeCheckpoint());
      assertThat(
              harness.getEngine().getPartitionStatistics(EngineHarness.PARTITION).documentCount())
          .isEqualTo(DOCUMENT_COUNT);
    }
  }

  private static void checkUpdate(EngineHarness harness, String id, String patch) {
    WriteOperation update;
    try {
      update = EngineHarness.createUpdate(harness.getSchema(), id, patch);
    } catch (KavraException _) {
      return; // The coordinator refuses this patch, so it never reaches the log.
    }
    if (harness.apply(update) instanceof OperationOutcome.Failure failure) {
      assertThat(failure.error().getType().getHttpStatus()).isIn(400, 404);
    }
  }

  private String drawSource(String name) {
    return "{\"stock\":%d,\"%s\":%s}".formatted(random.nextInt(2), name, drawElement(VALUES));
  }

  private String drawElement(List<String> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
