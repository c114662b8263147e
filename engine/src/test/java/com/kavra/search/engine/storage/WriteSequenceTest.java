package com.kavra.search.engine.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.DocumentState;
import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.OperationOutcome;
import com.kavra.search.engine.ShardEngine;
import com.kavra.search.engine.WriteOperation;
import com.kavra.search.engine.WriteSequence;
import com.kavra.search.engine.storage.state.EngineSettings;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteCondition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** However early its writes are prepared, a sequence has the effect of applying them one by one. */
final class WriteSequenceTest {
  private static final int ID_COUNT = 1_500;
  private static final int ENTRY_COUNT = 30;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Queue<Runnable> writerTasks = new ConcurrentLinkedQueue<>();

  @TempDir Path directory;

  @Test
  void helpersThatRunBeforeTheFirstWriteChangeNothing() throws IOException {
    compareWithSingleWrites(Runnable::run);
  }

  @Test
  void helpersThatNeverRunChangeNothing() throws IOException {
    compareWithSingleWrites(_ -> {});
  }

  @Test
  void helpersThatRaceWithTheWriterChangeNothing() throws IOException {
    try (ExecutorService helpers = Executors.newCachedThreadPool()) {
      compareWithSingleWrites(helpers);
    }
  }

  private void compareWithSingleWrites(Executor helpers) throws IOException {
    EngineSettings settings = EngineHarness.createSettings(300);
    try (EngineHarness reference = new EngineHarness(directory.resolve("reference"), settings);
        ShardEngine engine =
            new LeafEngineFactory(helpers, Runnable::run, Runnable::run, settings)
                .open(
                    directory.resolve("engine"),
                    null,
                    EngineHarness.SCHEMA,
                    writerTasks::add,
                    () -> {})) {
      for (int entry = 0; entry < ENTRY_COUNT; entry++) {
        applyEntry(engine, reference);
        engine.createSnapshot().release();
        reference.runAllTasks();
        while (EngineHarness.runTask(writerTasks)) {}
      }
      assertThat(describeContent(engine)).isEqualTo(describeContent(reference.getEngine()));
    }
  }

  private void applyEntry(ShardEngine engine, EngineHarness reference) {
    List<WriteOperation> operations =
        Stream.generate(this::drawOperation).limit(random.nextInt(2_000)).toList();
    try (WriteSequence sequence = engine.startWrites(operations, 1, EngineHarness.BUDGET)) {
      int index = 0;
      while (index < operations.size()) {
        PartitionId partition = new PartitionId(0, random.nextInt(10) == 0 ? 1 : 0);
        assertThat(describeOutcome(sequence.apply(index, partition)))
            .isEqualTo(describeOutcome(reference.apply(partition, operations.get(index), 1)));
        index += random.nextInt(200) == 0 ? random.nextInt(1, 150) : 1;
      }
    }
  }

  private WriteOperation drawOperation() {
    String id = "id-" + random.nextInt(random.nextInt(4) == 0 ? 10 : ID_COUNT);
    String title = "\"title\":\"" + "word ".repeat(random.nextInt(3)) + '"';
    String stock = "\"stock\":" + random.nextInt(5);
    return switch (random.nextInt(20)) {
      case 0 -> EngineHarness.createDelete(id);
      case 1 -> EngineHarness.createIndex(id, "{\"stock\":\"invalid\"}");
      case 2 -> EngineHarness.createIndex(id, "{" + title + "}");
      case 3, 4, 5 ->
          WriteOperation.create(
              id,
              new WriteAction.Create(("{" + title + "," + stock + "}").getBytes(UTF_8)),
              WriteCondition.NONE);
      case 6, 7, 8, 9, 10 ->
          EngineHarness.createUpdate(EngineHarness.SCHEMA, id, "{" + title + "}");
      default -> EngineHarness.createUpdate(EngineHarness.SCHEMA, id, "{" + stock + "}");
    };
  }

  private static String describeOutcome(OperationOutcome outcome) {
    return outcome instanceof OperationOutcome.Failure failure
        ? failure.error().getMessage()
        : outcome.toString();
  }

  private static String describeContent(ShardEngine engine) {
    EngineSnapshot snapshot = engine.createSnapshot();
    StringBuilder content = new StringBuilder(snapshot.getFieldStatistics("title").toString());
    snapshot.release();
    for (int number = 0; number < 2 * ID_COUNT; number++) {
      DocumentState state =
          engine.getDocumentState(new PartitionId(0, number % 2), "id-" + number / 2);
      if (state != null) {
        content.append(
            "\n%s %d %d ".formatted(state.id(), state.version(), state.sequenceNumber()));
        content.append(state.isTombstone() ? "deleted" : new String(state.source(), UTF_8));
      }
    }
    return content.toString();
  }
}
