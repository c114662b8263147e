package com.kavra.search.model.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.mapping.AnalysisSettings;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.FieldType;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.mapping.MappingParser;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class InferenceContextTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"n": 9}            | {"n": 10}   | LONG   | 9 10
          {"n": [9, 9.5]}     | {}          | DOUBLE | 9 9.5
          {"n": 0}            | {"n": 1.5}  | DOUBLE | 0 1.5
          {"n": 1.5}          | {"n": 2}    | DOUBLE | 1.5 2
          {"n": 1773570600.5} | {}          | DOUBLE | 1773570600.5
          {"n.": 4}           | {"n": 5}    | LONG   | 4 5
          """)
  void inferredTypeHoldsEveryValue(String first, String second, FieldType type, String expected) {
    Mapping mapping = inferMapping(first, second);

    assertThat(mapping.findField("n").type()).isEqualTo(type);
    assertThat(
            Stream.of(first, second)
                .flatMap(
                    json -> DocumentParser.parse(mapping, json.getBytes(UTF_8)).values().stream())
                .map(value -> value.field().decodeValue(value.number())))
        .isEqualTo(Stream.of(expected.split(" ")).map(Double::valueOf).toList());
  }

  @ParameterizedTest
  @CsvSource({"5, 5.99, V3", "5, \"5.99\", V3", "5, 1e-1, V3", "0.5, 16777216.5, V3"})
  void inferredFieldRefusesAFractionThatItWouldDrop(
      String first, String later, FeatureVersion version) {
    IndexSchema schema =
        new IndexSchema(
            1,
            new InferenceContext(100, version)
                .extendMapping(Mapping.EMPTY, ("{\"n\": " + first + "}").getBytes(UTF_8)),
            AnalysisSettings.EMPTY);
    Mapping mapping = IndexSchema.CODEC.decode(IndexSchema.CODEC.encode(schema)).mapping();

    assertThat(DocumentParser.parse(mapping, "{\"n\": 6.0}".getBytes(UTF_8)).values()).hasSize(1);
    assertThatThrownBy(
            () ->
                DocumentParser.parseLogged(
                    mapping, ("{\"n\": " + later + "}").getBytes(UTF_8), version))
        .hasMessageContaining("cannot hold this fraction");
  }

  @Test
  void refusesNamesAndFieldCountsPastTheLimits() {
    assertThatThrownBy(() -> inferMapping("{\"" + "a.".repeat(20_000) + "a\": 1}"))
        .hasMessageContaining("at most 1000 characters");
    assertThatThrownBy(() -> inferMapping("{\"" + "a.".repeat(20) + "a\": 1}"))
        .hasMessageContaining("mapping depth [20]");
    String members =
        IntStream.range(0, 101).mapToObj("\"f%d\": 1"::formatted).collect(Collectors.joining(","));
    assertThatThrownBy(() -> inferMapping("{" + members + ", malformed"))
        .hasMessageContaining("total fields [100]");
  }

  @Test
  void fieldOfAStoredIntegerAcceptsTheFractionOfAnotherStoredDocument() {
    Mapping additions =
        InferenceContext.inferStoredFields(Mapping.EMPTY, "{\"price\": 5}".getBytes(UTF_8));

    assertThat(DocumentParser.parse(additions, "{\"price\": 19.9}".getBytes(UTF_8)).values())
        .extracting(value -> value.field().decodeValue(value.number()))
        .containsExactly(19.9);
  }

  @Test
  void storedIntegerGivesAnExactType() {
    Mapping additions =
        InferenceContext.inferStoredFields(
            Mapping.EMPTY, "{\"user_id\": 100000003}".getBytes(UTF_8));

    assertThat(additions.findField("user_id").type()).isEqualTo(FieldType.LONG);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "9007199254740993",
        "18446744073709551615",
        "-9223372036854775809",
        "\"+9007199254740993\""
      })
  void widenedFieldRefusesAnIntegerThatItWouldRound(String integer) {
    Mapping mapping = inferWidenedMapping();

    assertThatThrownBy(
            () -> DocumentParser.parse(mapping, ("{\"n\": " + integer + "}").getBytes(UTF_8)))
        .hasMessageContaining("beyond 2^53");
  }

  @Test
  void widenedFieldHasOneZeroLikeItsLong() {
    FieldMapping field = inferWidenedMapping().findField("n");

    assertThat(Stream.of("-0", "-0.0"))
        .map(field::encodeValue)
        .containsOnly(field.encodeValue("0"));
  }

  @Test
  void fieldThatStartsWithAFractionKeepsALaterInteger() {
    FieldMapping field = inferMapping("{\"n\": 0.5}", "{\"n\": 16777217}").findField("n");

    assertThat(field.decodeValue(field.encodeValue("16777217"))).isEqualTo(16_777_217);
  }

  @ParameterizedTest
  @ValueSource(strings = {"number", "{name}", "as_{dynamic_type}"})
  void subFieldOfTheDynamicTypeKeepsAFraction(String subFieldName) {
    Mapping templates =
        MappingParser.parse(
            Json.MAPPER.readTree(
                """
                {"dynamic_templates": [{"all": {"match": "*", "mapping":
                  {"fields": {"%s": {"type": "{dynamic_type}"}}}}}]}"""
                    .formatted(subFieldName)));
    byte[] source = "{\"n\": 1.5}".getBytes(UTF_8);
    InferenceContext inference = new InferenceContext(100);
    Mapping mapping =
        inference.extendMapping(
            inference.extendMapping(templates, "{\"n\": 1}".getBytes(UTF_8)), source);

    assertThat(DocumentParser.parse(mapping, source).values())
        .map(value -> value.field().decodeValue(value.number()))
        .containsExactly(1.5, 1.5);
  }

  @ParameterizedTest
  @CsvSource({"{dynamic_type}, 1.5", "long, 1"})
  void subFieldThatVersion3InferredKeepsAFractionAfterTheUpgrade(String type, double expected) {
    Mapping templates =
        parseTemplate("'mapping':{'fields':{'copy':{'type':'%s'}}}".formatted(type));
    Mapping inferred =
        new InferenceContext(100, FeatureVersion.V3)
            .extendMapping(templates, "{\"n\": 1}".getBytes(UTF_8));
    Mapping upgraded =
        new IndexSchema(1, inferred, AnalysisSettings.EMPTY, 0, FeatureVersion.V4)
            .withFeatureVersion(FeatureVersion.V5)
            .mapping();
    byte[] source = "{\"n\": 1.5}".getBytes(UTF_8);

    assertThat(
            DocumentParser.parse(new InferenceContext(100).extendMapping(upgraded, source), source)
                .values())
        .map(value -> value.field().decodeValue(value.number()))
        .containsExactly(1.5, expected);
  }

  @ParameterizedTest
  @CsvSource({"V4, DOUBLE", "V5, GEO_POINT"})
  void templateForObjectsMapsAPointThatIsAnArray(FeatureVersion version, FieldType expected) {
    Mapping templates =
        parseTemplate("'match':'at','match_mapping_type':'object','mapping':{'type':'geo_point'}");
    byte[] source = "{\"shops\": [{\"at\": [13.4, 52.5]}, {\"at\": [[1.5, 2]]}]}".getBytes(UTF_8);

    assertThat(
            new InferenceContext(100, version)
                .extendMapping(templates, source)
                .findField("shops.at")
                .type())
        .isEqualTo(expected);
  }

  @Test
  void explicitFloatReportsARoundedInteger() {
    Mapping mapping =
        MappingParser.parse(Json.MAPPER.readTree("{\"properties\":{\"n\":{\"type\":\"float\"}}}"));

    assertThat(
            DocumentParser.parse(
                    mapping, "{\"n\": [16777216, 16777217, 0.123456789]}".getBytes(UTF_8))
                .values())
        .map(FieldValue::isTruncated)
        .containsExactly(false, true, false);
  }

  /**
   * Below version 5, replicas of release 0.4.0 must infer the same fields from stored documents.
   */
  @ParameterizedTest
  @CsvSource({"V4, LONG", "V5, DOUBLE"})
  void targetOfATemplatesCopyHasTheFractionsOfItsSource(
      FeatureVersion version, FieldType expectedType) {
    Mapping mapping = parseTemplate("'match':'price','mapping':{'type':'double','copy_to':'all'}");
    InferenceContext inference = new InferenceContext(100, version);

    inference.scanDocument(mapping, "{\"price\": 5.5}".getBytes(UTF_8));
    Mapping extended = inference.extendMapping(mapping, "{\"price\": 5}".getBytes(UTF_8));

    assertThat(extended.findField("all").type()).isEqualTo(expectedType);
  }

  @ParameterizedTest
  @CsvSource({
    "V5, 5.5, INTEGER",
    "V6, 5.5, DOUBLE",
    "V6, -55e-1, DOUBLE",
    "V6, 5.0, INTEGER",
    "V6, 1e999, INTEGER",
    "V6, lamp, INTEGER"
  })
  void fractionInAStringKeepsAFieldFromTheTemplateForIntegers(
      FeatureVersion version, String text, FieldType expectedType) {
    Mapping mapping = parseTemplate("'match_mapping_type':'long','mapping':{'type':'integer'}");
    InferenceContext inference = new InferenceContext(100, version);

    inference.scanDocument(mapping, "{\"price\": \"%s\"}".formatted(text).getBytes(UTF_8));
    Mapping extended = inference.extendMapping(mapping, "{\"price\": 5}".getBytes(UTF_8));

    assertThat(extended.findField("price").type()).isEqualTo(expectedType);
  }

  private static Mapping parseTemplate(String members) {
    return MappingParser.parse(
        Json.MAPPER.readTree(
            "{'dynamic_templates':[{'t':{%s}}]}".formatted(members).replace('\'', '"')));
  }

  private static Mapping inferWidenedMapping() {
    return new InferenceContext(100)
        .extendMapping(inferMapping("{\"n\": 1}"), "{\"n\": 1.5}".getBytes(UTF_8));
  }

  private static Mapping inferMapping(String... documents) {
    InferenceContext inference = new InferenceContext(100);
    Mapping mapping = Mapping.EMPTY;
    for (String json : documents) {
      inference.scanDocument(mapping, json.getBytes(UTF_8));
    }
    for (String json : documents) {
      mapping = inference.extendMapping(mapping, json.getBytes(UTF_8));
    }
    return mapping;
  }
}
