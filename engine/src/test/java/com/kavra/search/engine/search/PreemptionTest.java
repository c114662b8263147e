package com.kavra.search.engine.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.engine.analysis.IndexAnalyzers;
import com.kavra.search.engine.column.UndoLog;
import com.kavra.search.engine.column.VersionedArray;
import com.kavra.search.engine.search.postings.TermPattern;
import com.kavra.search.engine.search.similar.TermSelector;
import com.kavra.search.model.mapping.AnalysisSettings;
import com.kavra.search.model.mapping.AnalysisSettings.Definition;
import com.kavra.search.model.query.MoreLikeThis;
import com.kavra.search.model.search.ParsedSearch;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Where a request multiplies two sizes, the number of polls grows with their product, little is
 * allocated between two polls, and a cancellation ends the work. No case measures time.
 */
final class PreemptionTest {
  private static final int DOCUMENT_COUNT = 200;
  private static final int VALUE_COUNT = 300;
  private static final int CLAUSE_COUNT = 16;
  private static final int TEXT_FIELD_COUNT = 300;
  private static final long MAX_UNPOLLED_BYTES = 16 << 20;

  private static SearchFixture fixture;

  @BeforeAll
  static void createFixture(@TempDir Path directory) throws IOException {
    fixture =
        new SearchFixture(
            directory,
            """
            {"shops": {"type": "geo_point"}, "sizes": {"type": "long"}, "tags": {"type": "keyword"},
             "sku": {"type": "keyword"},
             %s}"""
                .formatted(joinItems(TEXT_FIELD_COUNT, "\"f%d\": {\"type\": \"text\"}"::formatted)),
            "{}");
    String source =
        "{\"shops\": [%s], \"sizes\": [%s], \"tags\": [%s], \"sku\": \"a\"}"
            .formatted(
                joinItems(VALUE_COUNT, i -> "[" + i / 10.0 + ", 1]"),
                joinItems(VALUE_COUNT, i -> Integer.toString(100 * i)),
                joinItems(VALUE_COUNT, "\"t%d\""::formatted));
    fixture.addDocuments(Collections.nCopies(DOCUMENT_COUNT, source).toArray(String[]::new));
  }

  @AfterAll
  static void closeFixture() {
    fixture.close();
  }

  /** In each search, every clause reads all values of every document. */
  static List<String> listArraySearches() {
    String disjunction = "{'query': {'bool': {'should': [%s]}}}";
    String named = "{'size': 200, 'query': {'bool': {'must': {'match_all': {}}, 'should': [%s]}}}";
    String functions = "{'query': {'function_score': {'functions': [%s]}}}";
    String sort = "{'sort': [%s]}";
    String aggregations = "{'size': 0, 'aggs': {%s}}";
    return List.of(
        repeatClause(disjunction, "{'geo_distance': {'shops': '89,#', 'distance': '1km'}}"),
        repeatClause(disjunction, "{'range': {'sizes': {'gte': 1#1, 'lte': 1#2}}}"),
        repeatClause(disjunction, "{'terms': {'sizes': [1#1, 1#3]}}"),
        repeatClause(named, "{'range': {'sizes': {'gte': 1#1, 'lte': 1#2, '_name': 'n#'}}}"),
        repeatClause(functions, "{'gauss': {'shops': {'origin': '1,#', 'scale': '100km'}}}"),
        repeatClause(functions, "{'exp': {'sizes': {'origin': #, 'scale': 100}}}"),
        repeatClause(functions, "{'random_score': {'field': 'tags', 'seed': #}}"),
        repeatClause(functions, "{'random_score': {'field': 'sizes', 'seed': #}}"),
        repeatClause(sort, "{'_geo_distance': {'shops': '1,#', 'mode': 'avg'}}"),
        repeatClause(sort, "{'sizes': {'mode': 'median', 'missing': #}}"),
        repeatClause(aggregations, "'a#': {'sum': {'field': 'sizes', 'missing': #}}"),
        repeatClause(aggregations, "'a#': {'cardinality': {'field': 'tags', 'missing': 'm#'}}"));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("listArraySearches")
  void searchPollsForEachArrayOfEachClause(String body) {
    assertPolls(() -> fixture.searchWithoutCache(body), CLAUSE_COUNT * DOCUMENT_COUNT);
  }

  /** A keyword has up to 32 KB. */
  @Test
  void randomScorePollsForEachKeywordThatItHashes() {
    String body =
        repeatClause(
            "{'query': {'function_score': {'functions': [%s]}}}",
            "{'random_score': {'field': 'sku', 'seed': #}}");

    assertPolls(() -> fixture.searchWithoutCache(body), CLAUSE_COUNT * DOCUMENT_COUNT);
  }

  @Test
  void moreLikeThisPollsForEachAbsentExampleOfEachField() {
    int exampleCount = 50;
    MoreLikeThis.Clause clause =
        parseMoreLikeThis(
            "{'like': [%s]}".formatted(joinItems(exampleCount, "{'_id': 'a%d'}"::formatted)));

    assertPolls(
        () -> new TermSelector(clause, fixture.getSchema(), _ -> List.of()),
        exampleCount * TEXT_FIELD_COUNT);
  }

  @Test
  void moreLikeThisPollsWhileItListsTheKeysOfEachField() {
    int termCount = 1000;
    int fieldCount = 100;
    MoreLikeThis.Clause clause =
        parseMoreLikeThis(
            "{'like': '%s', 'min_term_freq': 1, 'fields': [%s]}"
                .formatted(
                    joinItems(termCount, "w%d "::formatted),
                    joinItems(fieldCount, "'f%d'"::formatted)));

    assertPolls(
        () ->
            assertThat(
                    new TermSelector(clause, fixture.getSchema(), _ -> List.of())
                        .listDistinctKeys()
                        .size())
                .isEqualTo((termCount + 2) * fieldCount),
        termCount * fieldCount);
  }

  /** The last component is invalid, so the analyzer never reads a text. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void analyzeRequestPollsBeforeItBuildsEachComponent(boolean isCharFilter) {
    Definition valid =
        Definition.ofType("icu_normalizer").withValue("unicode_set_filter", "[[:L:]]");
    List<Definition> components =
        IntStream.rangeClosed(0, CLAUSE_COUNT)
            .mapToObj(i -> i < CLAUSE_COUNT ? valid : valid.withValue("unicode_set_filter", "["))
            .toList();
    Runnable step =
        () ->
            IndexAnalyzers.listTokens(
                AnalysisSettings.EMPTY,
                isCharFilter ? components : List.of(),
                Definition.ofType("keyword"),
                isCharFilter ? List.of() : components,
                List.of("a"));

    assertThatThrownBy(step::run).hasMessageContaining("invalid [unicode_set_filter]");
    assertThatThrownBy(PollCounter.startStep(step, CLAUSE_COUNT)::join)
        .isInstanceOf(CancellationException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"kuromoji", "icu_analyzer"})
  void analyzerPollsInATextWithoutTokens(String analyzerName) {
    int charCount = 64 << 10;
    var analyzer = IndexAnalyzers.forSettings(AnalysisSettings.EMPTY).getAnalyzer(analyzerName);

    assertPolls(
        () -> assertThat(analyzer.listTokens(List.of("、 ".repeat(charCount / 2)))).isEmpty(),
        charCount / 4096);
  }

  @Test
  void readOfAnOldVersionPollsWhileItRevertsABlock() {
    int updateCount = 100_000;
    UndoLog undoLog = new UndoLog();
    VersionedArray array = new VersionedArray(undoLog, /* blockShift= */ 6, /* defaultValue= */ 0);
    array.ensureCapacity(1);
    array.initialize(0, 7);
    long version = undoLog.getPosition();
    for (int i = 0; i < updateCount; i++) {
      array.set(0, 100 + i);
    }

    assertPolls(
        () -> assertThat(array.openReader(version).get(0)).isEqualTo(7), updateCount / 1000);
  }

  @Test
  void searchCopiesAFrequentTermFromTheWriteBufferInParts(@TempDir Path directory)
      throws IOException {
    try (SearchFixture buffered =
        new SearchFixture(directory, "{\"title\": {\"type\": \"text\"}}", "{}")) {
      String source = "{\"title\": \"%s desk\"}".formatted("oak ".repeat(2000));
      buffered.addDocuments(Collections.nCopies(500, source).toArray(String[]::new));
      String search = "{\"query\": {\"match_phrase\": {\"title\": \"%s desk\"}}}";
      // Loads the classes.
      buffered.search(search.formatted("desk"));

      PollCounter counter =
          PollCounter.startStep(() -> buffered.search(search.formatted("oak")), Long.MAX_VALUE)
              .join();

      assertThat(counter.getMaxUnpolledBytes()).isLessThan(2 << 20);

      // The second search of a term fills its shared postings.
      String otherSearch = "{\"query\": {\"match_phrase\": {\"title\": \"desk oak\"}}}";
      counter = PollCounter.startStep(() -> buffered.search(otherSearch), Long.MAX_VALUE).join();

      assertThat(counter.getMaxUnpolledBytes()).isLessThan(2 << 20);
    }
  }

  @Test
  @ExpectedToFail(
      value = "A column is one array, which is allocated, zeroed and copied at once",
      withExceptions = AssertionError.class)
  void updateWidensOnlyAPartOfAColumn() {
    VersionedArray array =
        new VersionedArray(new UndoLog(), /* blockShift= */ 6, /* defaultValue= */ 0);
    array.ensureCapacity(1 << 20);

    PollCounter counter =
        PollCounter.startStep(() -> array.set(0, 1L << 40), Long.MAX_VALUE).join();

    assertThat(counter.getMaxUnpolledBytes()).isLessThan(2 << 20);
  }

  @Test
  void largeListOfTermsIsParsedIntoLittleMoreThanItsBytes() {
    byte[] body =
        "{\"query\": {\"terms\": {\"_id\": [%s]}}}"
            .formatted(joinItems(60_000, i -> "\"listing-" + i + "\""))
            .getBytes(UTF_8);
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    // Loads the classes.
    var _ = ParsedSearch.parse(body);

    long startBytes = threads.getCurrentThreadAllocatedBytes();
    var _ = ParsedSearch.parse(body);

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(2L * body.length);
  }

  @Test
  void sortingOfALargeListOfTermsPolls() {
    List<String> terms = IntStream.range(0, 10_000).mapToObj(i -> "brand-" + i).toList();

    assertPolls(() -> TermPattern.Listed.fromTerms(terms), /* minPollCount= */ 10);
  }

  private static void assertPolls(Runnable step, int minPollCount) {
    // Loads the classes and their static tables.
    step.run();
    PollCounter counter = PollCounter.startStep(step, Long.MAX_VALUE).join();

    assertThat(counter.getPollCount()).isGreaterThanOrEqualTo(minPollCount);
    assertThat(counter.getMaxUnpolledBytes()).isLessThan(MAX_UNPOLLED_BYTES);
    assertThatThrownBy(PollCounter.startStep(step, minPollCount / 2)::join)
        .isInstanceOf(CancellationException.class);
  }

  private static MoreLikeThis.Clause parseMoreLikeThis(String body) {
    String json = "{'query': {'more_like_this': %s}}".formatted(body).replace('\'', '"');
    return ParsedSearch.parse(json.getBytes(UTF_8)).moreLikeThisClauses().getFirst();
  }

  /** Replaces {@code #} in each copy of {@code clause} with its number. */
  private static String repeatClause(String template, String clause) {
    return template
        .formatted(joinItems(CLAUSE_COUNT, i -> clause.replace("#", Integer.toString(i))))
        .replace('\'', '"');
  }

  private static String joinItems(int count, IntFunction<String> createItem) {
    return IntStream.range(0, count).mapToObj(createItem).collect(joining(","));
  }
}
