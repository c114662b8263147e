package com.kavra.search.cluster.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.testing.SmallHeapProcess;
import java.util.List;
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
  void scriptWithALongStringIsRefusedBeforeItIsDecoded() throws Exception {
    SmallHeapProcess.runMain(LongScriptStrings.class, 256);
  }

  static final class LongScriptStrings {
    public static void main(String[] arguments) {
      for (String format : List.of("{\"source\":\"%s\"}", "{\"params\":{\"a\":\"%s\"}}")) {
        byte[] json = format.formatted("€" + "a".repeat(15_500_000)).getBytes(UTF_8);
        assertThatThrownBy(
                () ->
                    JsonCursor.parse(
                        json, cursor -> DecodedText.readScript(cursor, json, 0, json.length)))
            .hasMessageContaining("a third of the heap");
      }
    }
  }

  private static void checkStrings(String first, String second) {
    DecodedText.checkWideStrings(
        "{\"a\":\"%s\",\"b\":\"%s\"}".formatted(first, second).getBytes(UTF_8),
        /* maxBytes= */ 800);
  }
}
