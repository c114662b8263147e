package com.kavra.search.engine.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The planner sizes a copy by the figure of an engine, and checks it against that of a node. */
final class LimitedColumnBytesTest {
  @ParameterizedTest(name = "chunks of {0} documents")
  @ValueSource(ints = {100, 10_000})
  void engineCountsWhatItsNodeCounts(int chunkDocumentCount, @TempDir Path directory)
      throws IOException {
    try (EngineHarness harness =
        new EngineHarness(directory, EngineHarness.createSettings(chunkDocumentCount))) {
      harness.extendMapping("{\"properties\":{\"many_sizes\":{\"type\":\"integer\"}}}");
      long emptyBytes = harness.getFactory().getLimitedColumnBytes();
      String source = "{\"many_sizes\":[%s1]}".formatted("1,".repeat(999));
      for (int number = 0; number < 500; number++) {
        harness.index(Integer.toString(number), source);
      }
      harness.runAllTasks();
      harness.getEngine().runPeriodicChecks(/* nowNanos= */ 0);

      assertThat(harness.getEngine().getLimitedColumnBytes())
          .isCloseTo(
              harness.getFactory().getLimitedColumnBytes() - emptyBytes, withinPercentage(5));
    }
  }
}
