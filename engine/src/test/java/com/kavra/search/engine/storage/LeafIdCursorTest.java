package com.kavra.search.engine.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.IdCursor;
import com.kavra.search.engine.PartitionStatistics;
import com.kavra.search.engine.ShardEngine;
import com.kavra.search.model.PartitionId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class LeafIdCursorTest {
  @Test
  void listsDocumentsAndTombstonesOfOnePartitionWhileTheyAreRemoved(@TempDir Path directory)
      throws IOException {
    try (EngineHarness harness = new EngineHarness(directory, EngineHarness.createSettings(3))) {
      List.of("a", "b", "c", "d", "a").forEach(id -> harness.index(id, "{\"title\":\"lamp\"}"));
      harness.apply(new PartitionId(0, 1), EngineHarness.createIndex("other", "{}"), 1);
      harness.apply(EngineHarness.createDelete("b"));
      ShardEngine engine = harness.getEngine();
      List<String> listedIds = new ArrayList<>();
      try (IdCursor cursor = engine.openTombstoneCursor(EngineHarness.PARTITION)) {
        assertThat(cursor.readIds(10)).containsExactly("b");
      }

      try (IdCursor cursor = engine.openIdCursor(EngineHarness.PARTITION)) {
        for (List<String> ids = cursor.readIds(1); !ids.isEmpty(); ids = cursor.readIds(1)) {
          listedIds.addAll(ids);
          engine.removeIds(EngineHarness.PARTITION, ids);
          harness.runAllTasks();
        }
      }

      assertThat(listedIds).containsExactlyInAnyOrder("a", "b", "c", "d");
      PartitionStatistics statistics = engine.getPartitionStatistics(EngineHarness.PARTITION);
      assertThat(statistics.documentCount()).isZero();
      assertThat(statistics.tombstoneCount()).isZero();
    }
  }
}
