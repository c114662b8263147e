package com.kavra.search.cluster.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.model.codec.Json;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.mapping.MappingParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class DecodedTextTest {
  @ParameterizedTest
  @ValueSource(strings = {"中", "\\u4e2d"})
  void onlyOneLongStringThatIsNotAsciiIsRefused(String character) {
    checkStrings("x".repeat(1_000), character.repeat(100));
    checkStrings(character.repeat(100), character + "x".repeat(99));

    assertThatThrownBy(() -> checkStrings("", "x\\\"".repeat(50) + character))
        .hasMessageContaining("over 100 characters");
  }

  @Test
  void replicatedValueIsLimitedOnlyInAMappedField() {
    Mapping mapping =
        MappingParser.parse(Json.MAPPER.readTree("{\"properties\":{\"a.b\":{\"type\":\"text\"}}}"));
    DecodedText.checkReplicatedValues(mapping, createIndexAction("b", 100), /* maxBytes= */ 800);
    DecodedText.checkReplicatedValues(mapping, createIndexAction("c", 101), /* maxBytes= */ 800);

    assertThatThrownBy(
            () ->
                DecodedText.checkReplicatedValues(
                    mapping, createIndexAction("b", 101), /* maxBytes= */ 800))
        .hasMessageContaining("over 100 bytes in field [a.b]");
  }

  private static WriteAction createIndexAction(String name, int length) {
    return new WriteAction.Index(
        "{\"a\":[{\"%s\":\"%s\"}]}".formatted(name, "x".repeat(length)).getBytes(UTF_8));
  }

  private static void checkStrings(String first, String second) {
    DecodedText.checkWideStrings(
        "{\"a\":\"%s\",\"b\":\"%s\"}".formatted(first, second).getBytes(UTF_8),
        /* maxBytes= */ 800);
  }
}
