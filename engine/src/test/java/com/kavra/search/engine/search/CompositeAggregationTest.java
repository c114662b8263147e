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
}
