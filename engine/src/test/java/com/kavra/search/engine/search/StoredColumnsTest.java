package com.kavra.search.engine.search;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.column.NumericColumn;
import com.kavra.search.engine.column.StoredColumnsFile;
import com.kavra.search.engine.element.ElementTermsFile;
import com.kavra.search.engine.io.DamagedFileException;
import com.kavra.search.engine.storage.state.LeafView;
import com.kavra.search.model.FeatureVersion;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the files that keep a segment's sparse and nested fields off the heap. */
final class StoredColumnsTest {
  private static final int SEGMENT_SIZE = 4_000;
  private static final int ATTRIBUTE_COUNT = 40;

  private static final String PROPERTIES =
      IntStream.range(0, ATTRIBUTE_COUNT)
          .mapToObj("'a%d': {'type': 'long'},"::formatted)
          .collect(
              joining(
                  "",
                  "{",
                  """
                  'sizes': {'type': 'long'}, 'v': {'type': 'nested', 'properties': {'color': {'type': 'keyword'},
                    'name': {'type': 'text'}, 'stock': {'type': 'integer'}}}}"""))
          .replace('\'', '"');

  private static final String NESTED_REQUEST =
      """
      {"size": 0, "track_total_hits": true, "query": {"nested": {"path": "v", "query": {"bool": {"filter": [
        {"term": {"v.color": "c1"}}, {"range": {"v.stock": {"gt": 0}}}]}}}}}""";

  @TempDir private Path directory;

  @Test
  void searchAfterAMergeOrARestartBuildsNoElementData() throws IOException {
    try (SearchFixture fixture = createFixture()) {
      addSources(fixture, 0, StoredColumnsTest::formatListing);
      addSources(fixture, SEGMENT_SIZE, StoredColumnsTest::formatListing);

      for (int restartCount = 0; restartCount < 2; restartCount++) {
        assertThat(fixture.search(NESTED_REQUEST).totalHits().value())
            .isEqualTo(SEGMENT_SIZE * 4 / 5);
        assertThat(fixture.getCache().getUsedBytes()).isLessThan(2 << 10);
        // The revision takes 8 bytes, and the range index of the stocks 4.
        assertThat(measureColumnBytes(fixture)).isLessThan(2 * SEGMENT_SIZE * 20L);
        fixture.restartEngine();
      }
    }
  }

  @Test
  void blocksOfElementsHaveTheBoundsOfTheirValues() throws IOException {
    try (SearchFixture fixture = createFixture()) {
      addSources(fixture, 0, "{\"v\": [{\"stock\": %1$d}, {\"stock\": -%1$d}]}"::formatted);
      EngineSnapshot snapshot = fixture.createSnapshot();
      NumericColumn column =
          snapshot
              .getLeaves()
              .getFirst()
              .getStoredColumn(fixture.getSchema().mapping().findField("v.stock"))
              .findStoredElements();

      long[] values = new long[NumericColumn.BLOCK_SIZE];
      for (int block = 0; block < 2 * SEGMENT_SIZE / values.length; block++) {
        column.readBlock(block, values);
        assertThat(values[63]).isEqualTo(column.get(block * values.length + 63));
        assertThat(column.getBlockMinimum(block))
            .isEqualTo(LongStream.of(values).min().getAsLong());
        assertThat(column.getBlockMaximum(block))
            .isEqualTo(LongStream.of(values).max().getAsLong());
      }
      snapshot.release();
    }
  }

  /** Up to version 5, a search converts the same postings, and the columns are on the heap. */
  @Test
  void storedTermsScoreLikeConvertedOnes(@TempDir Path oldDirectory) throws IOException {
    try (SearchFixture fixture = createFixture();
        SearchFixture old = new SearchFixture(oldDirectory, PROPERTIES, "{}", SEGMENT_SIZE, 2)) {
      old.setEngineFeatureVersion(FeatureVersion.V5);
      addSources(fixture, 0, StoredColumnsTest::formatListing);
      addSources(old, 0, StoredColumnsTest::formatListing);

      assertThat(listFiles(oldDirectory, StoredColumnsFile.EXTENSION)).isEmpty();
      assertThat(listFiles(oldDirectory, ElementTermsFile.EXTENSION)).isEmpty();
      // Repeated terms get a copy on the heap.
      for (String words : List.of("red", "wool", "red wool", "red", "wool", "red wool w7")) {
        String request =
            """
            {"size": 30, "query": {"nested": {"path": "v", "score_mode": "max", "query": {"match": {"v.name": "%s"}}}}}"""
                .formatted(words);
        SearchFixture.Response actual = fixture.search(request);
        SearchFixture.Response expected = old.search(request);
        assertThat(actual.listIds()).hasSize(30).isEqualTo(expected.listIds());
        assertThat(actual.hits().stream().map(hit -> hit.score()).toList())
            .isEqualTo(expected.hits().stream().map(hit -> hit.score()).toList());
      }
    }
  }

  @Test
  void phraseReadsPositionsAfterItsTermsWereCopiedToTheHeap() throws IOException {
    String request =
        """
        {"track_total_hits": true, "query": {"nested": {"path": "v", "query": {"%s": {"v.name": "wool blend"}}}}}""";
    try (SearchFixture fixture = createFixture()) {
      addSources(fixture, 0, StoredColumnsTest::formatListing);
      for (int searchCount = 0; searchCount < 10; searchCount++) {
        assertThat(fixture.search(request.formatted("match")).totalHits().value())
            .isEqualTo(SEGMENT_SIZE);
      }

      assertThat(fixture.search(request.formatted("match_phrase")).totalHits().value())
          .isEqualTo(SEGMENT_SIZE - Math.ceilDiv(SEGMENT_SIZE, 11));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {StoredColumnsFile.EXTENSION, ElementTermsFile.EXTENSION})
  void damagedFileFailsTheSearch(String extension) throws IOException {
    try (SearchFixture fixture = createFixture()) {
      addSources(fixture, 0, StoredColumnsTest::formatListing);
      try (FileChannel file =
          FileChannel.open(listFiles(directory, extension).getFirst(), StandardOpenOption.WRITE)) {
        file.write(ByteBuffer.allocate((int) file.size() - 64), 64);
      }

      assertThatThrownBy(() -> fixture.search(NESTED_REQUEST))
          .isInstanceOf(DamagedFileException.class);
    }
  }

  /** Each attribute has its own share of documents, clustering, list length and width in bits. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void sparseValuesSurviveUpdatesMergesRestartsAndMoves(long seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    List<long[][]> documents = new ArrayList<>();
    try (SearchFixture fixture = createFixture()) {
      for (int round = 0; round < 4; round++) {
        addSources(
            fixture,
            documents.size(),
            number -> {
              long[][] values = new long[ATTRIBUTE_COUNT][];
              Arrays.setAll(
                  values,
                  attribute ->
                      (attribute % 2 == 0 ? random.nextInt(10_000) : number % 10_000)
                              < 1 + 25 * attribute
                          ? drawValues(attribute, random)
                          : new long[0]);
              documents.add(values);
              return IntStream.range(0, ATTRIBUTE_COUNT)
                  .filter(attribute -> values[attribute].length > 0)
                  .mapToObj(attribute -> formatMember(attribute, values[attribute]))
                  .collect(joining(",", "{", "}"));
            });
        for (int i = 0; i < 600; i++) {
          int number = random.nextInt(i % 2 == 0 ? 500 : documents.size());
          int attribute = random.nextInt(ATTRIBUTE_COUNT);
          long[] values = random.nextInt(4) == 0 ? new long[0] : drawValues(attribute, random);
          documents.get(number)[attribute] = values;
          fixture.updateDocument(number, "{" + formatMember(attribute, values) + "}");
        }
        switch (round) {
          case 1 -> fixture.restartEngine();
          case 2 -> fixture.movePartition();
          default -> {}
        }
        checkColumns(fixture, documents);
        checkLookups(fixture, documents, 3 + 4 * random.nextInt(ATTRIBUTE_COUNT / 4));
      }
    }
  }

  private static long[] drawValues(int attribute, SplittableRandom random) {
    int shift = attribute % 5 == 4 ? 0 : 63 - attribute;
    return LongStream.generate(
            () ->
                shift == 0 && random.nextInt(9) == 0 ? Long.MIN_VALUE : random.nextLong() >> shift)
        .limit(attribute % 3 == 0 ? random.nextInt(1, 4) : 1)
        .sorted()
        .toArray();
  }

  private static String formatMember(int attribute, long[] values) {
    return "\"a%d\":%s"
        .formatted(attribute, values.length == 1 ? "" + values[0] : Arrays.toString(values));
  }

  private static void checkColumns(SearchFixture fixture, List<long[][]> documents) {
    EngineSnapshot snapshot = fixture.createSnapshot();
    for (Leaf leaf : snapshot.getLeaves()) {
      int[] numbers =
          IntStream.range(0, leaf.getMaxDocument())
              .map(document -> Integer.parseInt(leaf.getId(document)))
              .toArray();
      assertThat(leaf.getLiveDocumentCount()).isEqualTo(numbers.length);
      for (int attribute = 0; attribute < ATTRIBUTE_COUNT; attribute++) {
        NumericColumn column = leaf.getColumn("a" + attribute);
        // The prime step makes a reader seek in both directions.
        for (int i = 0; i < 2 * numbers.length; i++) {
          int document = i < numbers.length ? i : (int) (i * 7919L % numbers.length);
          long[] expected = documents.get(numbers[document])[attribute];
          long[] actual = column == null ? new long[0] : column.getValues(document);
          if (expected.length > 0 || actual.length > 0) {
            assertThat(actual).isEqualTo(expected);
            int block = document / NumericColumn.BLOCK_SIZE;
            assertThat(actual[0])
                .isBetween(column.getBlockMinimum(block), column.getBlockMaximum(block));
          }
        }
      }
    }
    snapshot.release();
  }

  private static void checkLookups(SearchFixture fixture, List<long[][]> documents, int attribute) {
    documents.stream()
        .flatMapToLong(values -> LongStream.of(values[attribute]))
        .limit(20)
        .forEach(
            value ->
                assertThat(
                        fixture
                            .search(
                                "{\"size\":0,\"query\":{\"term\":{\"a%d\":%d}}}"
                                    .formatted(attribute, value))
                            .totalHits()
                            .value())
                    .isEqualTo(
                        documents.stream()
                            .filter(values -> Arrays.binarySearch(values[attribute], value) >= 0)
                            .count()));
  }

  private static String formatListing(int number) {
    return """
        {"a%d": 5, "sizes": [1, 2, 3], "v": [{"color": "c%d", "stock": %d, "name": "%s w%d"}, {"color": "c7", "stock": 1, "name": "wool%s"}]}"""
        .formatted(
            number % ATTRIBUTE_COUNT,
            number % 2,
            number % 5,
            "red ".repeat(number % 7),
            number % 100,
            " blend".repeat(number % 11));
  }

  private static long measureColumnBytes(SearchFixture fixture) {
    EngineSnapshot snapshot = fixture.createSnapshot();
    long byteCount =
        snapshot.getLeaves().stream()
            .mapToLong(leaf -> ((LeafView) leaf).getOpenLeaf().getColumns().getMemoryBytes())
            .sum();
    snapshot.release();
    return byteCount;
  }

  private SearchFixture createFixture() throws IOException {
    return new SearchFixture(directory, PROPERTIES, "{}", SEGMENT_SIZE, /* mergeFactor= */ 2);
  }

  private static List<Path> listFiles(Path root, String extension) throws IOException {
    try (Stream<Path> files = Files.walk(root)) {
      return files.filter(file -> file.toString().endsWith("." + extension)).toList();
    }
  }

  private static void addSources(SearchFixture fixture, int first, IntFunction<String> sources) {
    fixture.addDocuments(
        IntStream.range(first, first + SEGMENT_SIZE).mapToObj(sources).toArray(String[]::new));
  }
}
