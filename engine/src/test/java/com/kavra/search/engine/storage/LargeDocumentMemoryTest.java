package com.kavra.search.engine.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.DocumentState;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.testing.SmallHeapProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Large documents take a small multiple of their size, however many threads process them. */
final class LargeDocumentMemoryTest {
  @Test
  void largeRecordsAreFlushedAndMerged(@TempDir Path directory) throws Exception {
    SmallHeapProcess.runMain(FlushesAndMerges.class, 96, directory.toString());
  }

  static final class FlushesAndMerges {
    public static void main(String[] arguments) throws IOException {
      try (EngineHarness harness =
          new EngineHarness(Path.of(arguments[0]), EngineHarness.createSettings(1))) {
        for (int number = 0; number < 4; number++) {
          harness.index(createLongId(number), createSource(number));
          harness.runAllTasks();
        }
        assertThat(harness.getEngine().getStatistics().segmentCount()).isEqualTo(2);
        for (int number = 0; number < 4; number++) {
          assertThat(harness.getSource(createLongId(number)).equals(createSource(number))).isTrue();
        }
      }
    }

    /** Such an id is stored with its source. */
    private static String createLongId(int number) {
      return Integer.toString(number).repeat(100);
    }

    private static String createSource(int seed) {
      byte[] attachment = new byte[6 << 20];
      new SplittableRandom(seed).nextBytes(attachment);
      return "{\"attachment\":\"" + Base64.getEncoder().encodeToString(attachment) + "\"}";
    }
  }

  @ParameterizedTest
  @CsvSource({"update, 140000", "update, 100000", "move, 140000"})
  void shardsParseDocumentsWithManyValuesInTurn(
      String operation, String valueCount, @TempDir Path directory) throws Exception {
    SmallHeapProcess.runMain(
        ConcurrentParsing.class, 128, directory.toString(), operation, valueCount);
  }

  static final class ConcurrentParsing {
    private static final int SHARD_COUNT = 24;

    public static void main(String[] arguments) throws Exception {
      String values = "{\"title\":[" + "1,".repeat(Integer.parseInt(arguments[2])) + "1]";
      String expectedSource = values + ",\"stock\":1}";
      List<EngineHarness> harnesses = new ArrayList<>();
      for (int number = 0; number < SHARD_COUNT; number++) {
        EngineHarness harness =
            new EngineHarness(
                Path.of(arguments[0], "shard-" + number), EngineHarness.createSettings(1));
        harness.index("large", values + "}");
        harness.runAllTasks();
        harnesses.add(harness);
      }
      SmallHeapProcess.runConcurrently(
          SHARD_COUNT,
          number -> {
            try (EngineHarness harness = harnesses.get(number)) {
              if (arguments[1].equals("update")) {
                harness.update("large", "{\"stock\":1}");
              } else {
                harness
                    .getEngine()
                    .putDocumentState(
                        EngineHarness.PARTITION,
                        new DocumentState("large", 2, 1, expectedSource.getBytes(UTF_8), 0),
                        FeatureVersion.LATEST);
              }
              assertThat(harness.getSource("large").equals(expectedSource)).isTrue();
            }
          });
    }
  }
}
