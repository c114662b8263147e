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
