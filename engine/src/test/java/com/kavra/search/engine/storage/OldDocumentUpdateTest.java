package com.kavra.search.engine.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.DocumentState;
import com.kavra.search.engine.OperationOutcome;
import com.kavra.search.engine.WriteOperation;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.document.InferenceContext;
import com.kavra.search.model.document.WriteResult;
import com.kavra.search.model.mapping.AnalysisSettings;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.mapping.Mapping;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A document that an earlier release accepted can be updated and moved. */
final class OldDocumentUpdateTest {
  private static final String LONG_TEXT = "x".repeat(32_767);

  private EngineHarness harness;

  @BeforeEach
  void openOldIndex(@TempDir Path directory) throws IOException {
    harness = new EngineHarness(directory, EngineHarness.createSettings(100));
    harness.setSchema(
        new IndexSchema(
            2,
            harness.getSchema().mapping(),
            new AnalysisSettings(
                new TreeMap<>(),
                new TreeMap<>(),
                new TreeMap<>(),
                new TreeMap<>(),
                new TreeMap<>(),
                new TreeMap<>(),
                /* rulesVersion= */ 0)));
    harness.extendMapping(
        """
        {"properties": {
          "code": {"type": "text", "analyzer": "keyword"},
          "label": {"type": "keyword", "ignore_above": 5, "copy_to": "code"},
          "offers": {"type": "nested", "properties": {"code": {"type": "text", "analyzer": "keyword"}}}}}""");
  }

  @AfterEach
  void closeEngine() {
    harness.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          V1 | "code":"%s"              | {}
          V2 | "code":"%s"              | {}
          V2 | "label":"%s"             | {}
          V2 | "offers":[{"code":"%s"}] | {}
          V2 | "late":"%s"              | {"properties":{"late":{"type":"text","analyzer":"keyword"}}}
          V2 | "x":[1,"one"]            | {"dynamic":true}
          V2 | "x":["2026-01","soon"]   | {"dynamic":true}
          V2 | "x":1,"x.y":2            | {"dynamic":true}
          V1 | "price.":"3 pcs"         | {}
          V1 | "%.1001s":1              | {"dynamic":true}
          """)
  void documentStaysUpdatableAndMovable(
      FeatureVersion version, String members, String laterMapping) {
    String source = "{\"stock\":1," + members.formatted(LONG_TEXT) + "}";
    harness.apply(EngineHarness.createIndex("a", source), version);
    harness.extendMapping(laterMapping);

    assertThat(harness.update("a", "{\"stock\":2}")).isEqualTo(createUpdated(2));
    assertThat(harness.update("a", "{\"title\":\"lamp\"}")).isEqualTo(createUpdated(3));
    assertThat(harness.update("a", "{\"brand\":\"oak\"}")).isEqualTo(createUpdated(4));
    assertThat(harness.getSource("a"))
        .isEqualTo(
            "{\"stock\":2,"
                + members.formatted(LONG_TEXT)
                + ",\"title\":\"lamp\",\"brand\":\"oak\"}");
    assertThat(List.of("title", "brand")).map(harness::countDocumentsWith).containsOnly(1L);

    harness
        .getEngine()
        .putDocumentState(
            EngineHarness.PARTITION,
            new DocumentState("b", 1, 4, source.getBytes(UTF_8), 0),
            FeatureVersion.LATEST);
    assertThat(harness.getSource("b")).isEqualTo(source);
  }

  private void addInferredFloats() {
    Mapping mapping =
        new InferenceContext(100, FeatureVersion.V3)
            .extendMapping(
                Mapping.EMPTY, "{\"amount\":0.5,\"fees\":0.5,\"name\":\"a\"}".getBytes(UTF_8));
    harness.setSchema(
        new IndexSchema(
            harness.getSchema().epoch() + 1,
            harness.getSchema().mapping().mergeDynamic(mapping, 100),
            AnalysisSettings.EMPTY));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          $.name = 'b'                        | {"amount":16777217,"name":"b"}
          $.fees = 16777218                   | {"amount":16777217,"name":"a","fees":16777218}
          $.amount = [$.amount, 2]            | {"amount":[16777217,2],"name":"a"}
          $.name = 'b'; $.amount += 1         | {"amount":16777218,"name":"b"}
          $.stock = $.amount > 0 ? 1 : 2      | {"amount":16777217,"name":"a","stock":1}
          $.name = 'b'; $.amount += 2         |
          $.amount += 2                       |
          $.fees = $.amount                   |
          $.amount = [$.amount, 16777219]     |
          $.fees = 'invalid'                  |
          """)
  void scriptMayKeepButNotAddAnIntegerThatAnInferredFloatRounds(
      String script, @Nullable String expectedSource) {
    addInferredFloats();
    String source = "{\"amount\":16777217,\"name\":\"a\"}";
    harness.apply(EngineHarness.createIndex("old", source), FeatureVersion.V4);

    OperationOutcome outcome =
        harness.apply(ScriptedUpdateTest.createScriptedUpdate("old", script), FeatureVersion.V5);

    assertThat(outcome)
        .isInstanceOf(
            expectedSource == null
                ? OperationOutcome.Failure.class
                : OperationOutcome.Success.class);
    assertThat(harness.getSource("old"))
        .isEqualTo(expectedSource == null ? source : expectedSource);
  }

  @Test
  void scriptOnColumnsMayReadAnIntegerThatAnInferredFloatRounds() {
    addInferredFloats();
    harness.apply(
        EngineHarness.createIndex("old", "{\"amount\":16777217,\"stock\":5}"), FeatureVersion.V4);

    harness.apply(
        ScriptedUpdateTest.createScriptedUpdate("old", "if ($.amount > 0) { $.stock -= 1 }"),
        FeatureVersion.V5);

    assertThat(harness.getSource("old")).isEqualTo("{\"amount\":16777217,\"stock\":4}");
  }

  @Test
  void scriptMayKeepAQuotedIntegerThatAnInferredFloatRounds() {
    addInferredFloats();
    harness.apply(EngineHarness.createIndex("old", "{\"amount\":\"16777217\"}"), FeatureVersion.V4);

    harness.apply(
        ScriptedUpdateTest.createScriptedUpdate("old", "$.name = 'b'"), FeatureVersion.V5);

    assertThat(harness.getSource("old")).isEqualTo("{\"amount\":\"16777217\",\"name\":\"b\"}");
  }

  @Test
  void scriptAddsAFieldBesideAnIntegerThatAnInferredFloatRounds() {
    addInferredFloats();
    harness.extendMapping("{\"dynamic\": true}");
    harness.apply(EngineHarness.createIndex("old", "{\"amount\":16777217}"), FeatureVersion.V4);

    assertThat(
            harness.apply(
                ScriptedUpdateTest.createScriptedUpdate("old", "$.color = 'red'"),
                FeatureVersion.V5))
        .isInstanceOf(OperationOutcome.MappingRequired.class);
  }

  @Test
  void inferredFloatRefusesOnlyANewIntegerThatItRounds() {
    addInferredFloats();
    WriteOperation rounded = EngineHarness.createIndex("old", "{\"amount\":16777217}");

    assertThat(harness.apply(rounded, FeatureVersion.V4))
        .isInstanceOf(OperationOutcome.Success.class);
    assertThat(harness.apply(rounded, FeatureVersion.V5))
        .isInstanceOf(OperationOutcome.Failure.class);
    assertThat(harness.index("new", "{\"amount\":16777218}"))
        .isInstanceOf(OperationOutcome.Success.class);
    assertThat(harness.update("old", "{\"name\":\"b\"}"))
        .isInstanceOf(OperationOutcome.Success.class);
    assertThat(harness.getSource("old")).isEqualTo("{\"amount\":16777217,\"name\":\"b\"}");
  }

  @Test
  void patchWithALongTokenIsRefused() {
    harness.apply(EngineHarness.createIndex("a", "{\"stock\":1}"), FeatureVersion.V2);

    assertThat(harness.update("a", "{\"code\":\"" + LONG_TEXT + "\"}"))
        .isInstanceOf(OperationOutcome.Failure.class);
    assertThat(harness.index("a", "{\"code\":\"" + LONG_TEXT + "\"}"))
        .isInstanceOf(OperationOutcome.Failure.class);
    assertThat(harness.getSource("a")).isEqualTo("{\"stock\":1}");
  }

  @ParameterizedTest
  @EnumSource(names = {"V2", "V3"})
  void invalidValueOfALateFieldRefusesOnlyAnUpdateThatIsNotNumeric(FeatureVersion version) {
    harness.apply(
        EngineHarness.createIndex("a", "{\"stock\":1,\"late\":\"M\"}"), FeatureVersion.V2);
    harness.extendMapping("{\"properties\":{\"late\":{\"type\":\"long\",\"copy_to\":\"code\"}}}");

    assertThat(
            harness.apply(
                EngineHarness.createUpdate(harness.getSchema(), "a", "{\"stock\":2}"), version))
        .isEqualTo(createUpdated(2));
    assertThat(
            harness.apply(
                EngineHarness.createUpdate(harness.getSchema(), "a", "{\"title\":\"lamp\"}"),
                version))
        .isInstanceOf(OperationOutcome.Failure.class);
  }

  @Test
  void documentWithTooManyValuesTakesANumericUpdate() {
    harness.extendMapping(
        """
        {"properties": {"ids": {"type": "long", "fields":
          {"a": {"type": "long"}, "b": {"type": "long"}, "c": {"type": "long"}}}}}""");
    String source = "{\"stock\":1,\"x\":1,\"ids\":[" + "1,".repeat(250_000) + "1]}";
    harness.apply(EngineHarness.createIndex("a", source), FeatureVersion.V1);
    harness.extendMapping("{\"dynamic\":true}");

    assertThat(harness.update("a", "{\"stock\":2}")).isEqualTo(createUpdated(2));
  }

  private static OperationOutcome createUpdated(long version) {
    return new OperationOutcome.Success(WriteResult.UPDATED, version, version - 1);
  }
}
