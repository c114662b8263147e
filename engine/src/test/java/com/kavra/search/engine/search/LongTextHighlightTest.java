package com.kavra.search.engine.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

final class LongTextHighlightTest {
  /** A scan of the text for each of the 100,000 fragments would take many minutes. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void textIsScannedOnce(@TempDir Path directory) throws IOException {
    try (SearchFixture fixture =
        new SearchFixture(directory, "{\"body\": {\"type\": \"text\"}}", "{}")) {
      String source =
          "{\"body\": \"%s\"}".formatted("The lamp stands on the desk. It is old. ".repeat(2_500));
      fixture.addDocuments(Collections.nCopies(40, source).toArray(String[]::new));

      SearchFixture.Response response =
          fixture.search(
              """
              {"size": 40, "query": {"match": {"body": "lamp"}}, "highlight": {"fields": {"body": {"fragment_size": 30}}}}""");

      assertThat(response.documents().getFirst().highlights().get("body"))
          .hasSize(5)
          .containsOnly("The <em>lamp</em> stands on the desk.");
    }
  }
}
