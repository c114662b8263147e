package com.kavra.search.engine.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.codec.Json;
import com.kavra.search.model.mapping.IndexSettings;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class StemmerInputLimitTest {
  @ParameterizedTest
  @ValueSource(strings = {"\"porter_stem\"", "\"stemmer\"", "\"stemmer\",\"language\":\"porter\""})
  void longRunOfYIsNotStemmedByPorter(String type) throws Exception {
    String run = "y".repeat(30_000);

    assertThat(listTerms(type, "[\"stem\"]", run + "ing running " + "ab".repeat(15_000) + "ing"))
        .containsExactly(run + "ing", "run", "ab".repeat(15_000));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"german_normalization\"",
        "\"scandinavian_folding\"",
        "\"stemmer\",\"language\":\"german\"",
        "\"german_stem\"",
        "\"stemmer\",\"language\":\"light_german\""
      })
  void tokenThatIsTooLongToIndexIsNotStemmed(String type) throws Exception {
    assertThat(listTerms(type, "[\"stem\",\"cut\"]", "ä".repeat(70_000) + " " + "ä".repeat(10)))
        .containsExactly("ää", "aa");
  }

  /** Runs on a thread with the stack size of a node that shares its cores. */
  private static List<String> listTerms(String stemmerType, String filters, String text)
      throws Exception {
    String settings =
        """
        {"analysis":{"filter":{"stem":{"type":%s},"cut":{"type":"pattern_replace","pattern":"^(..).*","replacement":"$1"}},
          "tokenizer":{"spaces":{"type":"pattern","pattern":" "}},
          "analyzer":{"stemming":{"tokenizer":"spaces","filter":%s}}}}"""
            .formatted(stemmerType, filters);
    TextAnalyzer analyzer =
        IndexAnalyzers.forSettings(
                IndexSettings.parse(Json.MAPPER.readTree(settings)).getAnalysis())
            .getAnalyzer("stemming");
    FutureTask<List<Token>> task = new FutureTask<>(() -> analyzer.listTokens(List.of(text)));
    Thread.ofPlatform().stackSize(512 << 10).start(task);
    return task.get().stream().map(Token::term).toList();
  }
}
