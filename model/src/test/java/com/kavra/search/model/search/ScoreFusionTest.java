package com.kavra.search.model.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.google.common.base.Splitter;
import com.google.common.primitives.Floats;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.codec.JsonCursor;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ScoreFusionTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      "technique":"min_max" | 8 4 2 | 1 0.33333 0.001
      "technique":"min_max" | 3 3 | 1 1
      "technique":"l2" | 4 3 0 | 0.8 0.6 0
      "technique":"l2" | 0 0 | 0 0
      "technique":"z_score" | 6 4 2 | 1 0.001 0.001
      "technique":"z_score" | 5 | 5
      "technique":"rrf","parameters":{"rank_constant":1} | 9 9 1 | 0.5 0.33333 0.25
      "parameters":{"lower_bounds":[{"min_score":3}]} | 8 4 2 1 | 1 0.2 0.14286 0.001
      "parameters":{"lower_bounds":[{"mode":"clip","min_score":3}]} | 8 4 2 1 | 1 0.2 0.001 0.001
      "parameters":{"lower_bounds":[{"mode":"ignore","min_score":3}]} | 8 4 2 | 1 0.33333 0.001
      "parameters":{"upper_bounds":[{"max_score":5}]} | 8 6 4 0 | 1 0.75 0.8 0.001
      "parameters":{"upper_bounds":[{"mode":"clip","max_score":5}]} | 8 6 4 0 | 1 1 0.8 0.001
      """)
  void normalizesScores(String options, String scores, String expected) {
    assertThat(
            parseProcessor("'normalization-processor':{'normalization':{" + options + "}}")
                .normalizeScores(0, parseFloats(scores)))
        .containsExactly(parseFloats(expected), within(1e-5f));
  }

  @ParameterizedTest
  @CsvSource({
    "normalization, arithmetic_mean, 0.8 0.2, 0.35", "normalization, arithmetic_mean, 0.8 0, 0.2",
    "normalization, geometric_mean, 0.0625 1, 0.5", "normalization, geometric_mean, 0.8 0, 0.8",
    "normalization, harmonic_mean, 0.25 0.75, 0.5", "normalization, harmonic_mean, 0 0, 0",
    "score-ranker, rrf, 0.8 0.2, 0.35"
  })
  void combinesWeightedScores(String processor, String technique, String scores, float expected) {
    assertThat(
            parseProcessor(
                    "'%s-processor':{'combination':{'technique':'%s','parameters':{'weights':[0.25,0.75]}}}"
                        .formatted(processor, technique))
                .combineScores(parseFloats(scores)))
        .isCloseTo(expected, within(1e-6f));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      "rerank":{} | unsupported processor [rerank]
      "score-ranker-processor":{},"normalization-processor":{} | only one processor
      "score-ranker-processor":{"normalization":{}} | normalization
      "score-ranker-processor":{"combination":{"rank_constant":0}} | rank_constant
      "score-ranker-processor":{"combination":{"technique":"harmonic_mean"}} | harmonic_mean
      "score-ranker-processor":{"combination":{"parameters":{"weights":[0.5,0.6]}}} | sum of [weights]
      "score-ranker-processor":{"combination":{"parameters":{"weights":[-1,2]}}} | from 0.0 to 1.0
      "score-ranker-processor":{"combination":{"parameters":{"weights":[1,0,0,0,0,0]}}} | at most 5
      "normalization-processor":{"normalization":{"technique":"z_score"},"combination":{"technique":"harmonic_mean"}} | z_score
      "normalization-processor":{"normalization":{"technique":"l2","parameters":{"lower_bounds":[{}]}}} | min_max
      """)
  void invalidProcessorIsRefused(String processor, String reason) {
    assertThatThrownBy(() -> parseProcessor(processor))
        .isInstanceOf(KavraException.class)
        .hasMessageContaining(reason);
  }

  private static ScoreFusion parseProcessor(String json) {
    return JsonCursor.parse(
        ("{'phase_results_processors':[{" + json + "}]}").replace('\'', '"').getBytes(UTF_8),
        SearchPipelineParser::readPipeline);
  }

  private static float[] parseFloats(String text) {
    return Floats.toArray(Splitter.on(' ').splitToStream(text).map(Float::valueOf).toList());
  }
}
