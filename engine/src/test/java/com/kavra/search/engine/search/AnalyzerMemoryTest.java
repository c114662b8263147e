package com.kavra.search.engine.search;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.engine.analysis.IndexAnalyzers;
import com.kavra.search.engine.analysis.SynonymSizes;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.mapping.AnalysisSettings;
import com.kavra.search.model.mapping.AnalysisSettings.Definition;
import com.kavra.search.model.mapping.IndexSettings;
import com.kavra.search.testing.SmallHeapProcess;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every copy of an analysis component is estimated or reserved. */
final class AnalyzerMemoryTest {
  @Test
  void retainedHeapIsWithinASmallMultipleOfTheEstimate() throws Exception {
    SmallHeapProcess.runMain(RepeatedFilters.class, 512);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\\s{2,}", "^0{1,3}", "\\d{3}-\\d{3}-\\d{4}", "(ab){2}", "\\p{L}+"})
  void shortPatternWithBracesHasASmallEstimate(String pattern) {
    String filter =
        "{\"type\": \"pattern_replace\", \"pattern\": %s}"
            .formatted(Json.MAPPER.writeValueAsString(pattern));

    assertThat(SynonymSizes.measureExpansionBytes(parseSettings(filter, 1))).isLessThan(100 * 8000);
  }

  @Test
  void tablesOfSharedSettingsCountOnce() {
    String filter = "{\"type\": \"word_delimiter\", \"type_table\": [\"- => ALPHA\"]}";
    List<AnalysisSettings> indexSettings = Collections.nCopies(20, parseSettings(filter, 1));
    long indexBytes = SynonymSizes.measureExpansionBytes(indexSettings.getFirst());

    assertThat(20 * indexBytes - SynonymSizes.sumDuplicateTableBytes(indexSettings))
        .isBetween(indexBytes, 2 * indexBytes);
  }

  @Test
  void analyzeRequestReservesEachUseOfANamedFilter() {
    String words =
        IntStream.range(0, 20_000).mapToObj("\"word%d\""::formatted).collect(joining(","));
    AnalysisSettings settings =
        parseSettings("{\"type\": \"stop\", \"stopwords\": [" + words + "]}", 0);

    try (SearchRunner runner = new SearchRunner(8 << 20)) {
      assertThat(runner.startStep(() -> countTokens(settings, 1)).join()).isEqualTo(1);
      assertThatThrownBy(runner.startStep(() -> countTokens(settings, 32))::join)
          .hasMessageContaining("the limit for one request");
    }
  }

  private static int countTokens(AnalysisSettings settings, int useCount) {
    return IndexAnalyzers.listTokens(
            settings,
            List.of(),
            Definition.ofType("standard"),
            Collections.nCopies(useCount, Definition.ofType("f")),
            List.of("word1 lamp"))
        .size();
  }

  /** Each analyzer uses {@code filter} 100 times. */
  private static AnalysisSettings parseSettings(String filter, int analyzerCount) {
    String analyzers =
        IntStream.range(0, analyzerCount)
            .mapToObj(
                number ->
                    "\"a%d\": {\"tokenizer\": \"standard\", \"filter\": %s}"
                        .formatted(number, Collections.nCopies(100, "\"f\"")))
            .collect(joining(","));
    return IndexSettings.parse(
            Json.MAPPER.readTree(
                "{\"analysis\": {\"filter\": {\"f\": %s}, \"analyzer\": {%s}}}"
                    .formatted(filter, analyzers)))
        .getAnalysis();
  }

  static final class RepeatedFilters {
    private static final String FILTERS =
        """
        {"type": "stop"}
        {"type": "ja_stop"}
        {"type": "stop", "stopwords": ["_greek_", "_czech_", "_hindi_", "_estonian_"]}
        {"type": "word_delimiter", "type_table": ["\\uffe0 => ALPHA"]}
        {"type": "icu_folding", "unicode_set_filter": "[[:L:][:Mn:]]"}
        {"type": "pattern_replace", "pattern": "(x{40}y){20}", "replacement": "y"}
        {"type": "pattern_replace", "pattern": "x{2,450}", "replacement": "y"}
        {"type": "pattern_replace", "pattern": "\\\\p{L}\\\\PL\\\\p{Ll}", "replacement": "y"}
        {"type": "pattern_replace", "pattern": "x{900}", "replacement": "y"}""";

    public static void main(String[] arguments) {
      for (String filter : FILTERS.lines().toList()) {
        // Loads the classes and their static tables.
        IndexAnalyzers.forSettings(parseSettings(filter, 0));
        AnalysisSettings settings = parseSettings(filter, 5);
        long startBytes = measureLiveBytes();
        // The analyzers stay cached while the settings are reachable.
        IndexAnalyzers.forSettings(settings);

        assertThat(measureLiveBytes() - startBytes)
            .as(filter)
            .isLessThan(2 * SynonymSizes.measureExpansionBytes(settings) + (1 << 20));
      }
    }

    private static long measureLiveBytes() {
      System.gc();
      return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }
  }
}
