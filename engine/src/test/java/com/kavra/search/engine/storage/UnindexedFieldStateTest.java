package com.kavra.search.engine.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.DocumentState;
import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.FieldStatistics;
import com.kavra.search.model.FeatureVersion;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An update indexes the values of fields that were mapped after the document was written. */
final class UnindexedFieldStateTest {
  private static final String COLOR_MAPPING = "{\"properties\":{\"color\":{\"type\":\"keyword\"}}}";

  private EngineHarness harness;

  @BeforeEach
  void indexDocuments(@TempDir Path directory) throws IOException {
    harness = new EngineHarness(directory, EngineHarness.createSettings(2));
    harness.index("red", "{\"title\":\"lamp\",\"color\":\"red\",\"stock\":1}");
    harness.index("plain", "{\"title\":\"\",\"sizes\":[1,2],\"stock\":1}");
    harness.runAllTasks();
  }

  @AfterEach
  void closeEngine() {
    harness.close();
  }

  @Test
  void onlyADocumentWithTheFieldIsAnalysedAgainAndOnlyOnce() {
    harness.extendMapping(COLOR_MAPPING);

    harness.update("plain", "{\"stock\":2}");
    harness.update("red", "{\"stock\":2}");
    harness.update("red", "{\"stock\":3}");

    assertThat(harness.countDocumentsWith("color")).isEqualTo(1);
    assertThat(harness.getEngine().getStatistics().bufferDocumentCount()).isEqualTo(1);
  }

  @Test
  void subFieldIsIndexed() {
    harness.extendMapping(
        "{\"properties\":{\"title\":{\"type\":\"text\",\"fields\":{\"raw\":{\"type\":\"keyword\"}}}}}");

    harness.update("red", "{\"stock\":2}");

    assertThat(harness.countDocumentsWith("title.raw")).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "XXL" | "keyword","ignore_above":2
          "XXL" | "long","ignore_malformed":true
          ""    | "long"
          null  | "keyword"
          """)
  void copyOfAValueThatTheLateFieldIgnoresIsIndexed(String value, String type) {
    harness.extendMapping(
        "{\"properties\":{\"all\":{\"type\":\"keyword\",\"null_value\":\"none\"}}}");
    harness.index("a", "{\"all\":\"sofa\",\"stock\":1,\"size\":" + value + "}");
    harness.extendMapping(
        "{\"properties\":{\"size\":{\"copy_to\":\"all\",\"type\":" + type + "}}}");
    harness.update("a", "{\"stock\":2}");

    EngineSnapshot snapshot = harness.getEngine().createSnapshot();
    assertThat(snapshot.getFieldStatistics("all")).isEqualTo(new FieldStatistics(1, 2));
    snapshot.release();
  }

  @Test
  void fieldIsIndexedAfterARestart() throws IOException {
    harness.extendMapping(COLOR_MAPPING);
    harness.reopen(harness.writeCheckpoint());

    harness.update("red", "{\"stock\":2}");

    assertThat(harness.countDocumentsWith("color")).isEqualTo(1);
  }

  @Test
  void fieldThatIsMappedDuringAMoveIsIndexedOnTheTarget() {
    Path export = harness.export(EngineHarness.PARTITION);
    harness.extendMapping(COLOR_MAPPING);
    harness.attach(export);

    byte[] source = harness.getSource("red").replace(":1}", ":2}").getBytes(UTF_8);
    harness
        .getEngine()
        .putDocumentState(
            EngineHarness.PARTITION,
            new DocumentState("red", 2, 2, source, 0),
            FeatureVersion.LATEST);

    assertThat(harness.countDocumentsWith("color")).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          false_allow_templates | "XL" | {"size":{"type":"keyword"}}                     | size
          true                  | null | {"size":{"type":"keyword","null_value":"none"}} | size
          true                  | null | {"size":{"type":"keyword","copy_to":"all"}}     | all
          """)
  void valueThatAnyModeLeftUnmappedIsIndexedByAVersion3Update(
      String dynamicMode,
      String value,
      String lateFields,
      String indexedField,
      @TempDir Path directory)
      throws IOException {
    for (FeatureVersion version : List.of(FeatureVersion.V2, FeatureVersion.V3)) {
      try (var engine =
          new EngineHarness(directory.resolve(version.name()), EngineHarness.createSettings(2))) {
        engine.setSchema(
            EngineHarness.parseSchema(
                """
                {"dynamic":"%s","properties":{
                  "stock":{"type":"long"},"all":{"type":"keyword","null_value":"none"}}}"""
                    .formatted(dynamicMode)));
        engine.apply(
            EngineHarness.createIndex("a", "{\"stock\":1,\"size\":" + value + "}"), version);
        engine.extendMapping("{\"properties\":" + lateFields + "}");
        engine.reopen(engine.writeCheckpoint());

        engine.apply(EngineHarness.createUpdate(engine.getSchema(), "a", "{\"stock\":2}"), version);
        assertThat(engine.countDocumentsWith(indexedField))
            .isEqualTo(version == FeatureVersion.V3 ? 1 : 0);
        engine.update("a", "{\"stock\":3}");
        assertThat(engine.countDocumentsWith(indexedField)).isEqualTo(1);
      }
    }
  }
}
