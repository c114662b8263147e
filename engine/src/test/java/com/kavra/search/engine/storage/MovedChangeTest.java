package com.kavra.search.engine.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.DocumentState;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.FieldOptions;
import com.kavra.search.model.mapping.FieldType;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.mapping.MappingBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The target of a move stores a changed document whole, whatever has been mapped since. */
final class MovedChangeTest {
  private EngineHarness harness;

  @BeforeEach
  void openEngine(@TempDir Path directory) throws IOException {
    harness = new EngineHarness(directory, EngineHarness.createSettings(100));
  }

  @AfterEach
  void closeEngine() {
    harness.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"dynamic\":\"strict\"}",
        "{\"dynamic\":\"strict_allow_templates\"}",
        "{\"properties\":{\"size\":{\"type\":\"long\"}}}",
        "{\"properties\":{\"size\":{\"type\":\"object\"}}}"
      })
  void valueThatTheNewMappingRefusesIsKept(String mappingChange) {
    harness.index("a", "{\"stock\":1,\"size\":\"S\"}");
    harness.extendMapping(mappingChange);

    putSource("{\"stock\":2,\"size\":\"XL\"}", FeatureVersion.V3);

    assertThat(harness.getSource("a")).isEqualTo("{\"stock\":2,\"size\":\"XL\"}");
  }

  /** A peer's checkpoint may hold this result, and later entries were applied to it. */
  @Test
  void entryOfVersion2KeepsItsEffect() {
    harness.index("a", "{\"stock\":1,\"size\":\"S\"}");
    harness.extendMapping("{\"dynamic\":\"strict\"}");

    putSource("{\"stock\":2,\"size\":\"XL\"}", FeatureVersion.V2);

    assertThat(harness.getSource("a")).isEqualTo("{\"stock\":2,\"size\":\"S\"}");
  }

  @Test
  void subFieldThatRefusesAValueLeavesOtherFieldsAndCopiesIndexed() {
    harness.extendMapping(
        """
        {"properties":{"all":{"type":"text"},"count":{"type":"long"},
          "size":{"type":"keyword","copy_to":["count","all"],
            "fields":{"number":{"type":"integer"},"text":{"type":"text"}}}}}""");

    putSource("{\"size\":\"XL\"}", FeatureVersion.V3);

    assertThat(List.of("size", "size.text", "all"))
        .map(harness::countDocumentsWith)
        .containsExactly(1L, 1L, 1L);
  }

  @Test
  void dateThatTheFirstFormatCannotPrintIsKept() {
    // Only release 0.1.0 accepted a pattern with padding.
    FieldOptions options = FieldOptions.DEFAULTS.withFormat("ppppu||epoch_millis");
    MappingBuilder mapping = new MappingBuilder(harness.getSchema().mapping());
    mapping.addField(new FieldMapping(0, "sold", FieldType.DATE, options, null));
    harness.setSchema(new IndexSchema(2, mapping.build(), harness.getSchema().analysis()));
    harness.index("a", "{\"sold\":\"2026\"}");

    putSource("{\"sold\":\"999999999999999\"}", FeatureVersion.V3);

    assertThat(harness.getSource("a")).isEqualTo("{\"sold\":\"999999999999999\"}");
  }

  @ParameterizedTest
  @CsvSource({"V2, 0", "V3, 1"})
  void firstChangeOfVersion3IndexesALateField(FeatureVersion version, long expectedCount) {
    harness.extendMapping(
        "{\"dynamic\":\"false_allow_templates\",\"properties\":{\"amount\":{\"type\":\"long\"}}}");
    putSource("{\"amount\":1,\"size\":\"S\"}", FeatureVersion.V2);
    harness.extendMapping("{\"properties\":{\"size\":{\"type\":\"keyword\"}}}");

    putSource("{\"amount\":2,\"size\":\"S\"}", version);

    assertThat(harness.countDocumentsWith("size")).isEqualTo(expectedCount);
  }

  private void putSource(String source, FeatureVersion version) {
    harness
        .getEngine()
        .putDocumentState(
            EngineHarness.PARTITION,
            new DocumentState("a", 2, 1, source.getBytes(UTF_8), 0),
            version);
  }
}
