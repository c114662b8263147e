package com.kavra.search.engine.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.OperationOutcome;
import com.kavra.search.engine.analysis.IndexAnalyzers;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.mapping.AnalysisSettings;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.mapping.IndexSettings;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Release 0.2.0 logged schemas of restored indices whose fields name an undefined analyzer. */
final class UndefinedAnalyzerTest {
  private static final String SOURCE = "{\"maker\":\"acme\"}";

  @Test
  void onlyValuesOfTheFieldAreRefusedUntilTheAnalyzerIsDefined(@TempDir Path directory)
      throws IOException {
    try (EngineHarness harness = new EngineHarness(directory, EngineHarness.createSettings(4))) {
      harness.index("old", SOURCE);

      harness.extendMapping(
          "{\"properties\":{\"maker\":{\"type\":\"text\",\"analyzer\":\"folded\"}}}");
      harness.reopen(harness.writeCheckpoint());

      assertThat(harness.getSource("old")).isEqualTo(SOURCE);
      assertThat(harness.index("other", "{\"title\":\"lamp\"}"))
          .isInstanceOf(OperationOutcome.Success.class);
      assertThat(harness.index("new", SOURCE)).asString().contains("field [maker] is not defined");

      IndexSchema schema = harness.getSchema();
      AnalysisSettings analysis =
          schema
              .analysis()
              .merge(
                  IndexSettings.parse(
                      Json.MAPPER.readTree(
                          "{\"analysis.analyzer.folded.tokenizer\":\"standard\"}")));
      IndexAnalyzers.validateChange(schema.mapping(), schema.analysis(), analysis);
      harness.setSchema(new IndexSchema(schema.epoch() + 1, schema.mapping(), analysis));

      assertThat(harness.index("new", SOURCE)).isInstanceOf(OperationOutcome.Success.class);
    }
  }
}
