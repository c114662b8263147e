package com.kavra.search.engine.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.search.result.AggregationResult;
import com.kavra.search.engine.search.result.SortValue;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompositeAggregationTest {
  /**
   * Later leaves have ever lower terms, which displace the buckets of earlier ones, and lack
   * others.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 17, 150})
  void pageSpansLeavesWithDifferentTerms(int after, @TempDir Path directory) throws IOException {
    SplittableRandom random = new SplittableRandom(after);
    List<String> sellers =
        IntStream.range(0, 1000)
            .mapToObj(i -> "%03d".formatted(200 - i / 5 + random.nextInt(60)))
            .toList();
    try (SearchFixture fixture =
        new SearchFixture(directory, "{\"seller\": {\"type\": \"keyword\"}}", "{}", 128, 16)) {
      fixture.addDocuments(
          sellers.stream().map("{\"seller\": \"%s\"}"::formatted).toArray(String[]::new));

      var result =
          (AggregationResult.CompositeResult)
              fixture
                  .search(
                      "{'aggs':{'a':{'composite':{'size':40,'after':{'s':'%03d'},'sources':[{'s':{'terms':{'field':'seller'}}}]}}}}"
                          .formatted(after)
                          .replace('\'', '"'))
                  .aggregations()
                  .getFirst();

      assertThat(result.buckets())
          .map(bucket -> Map.entry(bucket.key(), bucket.docCount()))
          .isEqualTo(
              sellers.stream()
                  .distinct()
                  .sorted()
                  .filter(seller -> Integer.parseInt(seller) > after)
                  .limit(40)
                  .map(
                      seller ->
                          Map.entry(
                              new SortValue.OfTuple(List.of(new SortValue.OfString(seller))),
                              (long) Collections.frequency(sellers, seller)))
                  .toList());
    }
  }

  /** Each of the 1,200,000 keys displaces a bucket, and a search may have 1,000,000 buckets. */
  @ParameterizedTest
  @ValueSource(ints = {512, 16_384})
  void pageWithSubAggregationIgnoresOrderOfDocuments(
      int chunkDocumentCount, @TempDir Path directory) throws IOException {
    int keysPerDocument = 300;
    int documentCount = 4000;
    try (SearchFixture fixture =
        new SearchFixture(
            directory,
            "{\"serial\": {\"type\": \"long\"}, \"price\": {\"type\": \"long\"}}",
            "{}",
            chunkDocumentCount,
            16)) {
      // Two adjacent documents share each key.
      fixture.addDocuments(
          IntStream.range(0, documentCount)
              .mapToObj(
                  i ->
                      "{\"price\": %d, \"serial\": %s}"
                          .formatted(
                              i,
                              IntStream.range(i * keysPerDocument, (i + 2) * keysPerDocument)
                                  .boxed()
                                  .toList()))
              .toArray(String[]::new));
      var result =
          (AggregationResult.CompositeResult)
              fixture
                  .search(
                      """
                      {"size": 0, "aggs": {"page": {"aggs": {"total": {"sum": {"field": "price"}}},
                        "composite": {"size": 600, "sources": [{"serial": {"terms": {"field": "serial", "order": "desc"}}}]}}}}""")
                  .aggregations()
                  .getFirst();

      assertThat(result.buckets()).hasSize(600);
      for (int i = 0; i < result.buckets().size(); i++) {
        AggregationResult.Bucket bucket = result.buckets().get(i);
        long expectedKey = (documentCount + 1L) * keysPerDocument - 1 - i;
        boolean isShared = i >= keysPerDocument;
        assertThat(bucket.key())
            .isEqualTo(new SortValue.OfTuple(List.of(new SortValue.OfLong(expectedKey))));
        assertThat(bucket.docCount()).isEqualTo(isShared ? 2 : 1);
        assertThat(
                ((AggregationResult.MetricResult) bucket.subAggregations().getFirst())
                    .summary()
                    .sum()
                    .toDouble())
            .isEqualTo(isShared ? 3999 + 3998 : 3999);
      }
    }
  }

  /** A composite with a large page defers nothing, so its first buckets are the reference. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'top_hits': {'size': 2}}",
        "{'terms': {'field': 'title.keyword'}}",
        "{'nested': {'path': 'offers'}, 'aggs': {'low': {'min': {'field': 'offers.price'}}}}"
      })
  void deferredDocumentsReachSubAggregation(String child, @TempDir Path directory)
      throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    String properties =
        """
        {"seller": {"type": "keyword"}, "title": {"type": "text", "fields": {"keyword": {"type": "keyword"}}},
         "offers": {"type": "nested", "properties": {"price": {"type": "long"}}}}""";
    try (SearchFixture fixture = new SearchFixture(directory, properties, "{}", 2048, 16)) {
      fixture.addDocuments(
          IntStream.range(0, 5000)
              .mapToObj(
                  i ->
                      "{\"seller\": \"%03d\", \"title\": \"oak%s\", \"offers\": [{\"price\": %d}]}"
                          .formatted(
                              500 - i / 10 + random.nextInt(30),
                              " desk".repeat(random.nextInt(4)),
                              random.nextInt(100)))
              .toArray(String[]::new));
      String template =
          """
          {'query': {'match': {'title': 'oak'}}, 'aggs': {'page': {'aggs': {'child': %s},
            'composite': {'size': %d, 'sources': [{'seller': {'terms': {'field': 'seller'}}}]}}}}""";
      IntFunction<List<AggregationResult.Bucket>> searcher =
          size ->
              ((AggregationResult.CompositeResult)
                      fixture
                          .search(template.formatted(child, size).replace('\'', '"'))
                          .aggregations()
                          .getFirst())
                  .buckets();

      assertThat(searcher.apply(20))
          .usingRecursiveComparison()
          .isEqualTo(searcher.apply(1000).subList(0, 20));
    }
  }

  /** A step of the deferred collection ends between two elements of one document. */
  @Test
  void deferredElementsCountTheirAncestorOnce(@TempDir Path directory) throws IOException {
    String properties =
        "{\"offers\": {\"type\": \"nested\", \"properties\": {\"day\": {\"type\": \"long\"}}}}";
    try (SearchFixture fixture = new SearchFixture(directory, properties, "{}")) {
      fixture.addDocuments(
          IntStream.range(0, 1000)
              .mapToObj(
                  i ->
                      "{\"offers\": %s}"
                          .formatted(Collections.nCopies(7, "{\"day\": " + Math.min(i, 10) + "}")))
              .toArray(String[]::new));
      var offers =
          (AggregationResult.FilterResult)
              fixture
                  .search(
                      """
                      {"aggs": {"offers": {"nested": {"path": "offers"}, "aggs": {"page": {
                        "composite": {"size": 1, "sources": [{"day": {"terms": {"field": "offers.day", "order": "desc"}}}]},
                        "aggs": {"products": {"reverse_nested": {}}}}}}}}""")
                  .aggregations()
                  .getFirst();

      AggregationResult.Bucket bucket =
          ((AggregationResult.CompositeResult) offers.subAggregations().getFirst())
              .buckets()
              .getFirst();
      assertThat(bucket.docCount()).isEqualTo(7 * 990);
      assertThat(((AggregationResult.FilterResult) bucket.subAggregations().getFirst()).docCount())
          .isEqualTo(990);
    }
  }

  /** As doubles, 0.15 / 0.05 is below 3. */
  @Test
  void histogramOfScaledFloatCountsBoundInItsOwnBucket(@TempDir Path directory) throws IOException {
    try (SearchFixture fixture =
        new SearchFixture(
            directory,
            "{\"price\": {\"type\": \"scaled_float\", \"scaling_factor\": 100}}",
            "{}",
            128,
            16)) {
      fixture.addDocuments(
          IntStream.range(0, 100)
              .mapToObj("{\"price\": 0.%02d}"::formatted)
              .toArray(String[]::new));

      assertThat(listBuckets(fixture, "{'p':{'histogram':{'field':'price','interval':0.05}}}"))
          .map(AggregationResult.Bucket::docCount)
          .isEqualTo(Collections.nCopies(20, 5L));
    }
  }

  /** The document has 10^15 combinations of values before the source that excludes it. */
  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void skipsCombinationsOfDocumentWithoutValueInLastSource(@TempDir Path directory)
      throws IOException {
    try (SearchFixture fixture =
        new SearchFixture(directory, "{\"sizes\": {\"type\": \"long\"}}", "{}", 128, 16)) {
      fixture.addDocuments("{\"sizes\": [0, 1, 2, 3, 4, 5, 6, 7, 8, 9]}");
      String sources =
          String.join(
              "",
              IntStream.range(0, 15)
                  .mapToObj("{'s%d':{'terms':{'field':'sizes'}}},"::formatted)
                  .toList());

      assertThat(listBuckets(fixture, sources + "{'last':{'terms':{'field':'unmapped'}}}"))
          .isEmpty();
    }
  }

  private static List<AggregationResult.Bucket> listBuckets(SearchFixture fixture, String sources) {
    String request = "{'aggs':{'a':{'composite':{'size':100,'sources':[" + sources + "]}}}}";
    return ((AggregationResult.CompositeResult)
            fixture.search(request.replace('\'', '"')).aggregations().getFirst())
        .buckets();
  }
}
