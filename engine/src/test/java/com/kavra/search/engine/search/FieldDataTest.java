package com.kavra.search.engine.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.TermIds;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.io.DamagedFileException;
import com.kavra.search.engine.ordinals.OrdinalsFile;
import com.kavra.search.engine.search.cache.CacheSession;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.postings.KeywordOrdinals;
import com.kavra.search.engine.search.postings.TermOrdinals;
import com.kavra.search.engine.search.result.AggregationResult;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.codec.Json;
import com.kavra.search.scheduler.TimeSlice;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks the data that a merge prepares for facets, sorts and nested queries. */
final class FieldDataTest {
  private static final int SEGMENT_SIZE = 17_000;

  /** The share of the documents with a value, their most values, and the field's distinct terms. */
  private record Shape(double share, int maxValueCount, int termCount) {}

  private static final Map<String, Shape> SHAPES_BY_FIELD =
      new TreeMap<>(
          Map.of(
              "constant", new Shape(1, 1, 1),
              "dense", new Shape(0.8, 1, 300),
              "unique", new Shape(1, 1, 1_000_000),
              "sparse", new Shape(0.05, 1, 17),
              "dense_list", new Shape(0.9, 5, 40),
              "sparse_list", new Shape(0.1, 30, 5_000)));

  private static final String PROPERTIES =
      SHAPES_BY_FIELD.keySet().stream()
          .map(field -> "\"" + field + "\": {\"type\": \"keyword\", \"update_in_place\": true}")
          .collect(Collectors.joining(",", "{", "}"));

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Map<String, List<String>>> documents = new ArrayList<>();
  @TempDir private Path directory;

  @Test
  void storedOrdinalsAndTheirCopiesHaveTheValuesOfTheDocuments() throws IOException {
    try (SearchFixture fixture = createFixture(PROPERTIES)) {
      addDocuments(fixture, 2 * SEGMENT_SIZE);
      fixture.restartEngine();
      EngineSnapshot snapshot = fixture.createSnapshot();
      for (String field : SHAPES_BY_FIELD.keySet()) {
        Leaf leaf = snapshot.getLeaves().getFirst();
        assertThat(leaf.findStoredOrdinals(field)).as(field).isNotNull();
        TermOrdinals ordinals = loadOrdinals(fixture, snapshot, field);
        assertThat(ordinals).isNotInstanceOf(KeywordOrdinals.class);
        checkOrdinals(leaf, field, ordinals);

        for (int searchCount = 0; searchCount < 30; searchCount++) {
          ordinals = loadOrdinals(fixture, snapshot, field);
        }
        assertThat(ordinals).as(field).isInstanceOf(KeywordOrdinals.class);
        checkOrdinals(leaf, field, ordinals);
      }
      snapshot.release();
    }
  }

  @Test
  void updatesInPlaceOverrideStoredOrdinals() throws IOException {
    try (SearchFixture fixture = createFixture(PROPERTIES)) {
      addDocuments(fixture, SEGMENT_SIZE);
      for (int number = 0; number < SEGMENT_SIZE; number += 7) {
        String term = "t" + random.nextInt(600);
        documents.get(number).put("constant", List.of(term));
        fixture.updateDocument(number, "{\"constant\": \"" + term + "\"}");
      }
      EngineSnapshot snapshot = fixture.createSnapshot();
      Leaf leaf = snapshot.getLeaves().getFirst();

      assertThat(leaf.getLiveDocumentCount()).isEqualTo(SEGMENT_SIZE);
      assertThat(leaf.findStoredOrdinals("constant")).isNotNull();
      checkOrdinals(leaf, "constant", loadOrdinals(fixture, snapshot, "constant"));
      snapshot.release();
    }
  }

  @Test
  void damagedOrdinalsFailTheSearch() throws IOException {
    try (SearchFixture fixture = createFixture(PROPERTIES)) {
      addDocuments(fixture, SEGMENT_SIZE);
      try (FileChannel file =
          FileChannel.open(listOrdinalsFiles().getFirst(), StandardOpenOption.WRITE)) {
        // The first field starts at the second line.
        file.write(ByteBuffer.wrap(new byte[] {0x55}), 200);
      }

      assertThatThrownBy(
              () -> fixture.search("{\"aggs\": {\"a\": {\"terms\": {\"field\": \"constant\"}}}}"))
          .isInstanceOf(DamagedFileException.class);
    }
  }

  @Test
  void version5WritesNoOrdinals() throws IOException {
    try (SearchFixture fixture = createFixture("{\"dense\": {\"type\": \"keyword\"}}")) {
      fixture.setEngineFeatureVersion(FeatureVersion.V5);
      addSources(fixture, 0, number -> "{\"dense\": \"t" + number % 9 + "\"}");

      assertThat(listOrdinalsFiles()).isEmpty();
    }
  }

  @Test
  void version5MergeBuildsTheElementDataThatSearchesUse() throws IOException {
    String request =
        """
        {"size": 0, "track_total_hits": true, "query": {"nested": {"path": "variants", "query": {"bool": {"filter": [
          {"term": {"variants.color": "c1"}}, {"range": {"variants.stock": {"gt": 0}}}]}}}}}""";
    IntFunction<String> sources =
        number ->
            "{\"variants\": [{\"color\": \"c%d\", \"stock\": %d}, {\"color\": \"c7\", \"stock\": 1}]}"
                .formatted(number % 2, number % 5);
    try (SearchFixture fixture =
        createFixture(
            """
            {"variants": {"type": "nested", "properties": {"color": {"type": "keyword"}, "stock": {"type": "integer"}}}}""")) {
      fixture.setEngineFeatureVersion(FeatureVersion.V5);
      addSources(fixture, 0, sources);
      assertThat(fixture.search(request).totalHits().value()).isEqualTo(SEGMENT_SIZE * 2 / 5);
      long firstBytes = fixture.getCache().getUsedBytes();

      addSources(fixture, SEGMENT_SIZE, sources);
      EngineSnapshot snapshot = fixture.createSnapshot();
      assertThat(snapshot.getLeaves().getFirst().getMaxDocument()).isEqualTo(2 * SEGMENT_SIZE);
      snapshot.release();
      long mergedBytes = fixture.getCache().getUsedBytes();

      assertThat(mergedBytes).isGreaterThan(firstBytes * 3 / 2);
      assertThat(fixture.search(request).totalHits().value()).isEqualTo(SEGMENT_SIZE * 4 / 5);
      assertThat(fixture.getCache().getUsedBytes()).isLessThan(mergedBytes + (4 << 10));
    }
  }

  @Test
  void facetOfANestedKeywordReadsStoredOrdinalsAfterARestart() throws IOException {
    try (SearchFixture fixture =
        createFixture(
            "{\"v\": {\"type\": \"nested\", \"properties\": {\"color\": {\"type\": \"keyword\"}}}}")) {
      addSources(
          fixture,
          0,
          number ->
              "{\"v\": [{\"color\": [\"a\", \"a\", \"c%d\"]}, {}, {\"color\": \"a\"}]}"
                  .formatted(number % 2));
      fixture.restartEngine();

      AggregationResult nested =
          fixture
              .search(
                  """
                  {"size": 0, "aggs": {"v": {"nested": {"path": "v"}, "aggs": {"colors": {"terms": {"field": "v.color"}}}}}}""")
              .aggregations()
              .getFirst();

      assertThat(
              ((AggregationResult.TermsResult) nested.listBucketContents().getFirst().getFirst())
                  .buckets())
          .map(bucket -> bucket.docCount())
          .containsExactly(2L * SEGMENT_SIZE, SEGMENT_SIZE / 2L, SEGMENT_SIZE / 2L);
      assertThat(fixture.getCache().getUsedBytes()).isLessThan(2 << 10);
    }
  }

  private SearchFixture createFixture(String properties) throws IOException {
    return new SearchFixture(directory, properties, "{}", SEGMENT_SIZE, /* mergeFactor= */ 2);
  }

  private List<Path> listOrdinalsFiles() throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files.filter(file -> file.toString().endsWith(OrdinalsFile.EXTENSION)).toList();
    }
  }

  private static void addSources(SearchFixture fixture, int first, IntFunction<String> sources) {
    fixture.addDocuments(
        IntStream.range(first, first + SEGMENT_SIZE).mapToObj(sources).toArray(String[]::new));
  }

  private void addDocuments(SearchFixture fixture, int documentCount) {
    for (int first = 0; first < documentCount; first += SEGMENT_SIZE) {
      addSources(fixture, first, _ -> generateSource());
    }
  }

  private String generateSource() {
    Map<String, List<String>> document = new TreeMap<>();
    Map<String, Object> source = new TreeMap<>();
    SHAPES_BY_FIELD.forEach(
        (field, shape) -> {
          int valueCount =
              random.nextDouble() < shape.share ? 1 + random.nextInt(shape.maxValueCount) : 0;
          List<String> terms =
              random.ints(valueCount, 0, shape.termCount).mapToObj(term -> "t" + term).toList();
          document.put(field, List.copyOf(new TreeSet<>(terms)));
          source.put(field, valueCount == 1 ? terms.getFirst() : terms);
        });
    documents.add(document);
    return Json.MAPPER.writeValueAsString(source);
  }

  private static TermOrdinals loadOrdinals(
      SearchFixture fixture, EngineSnapshot snapshot, String field) {
    LeafContext context = new CacheSession(fixture.getCache(), snapshot).openLeaf(0);
    context.resumeLoading(TimeSlice.UNLIMITED, Scratch.acquireForThread());
    return TermOrdinals.loadOrdinals(context, field);
  }

  private void checkOrdinals(Leaf leaf, String field, TermOrdinals ordinals) {
    List<String> terms = new ArrayList<>();
    for (int ordinal = 0; ordinal < ordinals.getTermCount(); ordinal++) {
      terms.add(ordinals.getTerm(ordinal, new BytesRef()).utf8ToString());
      assertThat(ordinals.findOrdinal(new BytesRef(terms.getLast()))).isEqualTo(ordinal);
      assertThat(ordinals.findOrdinal(new BytesRef(terms.getLast() + " ")))
          .isEqualTo(~(ordinal + 1));
    }
    assertThat(terms).isSorted();
    assertThat(ordinals.findOrdinal(new BytesRef(""))).isEqualTo(~0);
    assertThat(ordinals.isMultiValued()).isEqualTo(SHAPES_BY_FIELD.get(field).maxValueCount > 1);
    for (int document = 0; document < leaf.getMaxDocument(); document++) {
      List<Integer> visited = new ArrayList<>();
      ordinals.visitOrdinals(document, visited::add);
      assertThat(visited.reversed().stream().map(terms::get).toList())
          .isEqualTo(documents.get(Integer.parseInt(leaf.getId(document))).get(field));
      assertThat(ordinals.getOrdinal(document, /* isHighest= */ true))
          .isEqualTo(visited.isEmpty() ? TermIds.NONE : visited.getFirst());
      assertThat(ordinals.getOrdinal(document, /* isHighest= */ false))
          .isEqualTo(visited.isEmpty() ? TermIds.NONE : visited.getLast());
    }
    if (!ordinals.isMultiValued()) {
      int[] batch = random.ints(Scratch.BATCH_SIZE, 0, leaf.getMaxDocument()).toArray();
      int[] expected =
          IntStream.of(batch)
              .map(number -> ordinals.getOrdinal(number, /* isHighest= */ true))
              .toArray();
      ordinals.gatherIds(batch, batch.length, batch);
      assertThat(batch).isEqualTo(expected);
    }
  }
}
