package com.kavra.search.cluster.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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

  private static void checkStrings(String first, String second) {
    DecodedText.checkWideStrings(
        "{\"a\":\"%s\",\"b\":\"%s\"}".formatted(first, second).getBytes(UTF_8),
        /* maxBytes= */ 800);
  }
}
