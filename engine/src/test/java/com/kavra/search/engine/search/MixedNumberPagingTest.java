package com.kavra.search.engine.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.search.aggregation.FallbackFields;
import com.kavra.search.engine.search.result.AggregationResult;
import com.kavra.search.engine.search.result.QueryResult;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.engine.search.result.ResultMerger;
import com.kavra.search.engine.search.result.SortValue;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.search.SearchRequest;
import com.kavra.search.model.search.SearchRequestParser;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Pages of hits and buckets over indices in which a field has different numeric types. */
final class MixedNumberPagingTest {
  private static final String MAPPING =
      "{'code': {'type': '%s'}, 'group': {'type': 'long'}, 'rank': {'type': 'long'}}";

  @TempDir private Path directory;
  private final List<SearchFixture> indices = new ArrayList<>();

  @AfterEach
  void closeIndices() {
    indices.forEach(SearchFixture::close);
  }

  @ParameterizedTest
  @CsvSource({"double, false", "double, true", "float, false", "float, true"})
  void pagesOfOneHitEqualOnePage(String floatingType, boolean sendsStrings) throws IOException {
    int documentCount = createIndicesWithLargeCodes(floatingType);

    for (String prefix : List.of("", "'group', ")) {
      for (String order : List.of("asc", "desc")) {
        assertCompletePages(
            "%s{'code': '%s'}, 'rank'".formatted(prefix, order),
            documentCount,
            value -> sendsStrings ? "'" + formatNumber(value) + "'" : formatNumber(value));
      }
    }
  }

  /** A float holds each number exactly, and is shown with fewer digits. */
  @ParameterizedTest
  @ValueSource(strings = {"float double", "float long", "float double long"})
  void cursorWithTheExactValueOfAFloatIsNotThatFloat(String types) throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    List<Double> codes = new ArrayList<>(List.of(1500000.25, 2500000.75, 123456792.0, 0x1p31));
    for (int exponent = -10; exponent < 70; exponent += 4) {
      codes.add((double) Math.scalb(1 + random.nextFloat(), exponent));
    }
    int documentCount = 0;
    for (String type : Splitter.on(' ').split(types)) {
      SearchFixture index = createIndex(type, FeatureVersion.LATEST);
      for (double code : codes) {
        index.addDocuments(
            "{\"code\": %s, \"group\": 0, \"rank\": %d}"
                .formatted(
                    type.equals("long") ? Long.toString((long) code) : Double.toString(code),
                    random.nextLong()));
        documentCount++;
      }
    }

    for (String prefix : List.of("", "'group', ")) {
      for (String order : List.of("asc", "desc")) {
        assertCompletePages(
            "%s{'code': '%s'}, 'rank'".formatted(prefix, order),
            documentCount,
            MixedNumberPagingTest::formatNumber);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "double, asc, false",
    "double, desc, false",
    "float, asc, false",
    "float, desc, false",
    "double, asc, true",
    "double, desc, true",
    "float, asc, true",
    "float, desc, true"
  })
  void compositePagesHaveEachBucketOnce(String floatingType, String order, boolean sendsStrings)
      throws IOException {
    int documentCount = createIndicesWithLargeCodes(floatingType) + 2;
    addDocument(indices.getFirst(), /* code= */ 5, /* rank= */ 1);
    indices.getLast().addDocuments("{\"code\": 5.99, \"group\": 0, \"rank\": 0}");
    String quote = sendsStrings ? "'" : "";
    String sources =
        "'sources': [{'code': {'terms': {'field': 'code', 'order': '%s'}}}, {'rank': {'terms': {'field': 'rank'}}}]"
            .formatted(order);

    List<SortValue> keys = new ArrayList<>();
    List<AggregationResult.Bucket> page = readCompositePage(sources);
    while (!page.isEmpty() && keys.size() <= documentCount) {
      keys.add(page.getFirst().key());
      List<SortValue> after = ((SortValue.OfTuple) keys.getLast()).values();
      page =
          readCompositePage(
              "%s, 'after': {'code': %s, 'rank': %s}"
                  .formatted(
                      sources,
                      quote + formatNumber(after.get(0)) + quote,
                      formatNumber(after.get(1))));
    }

    assertThat(keys).hasSize(documentCount).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @CsvSource({"float, double", "double, float"})
  void missingValueOfAnUnmappedFieldHasOneMeaning(String type, String unmappedType)
      throws IOException {
    createIndicesWithUnmappedCode(type, /* code= */ "1500000.25");

    for (String order : List.of("asc", "desc")) {
      assertCompletePages(
          "{'code': {'order': '%s', 'unmapped_type': '%s', 'missing': 1500000.25}}, 'rank'"
              .formatted(order, unmappedType),
          4,
          MixedNumberPagingTest::formatNumber);
    }
  }

  @Test
  void floatOfTheHighestLongIsPagedBesideAnUnmappedLong() throws IOException {
    createIndicesWithUnmappedCode("float", Long.toString(Long.MAX_VALUE));

    for (String order : List.of("'asc'", "'desc', 'missing': '_first'")) {
      assertCompletePages(
          "{'code': {'order': %s, 'unmapped_type': 'long'}}, 'rank'".formatted(order),
          4,
          MixedNumberPagingTest::formatNumber);
    }
  }

  private void createIndicesWithUnmappedCode(String type, String code) throws IOException {
    SearchFixture mapped = createIndex(type, FeatureVersion.LATEST);
    SearchFixture unmapped =
        new SearchFixture(
            Files.createDirectory(directory.resolve("unmapped")),
            "{\"rank\": {\"type\": \"long\"}}",
            "{}");
    indices.add(unmapped);
    for (int rank = 0; rank < 4; rank += 2) {
      mapped.addDocuments("{\"code\": %s, \"rank\": %d}".formatted(code, rank));
      unmapped.addDocuments("{\"rank\": %d}".formatted(rank + 1));
    }
  }

  @Test
  void compositeKeyInAStringMayExceedTheRangeOfOneIndex() throws IOException {
    addDocument(createIndex("integer", FeatureVersion.LATEST), /* code= */ 5, /* rank= */ 1);
    addDocument(createIndex("long", FeatureVersion.LATEST), 3_000_000_001L, /* rank= */ 2);

    assertThat(
            readCompositePage(
                "'sources': [{'code': {'terms': {'field': 'code'}}}], 'after': {'code': '3000000000'}"))
        .extracting(AggregationResult.Bucket::key)
        .containsExactly(new SortValue.OfTuple(List.of(new SortValue.OfLong(3_000_000_001L))));
  }

  /** Returns the number of documents, each of which has a rank of its own. */
  private int createIndicesWithLargeCodes(String floatingType) throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    List<Long> codes = new ArrayList<>(List.of(Long.MAX_VALUE, Long.MAX_VALUE - 1));
    for (long base : new long[] {1L << 40, 1L << 53, 1L << 60, -1L << 60, random.nextLong()}) {
      long shownDouble = new BigDecimal(Double.toString((double) base)).longValueExact();
      long shownFloat = new BigDecimal(Float.toString((float) base)).longValueExact();
      codes.addAll(List.of(base - 1, base, base + 1, shownDouble, shownDouble + 1, shownFloat));
    }
    for (String type : List.of("long", floatingType)) {
      SearchFixture index = createIndex(type, FeatureVersion.LATEST);
      codes.forEach(code -> addDocument(index, code, random.nextLong()));
    }
    return 2 * codes.size();
  }

  /** Nodes of 0.4.0 round the long, so merges and cursors on the others must do the same. */
  @Test
  void longTiesWithItsNearestDoubleBeforeTheFinalization() throws IOException {
    addDocument(createIndex("long", FeatureVersion.V4), (1L << 53) + 1, /* rank= */ 1);
    addDocument(createIndex("double", FeatureVersion.V4), 1L << 53, /* rank= */ 2);

    assertCompletePages("'group', 'code', 'rank'", 2, MixedNumberPagingTest::formatNumber);
  }

  @Test
  void pagesAreCompleteBeforeTheFinalization() throws IOException {
    addDocument(createIndex("long", FeatureVersion.V4), (1L << 53) + 1, /* rank= */ 2);
    addDocument(createIndex("double", FeatureVersion.V4), 1L << 53, /* rank= */ 1);

    assertCompletePages("{'code': 'desc'}, 'rank'", 2, MixedNumberPagingTest::formatNumber);
  }

  private SearchFixture createIndex(String type, FeatureVersion version) throws IOException {
    SearchFixture index =
        new SearchFixture(
            Files.createDirectory(directory.resolve(type)),
            MAPPING.formatted(type).replace('\'', '"'),
            "{}");
    index.setSearchFeatureVersion(version);
    indices.add(index);
    return index;
  }

  private static void addDocument(SearchFixture index, long code, long rank) {
    index.addDocuments("{\"code\": %d, \"group\": 0, \"rank\": %d}".formatted(code, rank));
  }

  private void assertCompletePages(
      String sortKeys, int documentCount, Function<SortValue, String> formatter) {
    List<RankedHit> expected = searchIndices("{'size': 1000, 'sort': [%s]}".formatted(sortKeys));
    List<RankedHit> paged = new ArrayList<>();
    List<RankedHit> page = searchIndices("{'size': 1, 'sort': [%s]}".formatted(sortKeys));
    while (!page.isEmpty() && paged.size() <= documentCount) {
      paged.addAll(page);
      List<String> cursor = page.getFirst().sortValues().stream().map(formatter).toList();
      page =
          searchIndices(
              "{'size': 1, 'sort': [%s], 'search_after': %s}".formatted(sortKeys, cursor));
    }

    assertThat(expected).hasSize(documentCount);
    assertThat(Lists.transform(paged, RankedHit::sortValues))
        .as(sortKeys)
        .isEqualTo(Lists.transform(expected, RankedHit::sortValues));
  }

  private List<RankedHit> searchIndices(String json) {
    return mergeResults(parseRequest(json)).hits();
  }

  private List<AggregationResult.Bucket> readCompositePage(String options) {
    SearchRequest request =
        parseRequest(
            "{'size': 0, 'aggs': {'page': {'composite': {'size': 1, %s}}}}".formatted(options));
    List<AggregationResult> results =
        new ResultMerger(request)
            .reduceAggregations(mergeResults(request), 0, FeatureVersion.LATEST);
    return ((AggregationResult.CompositeResult) results.getFirst()).buckets();
  }

  private static SearchRequest parseRequest(String json) {
    return SearchRequestParser.parse(json.replace('\'', '"').getBytes(UTF_8));
  }

  private QueryResult mergeResults(SearchRequest request) {
    FallbackFields fallbackFields =
        FallbackFields.selectFields(
            request, Lists.transform(indices, index -> index.getSchema().mapping()));
    List<QueryResult> results = new ArrayList<>();
    for (SearchFixture index : indices) {
      CompiledSearch search =
          CompiledSearch.compile(
              request, new IndexId(results.size()), index.getSchema(), fallbackFields, 0);
      SearchScope scope =
          new SearchScope(SearchScope.ALL_PARTITIONS, request.trackTotalHitsUpTo(), false);
      EngineSnapshot snapshot = index.createSnapshot();
      try {
        results.add(
            new LeafSearcher(index.getCache())
                .startSearch(search, new long[0], snapshot, scope)
                .runToCompletion());
      } finally {
        snapshot.release();
      }
    }
    return new ResultMerger(request).merge(results);
  }

  private static String formatNumber(SortValue value) {
    return switch (value) {
      case SortValue.OfLong(long number) -> Long.toString(number);
      case SortValue.OfFloat(float number) -> Float.toString(number);
      default -> Double.toString(value.toDouble());
    };
  }
}
