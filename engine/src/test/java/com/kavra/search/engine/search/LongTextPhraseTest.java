package com.kavra.search.engine.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.postings.GrowingTerms;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Collections;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LongTextPhraseTest {
  private static final int DOCUMENT_COUNT = 60;
  private static final long MAX_SLICE_BYTES = 2 << 20;

  @ParameterizedTest
  @CsvSource({"0, false, 40", "3, false, 40", "3, true, 40"})
  void phraseYieldsBetweenLongTexts(
      int slop, boolean isFlushed, int expectedCount, @TempDir Path directory) throws IOException {
    try (SearchFixture fixture =
        new SearchFixture(
            directory,
            "{\"text\": {\"type\": \"text\"}}",
            "{}",
            /* chunkDocumentCount= */ isFlushed ? DOCUMENT_COUNT : 16_384,
            /* mergeFactor= */ 2)) {
      fixture.addDocuments(
          IntStream.range(0, DOCUMENT_COUNT)
              .mapToObj(
                  number ->
                      number % 3 == 0
                          ? "red ".repeat(1000) + "shoe ".repeat(1000)
                          : "red shoe ".repeat(1000))
              .map("{\"text\": \"%s\"}"::formatted)
              .toArray(String[]::new));
      assertThat(countBufferedDocuments(fixture)).isEqualTo(isFlushed ? 0 : DOCUMENT_COUNT);

      SearchFixture.Response response =
          fixture.searchWithoutCache(
              "{\"size\": 100, \"query\": {\"match_phrase\": {\"text\": {\"query\": \"%s\", \"slop\": %d}}}}"
                  .formatted("red shoe ".repeat(10), slop));

      assertThat(response.listIds()).hasSize(expectedCount).doesNotHaveDuplicates();
      assertThat(response.sliceCount()).isGreaterThanOrEqualTo(DOCUMENT_COUNT - 1);
    }
  }

  @Test
  void phraseYieldsWhileItReadsFrequentTermsOfASegment(@TempDir Path directory) throws IOException {
    assertThat(measureMaxSliceBytes(directory, /* isFlushed= */ true)).isLessThan(MAX_SLICE_BYTES);
  }

  @Test
  void phraseYieldsWhileItReadsFrequentTermsOfTheWriteBuffer(@TempDir Path directory)
      throws IOException {
    assertThat(measureMaxSliceBytes(directory, /* isFlushed= */ false)).isLessThan(MAX_SLICE_BYTES);
  }

  /** The first search decodes the term for itself, and the second into the cache. */
  @Test
  void termQueryYieldsWhileItReadsAFrequentTermOfTheWriteBuffer(@TempDir Path directory)
      throws IOException {
    try (SearchFixture fixture = createRepetitiveTexts(directory, /* isFlushed= */ false)) {
      String search = "{\"query\": {\"bool\": {\"filter\": {\"term\": {\"text\": \"%s\"}}}}}";
      // Loads the classes.
      fixture.search(search.formatted("shoe"));
      fixture.search(search.formatted("shoe"));

      assertThat(measureMaxSliceBytes(fixture, search.formatted("red")))
          .isLessThan(MAX_SLICE_BYTES);
      assertThat(measureMaxSliceBytes(fixture, search.formatted("red")))
          .isLessThan(MAX_SLICE_BYTES);
    }
  }

  private static long measureMaxSliceBytes(Path directory, boolean isFlushed) throws IOException {
    try (SearchFixture fixture = createRepetitiveTexts(directory, isFlushed)) {
      String search =
          """
          {"query": {"bool": {"filter":
            {"match_phrase": {"text": {"query": "red shoe red", "slop": %d}}}}}}""";
      // Loads the classes.
      fixture.search(search.formatted(1));
      return measureMaxSliceBytes(fixture, search.formatted(2));
    }
  }

  /** Returns the largest allocation in one slice of a search that yields at every opportunity. */
  private static long measureMaxSliceBytes(SearchFixture fixture, String search) {
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    EngineSnapshot snapshot = fixture.createSnapshot();
    try {
      ResumableTask<?> task = fixture.startUnscoredSearch(search, snapshot);
      long maxSliceBytes = 0;
      for (boolean isFinished = false; !isFinished; ) {
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        isFinished = task.run(() -> true);
        maxSliceBytes =
            Math.max(maxSliceBytes, threads.getCurrentThreadAllocatedBytes() - startBytes);
      }
      return maxSliceBytes;
    } finally {
      snapshot.release();
    }
  }

  /** Returns an engine with 800,000 positions of each of two terms. */
  private static SearchFixture createRepetitiveTexts(Path directory, boolean isFlushed)
      throws IOException {
    SearchFixture fixture =
        new SearchFixture(
            directory,
            "{\"text\": {\"type\": \"text\"}}",
            "{}",
            /* chunkDocumentCount= */ isFlushed ? 400 : 16_384,
            /* mergeFactor= */ 2);
    String source = "{\"text\": \"%s\"}".formatted("red shoe ".repeat(1000));
    fixture.addDocuments(Collections.nCopies(800, source).toArray(String[]::new));
    assertThat(countBufferedDocuments(fixture)).isEqualTo(isFlushed ? 0 : 800);
    return fixture;
  }

  private static int countBufferedDocuments(SearchFixture fixture) {
    EngineSnapshot snapshot = fixture.createSnapshot();
    try {
      return snapshot.getLeaves().stream()
          .filter(leaf -> leaf.getTerms("text") instanceof GrowingTerms)
          .mapToInt(leaf -> leaf.getMaxDocument())
          .sum();
    } finally {
      snapshot.release();
    }
  }
}
