package com.kavra.search.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeCommandLineTest {
  @ParameterizedTest
  @CsvSource({"10g, false", "12g, true"})
  void namesLargeHeapOptionsOnlyForALargeHeap(String heap, boolean isLarge, @TempDir Path home) {
    Path file = home.resolve("config").resolve("large-heap.options");

    List<String> command =
        NodeCommandLine.create(
            new Installation(home, ""),
            new LocalClusterSettings(9200, heap, List.of(0, 1), Map.of()),
            /* nodeIndex= */ 0,
            /* nodeCount= */ 1,
            new AotCache(home));

    assertThat(command.contains("@" + file)).isEqualTo(isLarge);
  }
}
