package com.kavra.search.engine.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.search.result.RankedHit;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EqualScoresTest {
  private static final int SEGMENT_SIZE = 16_384;

  @Test
  void tieKeysOfALowerScoreDoNotLimitALaterSegment(@TempDir Path directory) throws IOException {
    try (SearchFixture fixture =
        new SearchFixture(
            directory,
            "{\"tag\": {\"type\": \"keyword\"}}",
            "{}",
            SEGMENT_SIZE,
            /* mergeFactor= */ 10)) {
      for (String source : new String[] {"{\"tag\": \"a\"}", "{\"tag\": \"b\"}"}) {
        fixture.addDocuments(Collections.nCopies(SEGMENT_SIZE, source).toArray(String[]::new));
      }
      for (int boost : new int[] {1, 3}) {
        SearchFixture.Response response =
            fixture.search(
                """
                {"size": 200, "query": {"bool": {"should": [
                  {"term": {"tag": {"value": "a", "boost": 2}}},
                  {"term": {"tag": {"value": "b", "boost": %d}}}]}}}"""
                    .formatted(boost));

        assertThat(response.hits())
            .hasSize(200)
            .extracting(RankedHit::score)
            .containsOnly(Math.max(2f, boost));
      }
    }
  }
}
