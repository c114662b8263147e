package com.kavra.search.engine.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.engine.DocumentState;
import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.io.DamagedFileException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damages the ids, the id table and the sources of a segment while its engine is open. */
final class DamagedDocumentsTest {
  private static final List<String> IDS =
      IntStream.range(0, 10).mapToObj(number -> "id".repeat(1 + 4 * number)).toList();

  /** No read depends on the header, the footer and a few empty slots of the id table. */
  private static final int MAX_UNREAD_BYTES = 120;

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"0.documents", "0.source0"})
  void everyInvertedByteFailsTheReadOrChangesNothing(String fileName) throws IOException {
    try (EngineHarness harness = createSegment()) {
      Path file = harness.writeCheckpoint().resolve(fileName);
      EngineSnapshot snapshot = harness.getEngine().createSnapshot();
      List<Object> expected = readEverything(harness, snapshot);
      long detectedCount = 0;
      for (long offset = 0; offset < Files.size(file); offset++) {
        invertByte(file, offset);
        try {
          assertThat(readEverything(harness, snapshot)).as("offset %d", offset).isEqualTo(expected);
        } catch (DamagedFileException _) {
          detectedCount++;
        }
        invertByte(file, offset);
      }
      snapshot.release();

      assertThat(detectedCount).isGreaterThan(Files.size(file) - MAX_UNREAD_BYTES);
      assertThatThrownBy(harness.getEngine()::createSnapshot)
          .isInstanceOf(DamagedFileException.class);
    }
  }

  @Test
  void updateDoesNotPatchADamagedSource() throws IOException {
    try (EngineHarness harness = createSegment()) {
      Path file = harness.writeCheckpoint().resolve("0.source0");
      invertByte(file, 34);

      assertThatThrownBy(() -> harness.update(IDS.get(1), "{\"brand\":\"acme\"}"))
          .isInstanceOf(DamagedFileException.class);
    }
  }

  /** Returns an engine with one segment, of which the first id is a tombstone. */
  private EngineHarness createSegment() throws IOException {
    EngineHarness harness = new EngineHarness(directory, EngineHarness.createSettings(IDS.size()));
    harness.apply(EngineHarness.createDelete(IDS.getFirst()));
    for (String id : IDS.subList(1, IDS.size())) {
      harness.index(id, "{\"title\":\"red sofa\",\"stock\":%d}".formatted(id.length()));
    }
    harness.runAllTasks();
    return harness;
  }

  private static List<Object> readEverything(EngineHarness harness, EngineSnapshot snapshot) {
    List<Object> values = new ArrayList<>();
    for (String id : IDS) {
      DocumentState state = harness.getEngine().getDocumentState(EngineHarness.PARTITION, id);
      assertThat(state).isNotNull();
      values.add(
          state.source() == null ? state.deletedAtMillis() : new String(state.source(), UTF_8));
    }
    for (int number = 0; number < 100; number++) {
      values.add(snapshot.find("missing" + number, _ -> true));
    }
    Leaf leaf = snapshot.getLeaves().getFirst();
    for (int document = 0; document < leaf.getMaxDocument(); document++) {
      values.addAll(
          List.of(leaf.getId(document), leaf.getTieKey(document), leaf.getPartition(document)));
    }
    return values;
  }

  private static void invertByte(Path file, long offset) throws IOException {
    try (FileChannel channel = FileChannel.open(file, READ, WRITE)) {
      ByteBuffer buffer = ByteBuffer.allocate(1);
      channel.read(buffer, offset);
      channel.write(buffer.put(0, (byte) ~buffer.get(0)).clear(), offset);
    }
  }
}
