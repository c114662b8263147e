package com.kavra.search.engine.analysis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.mapping.AnalysisSettings;
import com.kavra.search.model.mapping.AnalysisSettings.Definition;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.mapping.MappingParser;
import com.kavra.search.model.mapping.MappingRenderer;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Logs hold texts, so the expected tokens are a part of the stored format. JSON has single quotes.
 */
final class Version4AnalysisTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      kuromoji | 関西国際空港でｻｰﾊﾞｰを買った | 関西 国際 空港 サーバ 買う
      icu_analyzer | Größe ＸＬ café 向日葵 ภาษาไทย | grosse xl cafe 向日葵 ภาษา ไทย
      """)
  void analyzerKeepsItsTokens(String name, String text, String expected) {
    assertThat(
            joinTerms(
                IndexAnalyzers.forSettings(AnalysisSettings.EMPTY)
                    .getAnalyzer(name)
                    .listTokens(List.of(text))))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      kuromoji_baseform | 飲み | 飲む
      kuromoji_part_of_speech | 寿司がおいしいね | 寿司 おいしい
      kuromoji_readingform | 寿司 | スシ
      kuromoji_stemmer | コピー サーバー | コピー サーバ
      ja_stop | これは寿司 | 寿司
      icu_normalizer | ＸＬ | x l
      icu_folding | 関西国際空港 | 関西 関西国際空港 国際 空港
      """)
  void filterKeepsItsTokens(String name, String text, String expected) {
    assertThat(analyzeText(Definition.ofType("kuromoji_tokenizer"), name, text))
        .isEqualTo(expected);
  }

  @Test
  void malformedDictionaryRuleIsNamed() {
    Definition tokenizer =
        Definition.ofType("kuromoji_tokenizer").withValue("user_dictionary_rules", "東京");

    assertThatThrownBy(() -> analyzeText(tokenizer, "lowercase", "")).hasMessageContaining("東京");
  }

  @Test
  void repeatedDictionaryRuleIsNamed() {
    String rule = "東京,東京,トウキョウ,カスタム名詞";
    Definition tokenizer =
        Definition.ofType("kuromoji_tokenizer").withValue("user_dictionary_rules", rule);
    tokenizer.parameters().put("user_dictionary_rules", Collections.nCopies(2, rule));

    assertThatThrownBy(() -> analyzeText(tokenizer, "lowercase", "")).hasMessageContaining(rule);
  }

  @Test
  void userDictionaryAppliesWithinItsLimit() {
    String rule = "東京スカイツリー,東京 スカイツリー,トウキョウ スカイツリー,カスタム名詞";
    Definition tokenizer =
        Definition.ofType("kuromoji_tokenizer").withValue("user_dictionary_rules", rule);
    assertThat(analyzeText(tokenizer, "lowercase", "東京スカイツリー")).isEqualTo("東京 スカイツリー");

    tokenizer.parameters().put("user_dictionary_rules", Collections.nCopies(30_000, rule));
    assertThatThrownBy(() -> analyzeText(tokenizer, "lowercase", ""))
        .hasMessageContaining("at most 1000000 characters");
  }

  @ParameterizedTest
  @CsvSource({"\u0301\u0316", "\ud834\udd85\ud834\udd65"})
  void icuAnalyzerRefusesARunThatTakesQuadraticTime(String unit) {
    TextAnalyzer analyzer =
        IndexAnalyzers.forSettings(AnalysisSettings.EMPTY).getAnalyzer("icu_analyzer");
    String run = unit.repeat(500);

    assertThatThrownBy(() -> analyzer.listTokens(List.of("a" + run + run)))
        .hasMessageContaining("ICU normalization accepts at most");
    assertThat(analyzer.listTokens(List.of("a" + run))).isNotEmpty();
    assertThat(analyzer.listTokens(List.of(("Oak" + unit + " Chest ").repeat(10_001))))
        .hasSize(20_002);
  }

  @Test
  void icuFilterRefusesALongRunOfCombiningCharacters() {
    assertThatThrownBy(
            () ->
                analyzeText(
                    Definition.ofType("keyword"), "icu_normalizer", "\u0301\u0316".repeat(513)))
        .hasMessageContaining("at most 1024 consecutive combining");
  }

  @Test
  void searchAsYouTypeImpliesShingleFields() {
    Mapping mapping = parseField("{'type': 'search_as_you_type', 'analyzer': 'stop'}");
    TextAnalyzer analyzer =
        IndexAnalyzers.forSettings(AnalysisSettings.EMPTY)
            .getIndexAnalyzer(mapping.findField("title._2gram"));

    assertThat(analyzer.listTokens(List.of("Oak Chest of Drawers")))
        .map(Token::term)
        .containsExactly("oak chest", "chest ");
    assertThat(mapping.getFields())
        .map(FieldMapping::name)
        .containsExactly("title", "title._2gram", "title._3gram");
    assertThat(MappingParser.parse(MappingRenderer.render(mapping))).isEqualTo(mapping);
    assertThatThrownBy(() -> mapping.checkSupported(FeatureVersion.V3))
        .hasMessageContaining("needs feature version 4");
  }

  private static Mapping parseField(String json) {
    return MappingParser.parse(
        Json.MAPPER.readTree(("{'properties': {'title': " + json + "}}").replace('\'', '"')));
  }

  private static String analyzeText(Definition tokenizer, String filter, String text) {
    return joinTerms(
        IndexAnalyzers.listTokens(
            AnalysisSettings.EMPTY,
            List.of(),
            tokenizer,
            List.of(Definition.ofType(filter)),
            List.of(text)));
  }

  private static String joinTerms(List<Token> tokens) {
    return tokens.stream().map(Token::term).collect(Collectors.joining(" "));
  }
}
