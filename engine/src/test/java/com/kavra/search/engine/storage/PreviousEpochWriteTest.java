package com.kavra.search.engine.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.OperationOutcome;
import com.kavra.search.engine.WriteOperation;
import com.kavra.search.engine.WriteSequence;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.IndexSchema;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A write of the previous schema epoch waits only if the new fields would change its effect. */
final class PreviousEpochWriteTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true                  | null | "keyword","null_value":"none" | {"stock":2}
          true                  | null | "keyword","copy_to":"all"     | {"stock":2}
          false_allow_templates | "42" | "long"                        | {"stock":2}
          false_allow_templates | "XL" | "long"                        | {"size":"L"}
          """)
  void valueThatThePreviousMappingIgnoredRequiresTheNewField(
      String dynamicMode, String value, String type, String patch, @TempDir Path directory)
      throws IOException {
    try (var harness = new EngineHarness(directory, EngineHarness.createSettings(2))) {
      IndexSchema previous =
          EngineHarness.parseSchema(
              """
              {"dynamic":"%s","properties":{
                "stock":{"type":"long"},"all":{"type":"keyword","null_value":"none"}}}"""
                  .formatted(dynamicMode));
      harness.setSchema(previous);
      String source = "{\"stock\":1,\"size\":" + value + "}";
      harness.index("stored", source);
      harness.extendMapping("{\"properties\":{\"size\":{\"type\":" + type + "}}}");
      harness.setSchema(harness.getSchema().withPreviousSize(previous.mapping().getSize()));
      harness.reopen(harness.writeCheckpoint());

      for (WriteOperation operation :
          List.of(
              EngineHarness.createIndex("stored", source.replace(":1", ":2")),
              EngineHarness.createUpdate(previous, "stored", patch),
              EngineHarness.createUpdate(previous, "stored", "{\"all\":\"sofa\"}"))) {
        assertThat(applyWithPreviousEpoch(harness, operation))
            .isInstanceOfSatisfying(
                OperationOutcome.MappingRequired.class,
                required ->
                    assertThat(required.additions().getFields())
                        .extracting(FieldMapping::name)
                        .containsExactly("size"));
      }
      assertThat(harness.getSource("stored")).isEqualTo(source);
      assertThat(
              applyWithPreviousEpoch(harness, EngineHarness.createIndex("plain", "{\"stock\":1}")))
          .isInstanceOf(OperationOutcome.Success.class);
    }
  }

  private static OperationOutcome applyWithPreviousEpoch(
      EngineHarness harness, WriteOperation operation) {
    try (WriteSequence sequence =
        harness.getEngine().startWrites(List.of(operation), 1, EngineHarness.BUDGET)) {
      return sequence.apply(0, EngineHarness.PARTITION, /* hasPreviousEpoch= */ true);
    }
  }
}
