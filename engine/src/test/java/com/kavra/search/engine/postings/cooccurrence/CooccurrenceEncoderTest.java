package com.kavra.search.engine.postings.cooccurrence;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.postings.StoredField;
import com.kavra.search.engine.storage.EngineHarness;
import com.kavra.search.engine.storage.state.EngineSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CooccurrenceEncoderTest {
  private static final int DOCUMENT_COUNT = 4_096;

  @Test
  void heapEstimateCoversThePositionsOfLongDocuments(@TempDir Path directory) throws IOException {
    EngineSettings settings =
        new EngineSettings(
            DOCUMENT_COUNT, 1 << 26, Duration.ZERO, 1 << 30, 64, 2, 0.3, 50_000, 1 << 30);
    String longText = IntStream.range(0, 195).mapToObj(i -> "w" + i).collect(joining(" "));
    try (EngineHarness harness = new EngineHarness(directory, settings)) {
      for (int number = 0; number <= DOCUMENT_COUNT; number++) {
        String title = number % 25 == 0 ? longText : "rare" + number;
        harness.index(Integer.toString(number), "{\"title\":\"%s\"}".formatted(title));
      }
      harness.runAllTasks();
      EngineSnapshot snapshot = harness.getEngine().createSnapshot();
      StoredField field = (StoredField) snapshot.getLeaves().getFirst().getTerms("title");
      List<FrequentTerm> terms = FrequentTerm.selectTerms(field, DOCUMENT_COUNT, () -> {});
      snapshot.release();

      // Each document of the last lead has every earlier term, and one array lists all these pairs.
      int leadDocumentCount = terms.getLast().documentCount();
      long positionBytes = (long) Integer.BYTES * leadDocumentCount * (terms.size() - 1);
      assertThat(CooccurrenceEncoder.estimateHeapBytes(leadDocumentCount))
          .isGreaterThanOrEqualTo(positionBytes);
    }
  }
}
