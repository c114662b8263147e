package com.kavra.search.engine.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.OperationOutcome;
import com.kavra.search.engine.ShardEngine;
import com.kavra.search.engine.WriteOperation;
import com.kavra.search.engine.WriteSequence;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.scheduler.memory.HeapAccounts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The term counters of partitions, on a nominal heap whose column limit is 18 MiB. */
final class FieldTotalsMemoryTest {
  private static final long HEAP_BYTES = 96 << 20;
  private static final int PARTITION_COUNT = 2_048;
  private static final IndexSchema SCHEMA =
      EngineHarness.parseSchema(
          IntStream.range(0, 800)
              .mapToObj("\"field%03d\":{\"type\":\"text\"}"::formatted)
              .collect(Collectors.joining(",", "{\"properties\":{", "}}")));

  private static final String FIRST_FIELD_SOURCE = "{\"field000\":\"lamp\"}";

  /** Counters for all earlier fields would take 12,800 bytes a partition, 25 MiB in all. */
  private static final String LAST_FIELD_SOURCE = "{\"field799\":\"lamp\"}";

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private ShardEngine engine;

  @BeforeEach
  void openEngine(@TempDir Path directory) throws IOException {
    engine =
        new LeafEngineFactory(
                Runnable::run,
                tasks::add,
                Runnable::run,
                Runnable::run,
                () -> () -> {},
                EngineHarness.createSettings(32_768),
                HeapAccounts.createForHeap(HEAP_BYTES))
            .open(directory.resolve("engine"), null, SCHEMA, tasks::add, () -> {});
  }

  @AfterEach
  void closeEngine() {
    engine.close();
    runTasks();
  }

  @Test
  void deletedDocumentsWithTheFirstFieldDoNotHoldTheColumnLimit() {
    applyToEveryPartition(id -> EngineHarness.createIndex(id, FIRST_FIELD_SOURCE));
    applyToEveryPartition(id -> EngineHarness.createDelete(id));

    assertThat(engine.getReachedColumnLimitBytes()).isZero();
  }

  @Test
  void deletedDocumentsWithTheLastFieldDoNotHoldTheColumnLimit() {
    applyToEveryPartition(id -> EngineHarness.createIndex(id, LAST_FIELD_SOURCE));
    applyToEveryPartition(id -> EngineHarness.createDelete(id));

    assertThat(engine.getReachedColumnLimitBytes()).isZero();
  }

  private void applyToEveryPartition(Function<String, WriteOperation> operationFactory) {
    for (int slot = 0; slot < PARTITION_COUNT; slot++) {
      List<WriteOperation> operations = List.of(operationFactory.apply(Integer.toString(slot)));
      try (WriteSequence sequence = engine.startWrites(operations, 1, EngineHarness.BUDGET)) {
        assertThat(sequence.apply(0, new PartitionId(0, slot)))
            .isInstanceOf(OperationOutcome.Success.class);
      }
    }
    engine.runPeriodicChecks(System.nanoTime());
    runTasks();
    engine.createSnapshot().release();
  }

  private void runTasks() {
    while (EngineHarness.runTask(tasks)) {}
  }
}
