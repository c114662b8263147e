package com.kavra.search.engine.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.engine.DocumentState;
import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.OperationOutcome;
import com.kavra.search.engine.WriteBudget;
import com.kavra.search.engine.WriteOperation;
import com.kavra.search.engine.search.CompiledSearch;
import com.kavra.search.engine.search.LeafSearcher;
import com.kavra.search.engine.search.SearchScope;
import com.kavra.search.engine.search.cache.SearchCache;
import com.kavra.search.engine.storage.state.EngineSettings;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.document.WriteResult;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.mapping.IndexSettings;
import com.kavra.search.model.search.SearchRequestParser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A replica that cannot index a committed document has its peers' outcomes and no wrong answer. */
final class OmittedFieldsTest {
  private static final String LARGE_SOURCE =
      "{\"title\":\"%s last\",\"brand\":\"a\",\"stock\":1}".formatted("w ".repeat(100_000));
  private static final String TITLE_SEARCH = "{\"query\":{\"match\":{\"title\":\"last\"}}}";

  private EngineHarness largeHeap;
  private EngineHarness smallHeap;

  @BeforeEach
  void openEngines(@TempDir Path directory) throws IOException {
    EngineSettings settings = EngineHarness.createSettings(4);
    largeHeap = new EngineHarness(directory.resolve("large"), settings);
    smallHeap =
        new EngineHarness(directory.resolve("small"), settings.withMaxDocumentMemoryBytes(1 << 20));
  }

  @AfterEach
  void closeEngines() {
    largeHeap.close();
    smallHeap.close();
  }

  @Test
  void replicasWithDifferentHeapsDeferTheSameWrites() {
    // The sources alone would fit an eighth of this budget; with their tokens, only the first does.
    WriteBudget budget = new WriteBudget(7 << 20, 1 << 26);
    List<WriteOperation> operations =
        List.of(
            EngineHarness.createIndex("a", LARGE_SOURCE),
            EngineHarness.createIndex("b", LARGE_SOURCE));

    assertThat(largeHeap.applyEntry(operations, budget)).containsExactly(true, false);
    assertThat(smallHeap.applyEntry(operations, budget)).containsExactly(true, false);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        TITLE_SEARCH,
        "{\"query\":{\"match_phrase\":{\"title\":\"w last\"}}}",
        "{\"query\":{\"prefix\":{\"title\":\"la\"}}}",
        "{\"query\":{\"fuzzy\":{\"title\":\"lost\"}}}",
        "{'query':{'bool':{'filter':[{'match':{'title':'last'}},{'term':{'stock':1}}]}}}",
        "{'query':{'bool':{'should':[{'match':{'title':'last'}},{'term':{'stock':77}}]}}}",
        "{'query':{'bool':{'must':{'match':{'title':'last'}},'must_not':{'term':{'stock':77}}}}}",
        "{'query':{'bool':{'must_not':{'bool':{'must_not':{'match':{'title':'last'}}}}}}}",
        "{\"query\":{\"bool\":{\"must_not\":{\"term\":{\"title\":\"other\"}}}}}"
      })
  void searchOfAnOmittedFieldFailsAndNamesTheDocument(String search) {
    largeHeap.index("large", LARGE_SOURCE);
    smallHeap.index("large", LARGE_SOURCE);

    assertThat(countHits(largeHeap, search)).isEqualTo(1);
    assertUnavailable(smallHeap, search, "title");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'filter':{'term':{'stock':77}}",
        "'filter':{'bool':{'filter':[{'prefix':{'title':'la'}},{'term':{'brand':'b'}}]}}",
        "'must_not':{'ids':{'values':['large']}}"
      })
  void searchThatExcludesTheDocumentCachesNothingForOneThatDoesNot(String clause) {
    smallHeap.index("large", LARGE_SOURCE);
    for (int i = 0; i < 5; i++) {
      smallHeap.index("small-" + i, "{\"title\":\"w last\",\"brand\":\"b\",\"stock\":77}");
      smallHeap.runAllTasks();
      for (String query :
          List.of(
              "{'match':{'title':'last'}}",
              "{'prefix':{'title':'la'}}",
              "{'match_phrase':{'title':'w last'}}")) {
        assertThat(
                countHits(smallHeap, "{'query':{'bool':{'must':%s,%s}}}".formatted(query, clause)))
            .isEqualTo(i + 1);
        assertUnavailable(smallHeap, "{'query':%s}".formatted(query), "title");
      }
    }
  }

  @Test
  void omittedFieldIsSearchableInOtherDocuments() {
    smallHeap.index("large", LARGE_SOURCE);
    smallHeap.index("other", "{\"title\":\"unique\",\"stock\":77}");

    assertThat(
            countHits(
                smallHeap,
                "{\"query\":{\"bool\":{\"filter\":[{\"match\":{\"title\":\"unique\"}},{\"term\":{\"stock\":77}}]}}}"))
        .isEqualTo(1);
  }

  @Test
  @ExpectedToFail("a search that may match a document by its unindexed field gets 503")
  void documentWithAnOmittedFieldIsFound() {
    smallHeap.index("large", LARGE_SOURCE);
    assertThat(countHits(smallHeap, TITLE_SEARCH)).isEqualTo(1);
  }

  @Test
  void sourceAndOtherFieldsAreServed() {
    smallHeap.index("large", LARGE_SOURCE);

    assertThat(smallHeap.getSource("large")).isEqualTo(LARGE_SOURCE);
    assertThat(
            countHits(smallHeap, "{\"query\":{\"term\":{\"brand\":\"a\"}},\"sort\":[\"stock\"]}"))
        .isEqualTo(1);
    assertThat(countHits(smallHeap, "{\"query\":{\"exists\":{\"field\":\"title\"}}}")).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"sort\":[\"brand\"]}",
        "{'post_filter':{'term':{'stock':77}},'aggs':{'a':{'terms':{'field':'brand'}}}}",
        "{'query':{'term':{'stock':77}},'aggs':{'a':{'terms':{'field':'brand','min_doc_count':0}}}}",
        "{'query':{'term':{'stock':77}},'aggs':{'a':{'global':{},'aggs':{'b':{'terms':{'field':'brand'}}}}}}",
        "{\"aggs\":{\"a\":{\"terms\":{\"field\":\"brand\"}}}}",
        "{\"aggs\":{\"a\":{\"cardinality\":{\"field\":\"brand\"}}}}"
      })
  void sortOrAggregationOfAnOmittedKeywordFails(String search) {
    smallHeap.index("large", "{\"brand\":[%s\"b\"]}".formatted("\"a\",".repeat(70_000)));

    assertUnavailable(smallHeap, search, "brand");
  }

  @Test
  void omissionFollowsTheDocumentUntilItIsReplacedOrDeleted() throws IOException {
    smallHeap.index("large", LARGE_SOURCE);
    for (int i = 0; i < 20; i++) {
      smallHeap.index("small-" + i, "{\"title\":\"last\"}");
    }
    smallHeap.runAllTasks();
    smallHeap.update("large", "{\"stock\":2}");
    smallHeap.reopen(smallHeap.writeCheckpoint());
    largeHeap.attach(smallHeap.export(EngineHarness.PARTITION));
    assertUnavailable(smallHeap, TITLE_SEARCH, "title");
    assertUnavailable(largeHeap, TITLE_SEARCH, "title");

    smallHeap.apply(EngineHarness.createDelete("large"));
    largeHeap.index("large", LARGE_SOURCE);

    assertThat(countHits(smallHeap, TITLE_SEARCH)).isEqualTo(20);
    assertThat(countHits(largeHeap, TITLE_SEARCH)).isEqualTo(21);
  }

  /** A replica whose checkpoint of release 0.1.0 holds this document updates it in place too. */
  @Test
  void fieldAfterTheLimitOnValuesIsIndexedAndUpdatedInPlace() {
    String subFields =
        IntStream.range(0, 4)
            .mapToObj("\"f%d\":{\"type\":\"long\"}"::formatted)
            .collect(Collectors.joining(","));
    largeHeap.extendMapping(
        "{\"properties\":{\"sizes\":{\"type\":\"integer\",\"fields\":{" + subFields + "}}}}");
    String source = "{\"sizes\":[%s2],\"stock\":1}".formatted("1,".repeat(200_010));
    largeHeap.applyEntry(
        List.of(EngineHarness.createIndex("large", source)), WriteBudget.UNLIMITED);

    assertThat(largeHeap.update("large", "{\"stock\":2}"))
        .isEqualTo(new OperationOutcome.Success(WriteResult.UPDATED, 2, 1));
    assertThat(countHits(largeHeap, "{\"query\":{\"term\":{\"stock\":2}}}")).isEqualTo(1);
    assertUnavailable(largeHeap, "{\"query\":{\"term\":{\"sizes\":2}}}", "sizes");
  }

  /** Neither a moved document nor one in a log entry of release 0.1.0 can be refused. */
  @ParameterizedTest
  @CsvSource({"true, 200", "true, 300000", "false, 300000"})
  void fieldPastTheLimitsOfItsAnalyzerIsOmitted(boolean isMoved, int wordCount) {
    String replacement =
        "{\"type\":\"pattern_replace\",\"pattern\":\"w\",\"replacement\":\"%s\"}"
            .formatted("w".repeat(60));
    String settings =
        """
        {"analysis": {"char_filter": {"grow": %s},
          "analyzer": {"default": {"tokenizer": "standard", "char_filter": ["grow", "grow"]}}}}"""
            .formatted(replacement);
    assertTitleIsRefusedOrOmitted(settings, "w ".repeat(wordCount), isMoved);
  }

  /**
   * The word delimiter emits decreasing offsets for this title, on which the shingle filter throws.
   */
  @Test
  void fieldOnWhichATokenFilterThrowsIsOmitted() {
    String settings =
        """
        {"analysis": {"analyzer": {"default":
          {"tokenizer": "path_hierarchy", "filter": ["word_delimiter", "shingle"]}}}}""";
    assertTitleIsRefusedOrOmitted(settings, "x/yx/y z", /* isMoved= */ true);
  }

  @Test
  void fieldWithTooManyUnindexableTokensIsOmitted() {
    String settings =
        """
        {"analysis": {"analyzer": {"default": {"tokenizer": "path_hierarchy"}}}}""";
    assertTitleIsRefusedOrOmitted(
        settings, "x".repeat(40_000) + "/a".repeat(2_000), /* isMoved= */ true);
  }

  private void assertTitleIsRefusedOrOmitted(String settings, String title, boolean isMoved) {
    largeHeap.setSchema(
        new IndexSchema(
            2,
            EngineHarness.SCHEMA.mapping(),
            IndexSettings.parse(Json.MAPPER.readTree(settings)).getAnalysis()));
    String source = "{\"title\":\"%s\",\"brand\":\"a\"}".formatted(title);
    assertThat(largeHeap.index("large", source)).isInstanceOf(OperationOutcome.Failure.class);

    if (isMoved) {
      largeHeap
          .getEngine()
          .putDocumentState(
              EngineHarness.PARTITION,
              new DocumentState("large", 1, 0, source.getBytes(UTF_8), 0),
              FeatureVersion.LATEST);
    } else {
      largeHeap.applyEntry(
          List.of(EngineHarness.createIndex("large", source)), WriteBudget.UNLIMITED);
    }

    assertThat(countHits(largeHeap, "{\"query\":{\"term\":{\"brand\":\"a\"}}}")).isEqualTo(1);
    assertUnavailable(largeHeap, TITLE_SEARCH, "title");
  }

  private static void assertUnavailable(EngineHarness harness, String search, String fieldName) {
    assertThatThrownBy(() -> countHits(harness, search))
        .hasMessageContainingAll("field [" + fieldName + "]", "document [large]")
        .isInstanceOfSatisfying(
            KavraException.class,
            error -> assertThat(error.getType()).isEqualTo(ErrorType.UNAVAILABLE));
  }

  private static long countHits(EngineHarness harness, String json) {
    CompiledSearch search =
        CompiledSearch.compile(
            SearchRequestParser.parse(json.replace('\'', '"').getBytes(UTF_8)),
            new IndexId(1),
            EngineHarness.SCHEMA,
            0);
    long[] statistics = new long[search.getStatisticsKeys().size()];
    Arrays.fill(statistics, 1);
    EngineSnapshot snapshot = harness.getEngine().createSnapshot();
    try {
      return new LeafSearcher(new SearchCache(1 << 24))
          .startSearch(
              search, statistics, snapshot, new SearchScope(SearchScope.ALL_PARTITIONS, 100, true))
          .runToCompletion()
          .hitCount();
    } finally {
      snapshot.release();
    }
  }
}
