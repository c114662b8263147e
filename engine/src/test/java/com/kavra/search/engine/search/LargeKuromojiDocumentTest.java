package com.kavra.search.engine.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.scheduler.InlineStep;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A document whose tokens are counted before it is indexed runs Kuromoji only once. */
final class LargeKuromojiDocumentTest {
  /** Makes a document too large to be an ordinary one. */
  private static final String PADDING = " ".repeat(300_000);

  private SearchFixture fixture;

  @BeforeEach
  void createFixture(@TempDir Path directory) throws IOException {
    fixture =
        new SearchFixture(
            directory,
            """
            {"title": {"type": "text", "analyzer": "kuromoji"},
             "grams": {"type": "text", "analyzer": "grams"},
             "offers": {"type": "nested",
                        "properties": {"title": {"type": "text", "analyzer": "kuromoji"}}}}""",
            """
            {"analyzer": {"grams": {"tokenizer": "kuromoji_tokenizer", "filter": ["ngram"]}}}""");
  }

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  @Test
  void largeDocumentIsAnalyzedAsOftenAsAnOrdinaryOne() {
    String source = "{\"title\": \"" + "、 ".repeat(20_000) + "\"%s}";
    int ordinaryPollCount = countPolls(source.formatted(""));

    assertThat(ordinaryPollCount).isGreaterThan(20);
    assertThat(countPolls(source.formatted(PADDING))).isLessThan(ordinaryPollCount * 3 / 2);
  }

  /** The tokens of {@code grams} are too many to be recorded. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'match_phrase': {'title': '寿司を食べました'}}",
        "{'match_phrase': {'title': {'query': '食べました。木製', 'slop': 200}}}",
        "{'match': {'grams': 'テーブル'}}",
        "{'nested': {'path': 'offers', 'query': {'match_phrase': {'offers.title': '赤い椅子'}}}}"
      })
  void largeDocumentScoresLikeAnOrdinaryOne(String query) {
    String source =
        """
        {"title": ["寿司を食べました。", "木製の机"], "grams": "%s",
         "offers": [{"title": "木製の机と棚"}, {"title": "赤い椅子"}]%%s}"""
            .formatted("テーブル".repeat(20));
    fixture.addDocuments(source.formatted(""), source.formatted(PADDING));

    List<RankedHit> hits =
        fixture.search("{'query': %s}".formatted(query).replace('\'', '"')).hits();

    assertThat(hits).hasSize(2);
    assertThat(hits.getLast().score()).isEqualTo(hits.getFirst().score());
  }

  /** An analyzer polls for each buffer of text, and a poll reads the clock of an inline step. */
  private int countPolls(String source) {
    AtomicInteger pollCount = new AtomicInteger();
    return InlineStep.tryCall(
        () -> {
          pollCount.incrementAndGet();
          return 0;
        },
        () -> {
          fixture.addDocuments(source);
          return pollCount.get();
        });
  }
}
