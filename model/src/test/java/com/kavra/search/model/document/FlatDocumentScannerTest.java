package com.kavra.search.model.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.mapping.MappingParser;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Whatever the scanner accepts has the outcome that the JSON parser gives it. */
final class FlatDocumentScannerTest {
  private static final Mapping MAPPING =
      MappingParser.parse(
          Json.MAPPER.readTree(
              """
      {"properties": {"a": {"type": "text", "fields": {"raw": {"type": "keyword", "ignore_above": 20}}},
        "b": {"type": "double"}, "c": {"type": "integer", "coerce": false},
        "d": {"type": "keyword", "copy_to": "a"}, "e": {"type": "long", "null_value": 3},
        "de": {"type": "long"}, "d0": {"properties": {"e": {"type": "long"}}}, "d0e": {"type": "long"},
        "c0": {"type": "boolean"}, "v": {"type": "knn_vector", "dimension": 3}, "b0": {"type": "geo_point"}, "a0": {"type": "object", "enabled": false},
        "e0": {"type": "nested", "include_in_parent": true, "properties": {"a": {"type": "keyword"},
          "b": {"type": "nested", "properties": {"c": {"type": "byte"}}}}}}}"""));
  private static final byte[] DOCUMENT =
      """
      {"a":"red lamp of 20 chars", "b": -10.25,"c":0,"e":"7","d0e":1,"d0":{"e":[1, 2]},"c0":true,\
      "v":[-0,1.50e-1, -0.010],\
      "e0":[{"a":"x","b":{"c":1}},{"b":[{"c":12},{"c":3}]}]}"""
          .getBytes(UTF_8);
  private static final byte[] REPLACEMENTS = "abcde01.-+E\"\\,:{}[] \t\n\0\177é".getBytes(UTF_8);

  @Test
  void mutatedDocumentsHaveTheOutcomeOfTheParser() {
    SplittableRandom random = new SplittableRandom(1);
    int acceptedCount = 0;
    for (int round = 0; round < 30_000; round++) {
      byte[] json = mutateDocument(random);
      String scanned =
          describeOutcome(() -> FlatDocumentScanner.tryParse(MAPPING, json, FeatureVersion.LATEST));
      if (scanned != null) {
        acceptedCount++;
        assertThat(scanned)
            .as(new String(json, UTF_8))
            .isEqualTo(describeOutcome(() -> DocumentParser.parse(MAPPING, json, null)));
      }
    }
    assertThat(acceptedCount).isBetween(1_000, 20_000);
  }

  /** Includes decimals next to the midpoint of two floats, where a double would round wrongly. */
  @Test
  void vectorsHaveTheFloatsOfTheParser() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 20_000; round++) {
      float value = (float) (random.nextGaussian() * Math.pow(10, random.nextInt(-30, 10)));
      BigDecimal midpoint =
          new BigDecimal((double) value + Math.ulp(value) / 2.0)
              .round(new MathContext(random.nextInt(1, 25)));
      byte[] json = "{\"v\":[%s,%s,%s]}".formatted(value, (double) value, midpoint).getBytes(UTF_8);

      assertThat(
              FlatDocumentScanner.tryParse(MAPPING, json, FeatureVersion.LATEST)
                  .values()
                  .getFirst()
                  .vector())
          .containsExactly(DocumentParser.parse(MAPPING, json, null).values().getFirst().vector());
    }
  }

  private static byte[] mutateDocument(SplittableRandom random) {
    ByteArrayOutputStream json = new ByteArrayOutputStream();
    for (byte original : DOCUMENT) {
      int choice = random.nextInt(2 * DOCUMENT.length);
      if (choice < 3) {
        json.write(REPLACEMENTS[random.nextInt(REPLACEMENTS.length)]);
      }
      if (choice == 0 || choice > 3) {
        json.write(original);
      }
    }
    return json.toByteArray();
  }

  private static String describeOutcome(Supplier<ParsedDocument> parser) {
    try {
      ParsedDocument document = parser.get();
      return document == null
          ? null
          : "%s %s %s"
              .formatted(
                  Lists.transform(
                      document.values(),
                      value ->
                          value
                              .toString()
                              .replaceAll("\\[F@\\w+", Arrays.toString(value.vector()))),
                  document.hasOnlyMappedScalars(),
                  document.dynamicUpdate());
    } catch (KavraException e) {
      return e.getMessage();
    }
  }
}
