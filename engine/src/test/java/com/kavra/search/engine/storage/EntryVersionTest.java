package com.kavra.search.engine.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.OperationOutcome;
import com.kavra.search.engine.WriteOperation;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.document.DocumentParser;
import com.kavra.search.model.document.InferenceContext;
import com.kavra.search.model.document.WriteResult;
import com.kavra.search.model.mapping.AnalysisSettings;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.mapping.Mapping;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A log entry has the outcome that it had in the release that wrote it. */
final class EntryVersionTest {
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
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "type":"date"                                | 1700000000.5
          "type":"date"                                | "2026-02-03T04:05:06,789Z"
          "type":"date"                                | "2026-02-03T04:05:06Europe/Paris"
          "type":"date","format":"date"                | "2026-2-3"
          "type":"date","format":"date_optional_time"  | "2026-2-3"
          "type":"date","format":"date_time_no_millis" | "2026-02-03T04:05:06+01"
          "type":"long"                                | " 3"
          "type":"double"                              | "3.5 "
          """)
  void valueThatOnlyRelease1RefusedFailsAnUpdateOfVersion1(String field, String value) {
    harness.apply(EngineHarness.createIndex("a", "{\"late\":" + value + "}"), FeatureVersion.V1);
    harness.extendMapping("{\"properties\":{\"late\":{" + field + "}}}");

    assertThat(updateTitle(FeatureVersion.V1)).isInstanceOf(OperationOutcome.Failure.class);
    assertThat(updateTitle(FeatureVersion.V2))
        .isEqualTo(new OperationOutcome.Success(WriteResult.UPDATED, 2, 1));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"x\":[1,\"one\"]}",
        "{\"x\":1,\"y\":1e60}",
        "{\"x\":1,\"x.y\":2}",
        "{\"x\":1,\"y..z\":2}",
        "{\"x.\":1}",
        "{\"x\":[\"2026-02-03\",\"soon\"]}"
      })
  void unmappedValuesAreValidatedInAnEntryOfVersion1(String source) {
    harness.apply(EngineHarness.createIndex("a", source), FeatureVersion.V1);
    harness.extendMapping("{\"dynamic\":true}");

    assertThat(updateTitle(FeatureVersion.V1)).isInstanceOf(OperationOutcome.Failure.class);
    assertThat(updateTitle(FeatureVersion.V2)).isInstanceOf(OperationOutcome.Success.class);
  }

  @Test
  void nameWithATrailingDotIsUnmappedInAnEntryOfVersion1() {
    assertAcceptedOnlyInVersion1("{\"stock\":3,\"stock.\":\"3 pcs\"}");
  }

  @Test
  void nameOfAnyLengthIsValidInAnEntryOfVersion1() {
    harness.extendMapping("{\"dynamic\":true}");
    assertAcceptedOnlyInVersion1("{\"" + "x".repeat(1_001) + "\":1}");
  }

  @ParameterizedTest
  @EnumSource
  void storedOffsetPast18HoursFailsOnlyItsUpdate(FeatureVersion version) {
    harness.apply(EngineHarness.createIndex("a", "{\"late\":\"2026-02-03 04:05+20:00\"}"), version);
    harness.extendMapping(
        "{\"properties\":{\"late\":{\"type\":\"date\",\"format\":\"yyyy-MM-dd HH:mmXXX\"}}}");

    assertThat(updateTitle(version))
        .isInstanceOfSatisfying(
            OperationOutcome.Failure.class,
            failure -> assertThat(failure.error().getType()).isEqualTo(ErrorType.MAPPER_PARSING));
  }

  @ParameterizedTest
  @ValueSource(strings = {"long", "date"})
  void objectIsAnIgnorableMalformedValueFromVersion3On(String type) {
    harness.extendMapping(
        "{\"properties\":{\"size\":{\"type\":\"%s\",\"ignore_malformed\":true}}}".formatted(type));
    WriteOperation operation =
        EngineHarness.createIndex("a", "{\"size\":{\"title\":[1]},\"brand\":\"b\"}");

    assertThat(harness.apply(operation, FeatureVersion.V2))
        .isInstanceOf(OperationOutcome.Failure.class);
    assertThat(harness.apply(operation, FeatureVersion.V3))
        .isEqualTo(new OperationOutcome.Success(WriteResult.CREATED, 1, 0));
    assertThat(List.of("title", "brand")).map(harness::countDocumentsWith).containsExactly(0L, 1L);
  }

  @Test
  void monthSelectsADateTemplateFromVersion3On() {
    harness.extendMapping(
        """
        {"dynamic": "false_allow_templates", "dynamic_templates":
          [{"dates": {"match_mapping_type": "date", "mapping": {"type": "date"}}}]}""");
    Mapping mapping = harness.getSchema().mapping();
    byte[] source = "{\"released\":\"2026-01\"}".getBytes(UTF_8);

    assertThat(DocumentParser.parseLogged(mapping, source, FeatureVersion.V2).dynamicUpdate())
        .isNull();
    assertThat(DocumentParser.parseLogged(mapping, source, FeatureVersion.V3).dynamicUpdate())
        .isNotNull();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "type":"keyword"                                    | %s         | UPDATED
          "type":"text"                                       | [2,%s]     | UPDATED
          "type":"double","fields":{"raw":{"type":"keyword"}} | %s         | UPDATED
          "type":"double","copy_to":"brand"                   | %s         | UPDATED
          "properties":{"x":{"type":"keyword"}}               | [{"x":%s}] | UPDATED
          "type":"object","enabled":false                     | {"x":%s}   | UPDATED
          "type":"double"                                     | %s         | NOOP
          "type":"double"                                     | [2,%s]     | NOOP
          "properties":{"x":{"type":"double"}}                | {"x":%s}   | NOOP
          "type":"nested","properties":{"x":{"type":"float"}} | [{"x":%s}] | NOOP
          """)
  void otherLiteralOfANumberChangesANonNumericFieldFromVersion3On(
      String field, String value, WriteResult expected) {
    harness.extendMapping("{\"properties\":{\"revision\":{" + field + "}}}");
    String source = "{\"revision\":" + value + "}";
    harness.apply(EngineHarness.createIndex("a", source.formatted("1.1")), FeatureVersion.V1);
    WriteOperation update =
        EngineHarness.createUpdate(harness.getSchema(), "a", source.formatted("1.10"));

    assertThat(List.of(FeatureVersion.V1, FeatureVersion.V2, FeatureVersion.V3, FeatureVersion.V3))
        .map(version -> ((OperationOutcome.Success) harness.apply(update, version)).result())
        .containsExactly(WriteResult.NOOP, WriteResult.NOOP, expected, WriteResult.NOOP);
  }

  @Test
  void swappedLiteralsBelowALongPathAreAChangeFromVersion4On() {
    String source = "{\"revisions\":[{\"" + "p".repeat(300) + "\":{\"%s\":1.1,\"%s\":1.10}}]}";
    harness.apply(EngineHarness.createIndex("a", source.formatted("x", "y")), FeatureVersion.V3);
    WriteOperation update =
        EngineHarness.createUpdate(harness.getSchema(), "a", source.formatted("y", "x"));

    assertThat(List.of(FeatureVersion.V3, FeatureVersion.V4, FeatureVersion.V4))
        .map(version -> ((OperationOutcome.Success) harness.apply(update, version)).result())
        .containsExactly(WriteResult.NOOP, WriteResult.UPDATED, WriteResult.NOOP);
  }

  @Test
  void storedFractionInAnInferredLongFailsAnUpdateOfVersion3InAnIndexOfRelease2() {
    harness.apply(EngineHarness.createIndex("a", "{\"late\":1.5}"), FeatureVersion.V2);
    Mapping inferred =
        InferenceContext.inferStoredFields(Mapping.EMPTY, "{\"late\":1}".getBytes(UTF_8));
    AnalysisSettings release2Analysis =
        Json.MAPPER.readValue("{\"analyzers\":{},\"filters\":{}}", AnalysisSettings.class);
    harness.setSchema(
        new IndexSchema(
            2, harness.getSchema().mapping().mergeDynamic(inferred, 100), release2Analysis));

    assertThat(updateTitle(FeatureVersion.V3)).isInstanceOf(OperationOutcome.Failure.class);
    assertThat(updateTitle(FeatureVersion.V4)).isInstanceOf(OperationOutcome.MappingRequired.class);
  }

  private void assertAcceptedOnlyInVersion1(String source) {
    WriteOperation operation = EngineHarness.createIndex("a", source);
    assertThat(harness.apply(operation, FeatureVersion.V1))
        .isEqualTo(new OperationOutcome.Success(WriteResult.CREATED, 1, 0));
    assertThat(harness.apply(operation, FeatureVersion.V2))
        .isInstanceOf(OperationOutcome.Failure.class);
  }

  private OperationOutcome updateTitle(FeatureVersion version) {
    return harness.apply(
        EngineHarness.createUpdate(harness.getSchema(), "a", "{\"title\":\"lamp\"}"), version);
  }
}
