package com.kavra.search.model.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.model.codec.Json;
import com.kavra.search.model.document.DocumentParser;
import com.kavra.search.model.document.FieldValue;
import com.kavra.search.model.document.ParsedDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

final class MappingTest {
  private static final String LISTING_MAPPING =
      """
      {"dynamic": "strict", "properties": {
        "title": {"type": "text", "fields": {"raw": {"type": "keyword", "ignore_above": 64}}},
        "seller": {"dynamic": "false", "properties": {"rating": {"type": "float"}}}}}\
      """;

  @Test
  void survivesRenderingAndEncoding() {
    Mapping mapping = parseMapping(LISTING_MAPPING);
    assertThat(MappingRenderer.render(mapping)).isEqualTo(Json.MAPPER.readTree(LISTING_MAPPING));

    var schema = new IndexSchema(4, mapping, AnalysisSettings.EMPTY);
    assertThat(IndexSchema.CODEC.decode(IndexSchema.CODEC.encode(schema))).isEqualTo(schema);
  }

  @Test
  void mergeAppendsFieldsAndKeepsOrdinals() {
    Mapping mapping = parseMapping(LISTING_MAPPING);
    Mapping update = parseMapping("{\"properties\": {\"a.b\": {\"type\": \"long\"}}}");
    Mapping merged = mapping.merge(update, 1000);

    assertThat(merged.getFields()).startsWith(mapping.getFields().toArray(FieldMapping[]::new));
    assertThat(merged.findField("a.b").ordinal()).isEqualTo(3);
    assertThatThrownBy(() -> mapping.merge(update, 5)).hasMessageContaining("total fields [5]");
  }

  @Test
  void onlyAnExplicitChangeOfTypeIsAConflict() {
    Mapping mapping = parseMapping(LISTING_MAPPING);
    Mapping update = parseMapping("{\"properties\": {\"title\": {\"type\": \"long\"}}}");
    assertThatThrownBy(() -> mapping.merge(update, 1000)).hasMessageContaining("[title]");
    assertThat(mapping.mergeDynamic(update, 1000)).isEqualTo(mapping);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"type": "geo_shape"}                      | geo_shape
          {"type": "text", "index_options": "docs"}  | index_options
          {"type": "long", "null_value": "none"}     | null_value
          {"type": "scaled_float"}                   | scaling_factor
          {"type": "date", "format": "bbb"}          | format
          "text"                                     | must be an object
          """)
  void namesWhatItCannotParse(String definition, String expectedText) {
    assertThatThrownBy(() -> parseMapping("{\"properties\": {\"field\": " + definition + "}}"))
        .hasMessageContaining(expectedText);
  }

  @Test
  void settingsMayBeFlatOrNestedWithOrWithoutPrefix() {
    IndexSettings nested = parseSettings("{\"index\": {\"partition_max_bytes\": \"2kb\"}}");
    assertThat(nested).isEqualTo(parseSettings("{\"partition_max_bytes\": \"2kb\"}"));
    assertThat(nested.getValue(IndexSetting.PARTITION_MAX_BYTES)).isEqualTo(2048);
    assertThatThrownBy(() -> nested.merge(parseSettings("{\"partitions_per_generation\": 8}")))
        .hasMessageContaining("only when the index is created");
    assertThatThrownBy(() -> parseSettings("{\"shard_count\": 8}"))
        .hasMessageContaining("index.shard_count");
  }

  @ParameterizedTest
  @CsvSource({"match, [a-z&&[^b]]+", "path_unmatch, [a[bc]]"})
  void classOperatorInATemplateIsRefusedOnlyInARequest(String key, String pattern) {
    String json =
        """
        {"dynamic_templates": [{"codes": {"match_pattern": "regex", "%s": "%s", "mapping": {}}}]}"""
            .formatted(key, pattern);
    assertThatThrownBy(() -> parseMapping(json)).hasMessageContaining("character class");
    assertThat(parseMapping(json.replace("regex", "simple")).toString()).contains(pattern);
    assertThat(Json.MAPPER.readValue(json, MappingOptions.class).toJson().toString())
        .contains(pattern);
  }

  @Test
  void longThatVersion1InferredRefusesAFractionOnceCoerceIsFalse() {
    Mapping mapping =
        createVersion1Mapping()
            .merge(
                parseMapping(
                    "{\"properties\": {\"price\": {\"type\": \"long\", \"coerce\": false}}}"),
                10);
    byte[] source = "{\"price\": 5.99}".getBytes(UTF_8);

    assertThatThrownBy(() -> DocumentParser.parse(mapping, source))
        .hasMessageContaining("expected an integer");
    // A move must index what the field accepted earlier.
    assertThat(DocumentParser.parseStored(mapping, source).values())
        .map(value -> value.number())
        .containsExactly(5L);
  }

  @Test
  @ExpectedToFail(
      value = "release 0.1.0 stored an inferred and an explicit long alike",
      withExceptions = AssertionError.class)
  void longThatVersion1InferredDoesNotTruncateAFraction() {
    ParsedDocument parsed =
        DocumentParser.parse(createVersion1Mapping(), "{\"price\": 5.99}".getBytes(UTF_8));

    assertThat(parsed.values()).noneMatch(FieldValue::isTruncated);
  }

  private static Mapping createVersion1Mapping() {
    FieldOptions options =
        Json.MAPPER.readValue(
            """
            {"analyzer": null, "searchAnalyzer": null, "ignoreAbove": null, "scalingFactor": null,
             "format": null, "index": null, "docValues": null}""",
            FieldOptions.class);
    MappingBuilder stored = new MappingBuilder(Mapping.EMPTY);
    stored.addField(new FieldMapping(0, "price", FieldType.LONG, options, null));
    return stored.build();
  }

  private static Mapping parseMapping(String json) {
    return MappingParser.parse(Json.MAPPER.readTree(json));
  }

  private static IndexSettings parseSettings(String json) {
    return IndexSettings.parse(Json.MAPPER.readTree(json));
  }
}
