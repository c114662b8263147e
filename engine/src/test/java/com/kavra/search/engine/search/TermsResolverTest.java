package com.kavra.search.engine.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.search.result.MissingBuckets;
import com.kavra.search.engine.search.result.PartialAggregation;
import com.kavra.search.engine.search.result.PartialAggregation.Buckets;
import com.kavra.search.engine.search.result.PartialAggregation.PartialBucket;
import com.kavra.search.engine.search.result.SortValue;
import com.kavra.search.engine.search.result.TermsResolver;
import com.kavra.search.engine.search.result.TermsSelection;
import com.kavra.search.engine.search.result.ValueFormat;
import com.kavra.search.model.search.Aggregation;
import com.kavra.search.model.search.SearchRequestParser;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TermsResolverTest {
  private static final int KEY_COUNT = 1_500;
  private static final int BUCKET_LIMIT = 2;
  private static final List<PartialBucket> BUCKETS =
      IntStream.range(0, KEY_COUNT)
          .mapToObj(
              i -> new PartialBucket(new SortValue.OfString("%04d".formatted(i)), 1, List.of()))
          .toList();

  @Test
  void lowBucketLimitAllowsMoreHashBits() {
    List<Aggregation> definitions =
        SearchRequestParser.parse(
                "{\"aggs\": {\"a\": {\"terms\": {\"field\": \"f\", \"size\": 1}}}}".getBytes(UTF_8))
            .aggregations();
    TermsResolver resolver =
        new TermsResolver(
            definitions,
            collectBuckets(TermsSelection.selectAll(BUCKET_LIMIT)),
            /* shardCount= */ 1,
            BUCKET_LIMIT);

    for (TermsSelection pass = resolver.planNextPass();
        pass != null;
        pass = resolver.planNextPass()) {
      resolver.addPassResult(collectBuckets(pass));
    }

    assertThat(resolver.getAggregations())
        .containsExactly(new Buckets(ValueFormat.UNMAPPED, KEY_COUNT - 1, BUCKETS.subList(0, 1)));
  }

  private static List<PartialAggregation> collectBuckets(TermsSelection selection) {
    List<PartialBucket> selected =
        BUCKETS.stream()
            .filter(bucket -> selection.selectsHash(TermsSelection.computeHash(bucket.key())))
            .toList();
    int keptCount = Math.min(selected.size(), selection.bucketLimit());
    int missingCount = selected.size() - keptCount;
    return List.of(
        new Buckets(
            ValueFormat.UNMAPPED,
            missingCount,
            selected.subList(0, keptCount),
            new MissingBuckets(missingCount, Math.min(1, missingCount))));
  }
}
