package com.kavra.search.engine.storage;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.column.NumericColumn;
import com.kavra.search.model.mapping.IndexSchema;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each document has one of many numeric fields, as the attributes of a catalog's categories do. */
final class SparseColumnTest {
  private static final int FIELD_COUNT = 300;
  private static final int DOCUMENT_COUNT = 30_000;
  private static final IndexSchema SCHEMA =
      EngineHarness.parseSchema(
          IntStream.range(0, FIELD_COUNT)
              .mapToObj("\"f%d\":{\"type\":\"long\"}"::formatted)
              .collect(joining(",", "{\"properties\":{", "}}")));

  @Test
  void sparseColumnsAreSmallAndUpdatedInPlace(@TempDir Path directory) throws IOException {
    try (EngineHarness harness =
        new EngineHarness(directory, EngineHarness.createSettings(10_000))) {
      harness.setSchema(SCHEMA);
      for (int number = 0; number < DOCUMENT_COUNT; number++) {
        harness.index(Integer.toString(number), formatSource(number, number));
        harness.runAllTasks();
      }
      EngineSnapshot beforeUpdates = harness.getEngine().createSnapshot();
      assertThat(harness.getEngine().getStatistics().columnBytes())
          .isLessThan(30L * DOCUMENT_COUNT);

      for (int number = 0; number < DOCUMENT_COUNT; number++) {
        harness.update(Integer.toString(number), formatSource(number, -number));
      }
      verifyColumn(beforeUpdates, 1);
      beforeUpdates.release();
      harness.reopen(harness.writeCheckpoint());

      EngineSnapshot afterRestart = harness.getEngine().createSnapshot();
      verifyColumn(afterRestart, -1);
      assertThat(afterRestart.getTextChangeCount()).isEqualTo(DOCUMENT_COUNT);
      afterRestart.release();

      assertThat(harness.getSource("607")).isEqualTo(formatSource(607, -607));
    }
  }

  /** Checks that every way to read field 7 gives {@code sign} times the document's number. */
  private static void verifyColumn(EngineSnapshot snapshot, int sign) {
    long[] blockValues = new long[NumericColumn.BLOCK_SIZE];
    for (Leaf leaf : snapshot.getLeaves()) {
      NumericColumn column = leaf.getColumn("f7");
      long[] gathered = new long[leaf.getMaxDocument()];
      column.gather(IntStream.range(0, gathered.length).toArray(), gathered.length, gathered);
      for (int document = 0; document < gathered.length; document++) {
        long number = Long.parseLong(leaf.getId(document));
        long expected = number % FIELD_COUNT == 7 ? sign * number : NumericColumn.ABSENT;
        int block = document / NumericColumn.BLOCK_SIZE;
        column.readBlock(block, blockValues);
        assertThat(
                new long[] {
                  column.get(document),
                  gathered[document],
                  blockValues[document % NumericColumn.BLOCK_SIZE]
                })
            .containsOnly(expected);
        if (expected != NumericColumn.ABSENT) {
          assertThat(expected)
              .isBetween(column.getBlockMinimum(block), column.getBlockMaximum(block));
        }
      }
    }
  }

  private static String formatSource(int number, long value) {
    return "{\"f%d\":%d}".formatted(number % FIELD_COUNT, value);
  }
}
