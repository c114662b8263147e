package com.kavra.search.engine.analysis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.model.codec.Json;
import com.kavra.search.model.mapping.AnalysisSettings;
import com.kavra.search.model.mapping.IndexSettings;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.mapping.MappingParser;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

/** A new definition means what it does in OpenSearch. A stored one opens and keeps its terms. */
final class AnalysisDefinitionTest {
  private static final Mapping KEYWORD_MAPPING =
      MappingParser.parse(
          Json.MAPPER.readTree(
              "{\"properties\":{\"brand\":{\"type\":\"keyword\",\"normalizer\":\"lowercase\"}}}"));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "stemmer_override","rules":["mice, mouses => mouse"] | mice mouses    | mouse mouse
          "stemmer_override","rules":"mice => mouse"           | mice           | mouse
          "stop","stopwords":"buy, cheap"                      | buy cheap sofa | sofa
          "stop","stopwords":["a,b"]                           | a,b a          | a
          "keep","keep_words":"red,blue"                       | red sofa       | red
          "common_grams","common_words":"_english_"            | the sofa       | the the_sofa sofa
          "synonym","synonyms":"couch => sofa, tv => screen"   | couch tv       | sofa screen
          "synonym","synonyms":"couch, divan => sofa"          | couch          | sofa
          """)
  void everyWordOfAListCounts(String filter, String text, String expectedTerms) {
    assertThat(analyzeText(createFilterSettings(filter), text)).isEqualTo(expectedTerms);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "dictionary_decompounder","word_list":"hand,handbag" | handbags | handbags hand handbag | handbags handbag
          "stemmer","language":"plural_english"                | aches    | ache                  | ach
          """)
  void storedFilterKeepsItsTerms(
      String filter, String text, String expectedTerms, String expectedStoredTerms) {
    AnalysisSettings settings = createFilterSettings(filter);

    assertThat(analyzeText(settings, text)).isEqualTo(expectedTerms);
    assertThat(analyzeText(removeVersion(settings), text)).isEqualTo(expectedStoredTerms);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"whitespace,-|a b c,d", ",|a-b c d"})
  void separatorListMayBeOneString(String separators, String expectedTerms) {
    AnalysisSettings settings =
        parseSettings(
                """
  {"tokenizer": {"parts": {"type": "char_group", "tokenize_on_chars": "%s"}}, "analyzer": {"default": {"tokenizer": "parts"}}}"""
                    .formatted(separators))
            .getAnalysis();

    assertThat(analyzeText(settings, "a-b c,d")).isEqualTo(expectedTerms);
  }

  @Test
  void storedOverrideRuleKeepsItsTerms() {
    AnalysisSettings settings =
        createFilterSettings("\"stemmer_override\",\"rules\":[\"mice, mouses => mouse\"]");

    assertThat(analyzeText(removeVersion(settings), "mice")).isEqualTo("mice");
  }

  @Test
  void builtInEdgeGramFilterHasOneCharacterOnlyInANewIndex() {
    AnalysisSettings settings =
        parseSettings(
                "{\"analyzer\":{\"default\":{\"tokenizer\":\"standard\",\"filter\":\"edge_ngram\"}}}")
            .getAnalysis();

    assertThat(analyzeText(settings, "sofa")).isEqualTo("s");
    assertThat(analyzeText(removeVersion(settings), "sofa")).isEqualTo("s so");
    assertThat(analyzeText(createFilterSettings("\"edge_ngram\""), "sofa")).isEqualTo("s so");
  }

  @Test
  void analyzerNamedStandardIsTheDefaultOnlyInAStoredIndex() {
    AnalysisSettings settings =
        parseSettings("{\"analyzer\":{\"standard\":{\"type\":\"english\"}}}").getAnalysis();

    assertThat(analyzeText(settings, "running")).isEqualTo("running");
    assertThat(analyzeText(removeVersion(settings), "running")).isEqualTo("run");
  }

  @Test
  void filterNamedLowercaseNeverChangesTheBuiltInNormalizerOfAField() {
    IndexSettings update =
        parseSettings(
            "{\"filter\":{\"lowercase\":{\"type\":\"lowercase\",\"language\":\"turkish\"}}}");
    AnalysisSettings stored = removeVersion(AnalysisSettings.EMPTY);

    assertThat(
            IndexAnalyzers.forSettings(update.getAnalysis())
                .normalizeValue(KEYWORD_MAPPING.findField("brand"), "IRIS"))
        .isEqualTo("iris");
    assertThatThrownBy(
            () -> IndexAnalyzers.validateChange(KEYWORD_MAPPING, stored, stored.merge(update)))
        .hasMessageContaining("[brand]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"[\\W&&[^-]]+", "[\\w&&\\D]", "[\\s[,;]]+", "[]a[b]]"})
  void classOperatorOfJavaIsRefusedOnlyInARequest(String pattern) {
    Map<String, List<String>> values =
        Map.of(
            "index.analysis.analyzer.default.type",
            List.of("pattern"),
            "index.analysis.analyzer.default.pattern",
            List.of(pattern));

    assertRefusedOnlyInARequest(values, "character class");
  }

  @ParameterizedTest
  @ValueSource(strings = {"(?U)\\W+", "(?iU:\\w)", "\\0101", "[\\0040,]"})
  void flagOrOctalEscapeOfJavaIsRefusedOnlyInARequest(String pattern) {
    assertRefusedOnlyInARequest(
        Map.of(
            "index.analysis.analyzer.default.type",
            List.of("pattern"),
            "index.analysis.analyzer.default.pattern",
            List.of(pattern)),
        "another meaning");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[\\[\\]&]",
        "&&",
        "\\[a&&[b]",
        "[[:digit:]]",
        "\\(?U:",
        "\\\\0101",
        "\\040",
        "\\Q[[\\E"
      })
  void literalBracketsAndAmpersandsAreAccepted(String pattern) {
    String analysis =
        "{\"analyzer\":{\"default\":{\"type\":\"pattern\",\"pattern\":%s}}}"
            .formatted(Json.MAPPER.writeValueAsString(pattern));

    assertThat(analyzeText(parseSettings(analysis).getAnalysis(), "sofa")).isEqualTo("sofa");
  }

  @Test
  void filterCountIsLimitedOnlyInARequest() {
    Map<String, List<String>> values =
        Map.of(
            "index.analysis.analyzer.default.tokenizer",
            List.of("standard"),
            "index.analysis.analyzer.default.filter",
            Collections.nCopies(101, "lowercase"));

    assertRefusedOnlyInARequest(values, "at most 100 filters");
  }

  @Test
  void synonymPairsAreCountedInTheMergedDefinition() {
    String filter = "\"synonym\",\"expand\":%b,\"synonyms\":[\"" + "a,".repeat(2_300) + "a%s\"]";
    AnalysisSettings unexpanded = createFilterSettings(filter.formatted(false, ""));
    IndexSettings update = parseSettings("{\"filter\":{\"f\":{\"expand\":true}}}");

    assertThatThrownBy(() -> unexpanded.merge(update)).hasMessageContaining("5000000 pairs");
    assertThatThrownBy(() -> createFilterSettings(filter.formatted(true, "=>")))
        .hasMessageContaining("5000000 pairs");
  }

  @Test
  void sizeEstimateCountsSynonymRulesAsAnalyzed() {
    String analysis =
        """
    {"char_filter": {"c": {"type": "mapping", "mappings": ["a => %s"]}},
     "filter": {"f": {"type": "synonym_graph", "synonyms": ["%s, b"]}},
     "analyzer": {"s": {"char_filter": "c", "tokenizer": "whitespace", "filter": "f"}}}"""
            .formatted("x".repeat(250), "a".repeat(200) + ", c" + "a".repeat(200));

    assertThat(SynonymSizes.measureExpansionBytes(parseSettings(analysis).getAnalysis()))
        .isGreaterThanOrEqualTo(100_000);
  }

  @Test
  void sizeEstimateCountsALongPhraseOfAnUnusedFilter() {
    String analysis = "{\"filter\": {\"f\": {\"type\": \"synonym\", \"synonyms\": [\"%s, b\"]}}}";

    assertThat(
            SynonymSizes.measureExpansionBytes(
                parseSettings(analysis.formatted("a ".repeat(50_000))).getAnalysis()))
        .isGreaterThan(10_000_000);
    assertThat(
            SynonymSizes.measureExpansionBytes(
                parseSettings(analysis.formatted("a ".repeat(50))).getAnalysis()))
        .isLessThan(100);
  }

  @Test
  void measurementStopsWithinAPhraseThatExceedsTheHeap() {
    long heapBytes = Runtime.getRuntime().maxMemory();
    // A build needs 128 bytes for each character of the phrase, so this is 4 times the heap.
    String phrase = "a ".repeat(Math.toIntExact(heapBytes / 32 / 16));
    String analysis =
        """
    {"filter": {"r": {"type": "pattern_replace", "pattern": "a", "replacement": "xxxxxxxxxxxxxxx"},
                "f": {"type": "synonym_graph", "synonyms": ["%s, b"]}},
     "analyzer": {"s": {"tokenizer": "whitespace", "filter": ["r", "f"]}}}""";

    assertThat(
            SynonymSizes.measureExpansionBytes(
                parseSettings(analysis.formatted(phrase)).getAnalysis()))
        .isBetween(heapBytes, 2 * heapBytes);
  }

  @Test
  void rulesWhoseTextExceedsTheHeapAreNotAnalyzed() {
    String analysis =
        """
    {"tokenizer": {"t": {"type": "edge_ngram", "max_gram": 30000}},
     "filter": {"f": {"type": "synonym_graph", "synonyms": ["a => b => c", "%s, b"]}},
     "analyzer": {"s": {"tokenizer": "t", "filter": "f"}}}""";
    AnalysisSettings settings =
        parseSettings(analysis.formatted("a".repeat(2_000_000))).getAnalysis();

    // An analysis would throw at the first rule.
    assertThat(SynonymSizes.measureExpansionBytes(settings))
        .isGreaterThan(Runtime.getRuntime().maxMemory());
  }

  @Test
  void synonymThatIsTooLongToStoreIsRefused() {
    AnalysisSettings settings =
        createFilterSettings(
            "\"synonym\", \"synonyms\": [\"b => %s\"]".formatted("a ".repeat(20_000)));

    assertThatThrownBy(() -> IndexAnalyzers.forSettings(settings))
        .hasMessageContaining("filter [f]: a synonym is too long");
  }

  @Test
  void onlyALargeBuildWaitsForAnother() throws InterruptedException {
    String filter = "\"synonym\", \"synonyms\": [\"%sb\"]";
    AnalysisSettings largeSettings = createFilterSettings(filter.formatted("a,".repeat(400)));
    Thread largeBuild = new Thread(() -> IndexAnalyzers.forSettings(largeSettings));
    synchronized (IndexAnalyzers.LARGE_BUILD_LOCK) {
      largeBuild.start();

      assertThat(
              CompletableFuture.runAsync(
                  () -> IndexAnalyzers.forSettings(createFilterSettings(filter.formatted("a,")))))
          .succeedsWithin(Duration.ofMinutes(1));
      while (largeBuild.isAlive() && largeBuild.getState() != Thread.State.BLOCKED) {
        Thread.onSpinWait();
      }
      assertThat(largeBuild.isAlive()).isTrue();
    }
    largeBuild.join();
  }

  private static void assertRefusedOnlyInARequest(
      Map<String, List<String>> values, String expectedMessage) {
    ObjectNode stored = Json.MAPPER.createObjectNode();
    stored.putObject("filters");
    values.forEach(
        (key, value) ->
            stored
                .withObject("/analyzers/default/parameters")
                .set(key.substring(key.lastIndexOf('.') + 1), Json.MAPPER.valueToTree(value)));
    assertThat(analyzeText(Json.MAPPER.treeToValue(stored, AnalysisSettings.class), "")).isEmpty();
    assertThatThrownBy(() -> IndexSettings.parse(Json.MAPPER.valueToTree(values)))
        .hasMessageContaining(expectedMessage);
  }

  /** Returns {@code settings} as an earlier release stored them. */
  private static AnalysisSettings removeVersion(AnalysisSettings settings) {
    ObjectNode json = Json.MAPPER.valueToTree(settings);
    json.remove("rulesVersion");
    return Json.MAPPER.treeToValue(json, AnalysisSettings.class);
  }

  private static AnalysisSettings createFilterSettings(String filter) {
    return parseSettings(
            "{\"filter\":{\"f\":{\"type\":%s}},\"analyzer\":{\"default\":{\"tokenizer\":\"whitespace\",\"filter\":\"f\"}}}"
                .formatted(filter))
        .getAnalysis();
  }

  private static IndexSettings parseSettings(String analysis) {
    return IndexSettings.parse(Json.MAPPER.readTree("{\"analysis\":" + analysis + "}"));
  }

  private static String analyzeText(AnalysisSettings settings, String text) {
    return String.join(
        " ",
        IndexAnalyzers.forSettings(settings)
            .getAnalyzer("default")
            .listTokens(List.of(text))
            .stream()
            .map(Token::term)
            .toList());
  }
}
