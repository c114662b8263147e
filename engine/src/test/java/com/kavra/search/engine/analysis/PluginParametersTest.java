package com.kavra.search.engine.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.mapping.AnalysisSettings;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.mapping.IndexSettings;
import com.kavra.search.model.mapping.Mapping;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An index from feature version 5 gives OpenSearch's tokens, and an earlier one keeps its own. */
final class PluginParametersTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'analyzer.a': {'type': 'kuromoji', 'stopwords': ['_japanese_', '_english_']} | the lord の本 | the lord 本 | lord 本
          'analyzer.a': {'tokenizer': 'whitespace', 'filter': 'f'}, 'filter.f': {'type': 'ja_stop', 'stopwords': '_english_'} | the lord | the lord | lord
          'analyzer.a': {'tokenizer': 'kuromoji_tokenizer', 'filter': 'f'}, 'filter.f': {'type': 'kuromoji_part_of_speech', 'stoptags': '助詞-連体化,助動詞'} | 木の机です | 木 の 机 です | 木 机
          'analyzer.a': {'tokenizer': 'whitespace', 'filter': 'f'}, 'filter.f': {'type': 'icu_normalizer', 'name': 'nfkc', 'mode': 'decompose'} | café | cafe\u0301 | café
          """)
  void tokensFollowTheVersionThatCreatedTheIndex(
      String analysis, String text, String version4Terms, String version5Terms) {
    AnalysisSettings settings =
        AnalysisSettings.EMPTY.merge(
            IndexSettings.parse(
                Json.MAPPER.readTree(("{'analysis': {" + analysis + "}}").replace('\'', '"'))));
    IndexSchema requested = new IndexSchema(1, Mapping.EMPTY, settings);

    assertThat(
            analyzeText(
                requested.toInitialSchema(FeatureVersion.V4).withFeatureVersion(FeatureVersion.V5),
                text))
        .isEqualTo(version4Terms);
    assertThat(analyzeText(requested.toInitialSchema(FeatureVersion.V5), text))
        .isEqualTo(version5Terms);
  }

  private static String analyzeText(IndexSchema schema, String text) {
    return String.join(
        " ",
        IndexAnalyzers.forSettings(schema.analysis())
            .getAnalyzer("a")
            .listTokens(List.of(text))
            .stream()
            .map(Token::term)
            .toList());
  }
}
