package com.kavra.search.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeCommandLineTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void namesLargeHeapOptionsOnlyIfReleaseHasThem(boolean hasFile, @TempDir Path home)
      throws IOException {
    Path file = Files.createDirectory(home.resolve("config")).resolve("large-heap.options");
    if (hasFile) {
      Files.createFile(file);
    }

    List<String> command =
        NodeCommandLine.create(
            new Installation(home, ""),
            new LocalClusterSettings(9200, "12g", List.of(0, 1), Map.of()),
            /* nodeIndex= */ 0,
            /* nodeCount= */ 1,
            new AotCache(home));

    assertThat(command.contains("@" + file)).isEqualTo(hasFile);
  }
}
