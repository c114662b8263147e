package com.kavra.search.model.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.model.KavraException;
import com.kavra.search.model.codec.JsonCursor;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The packed lists equal those with one object for each value. */
final class PackedScalarsTest {
  private static final List<String> JSON_VALUES =
      List.of(
          "\"\"",
          "\"i7\"",
          "\"größe\"",
          "\"日本\\n\\\"\"",
          "\"\\ud83d\\ude00\"",
          "\"" + "x".repeat(9000) + "\"",
          "-0",
          "-0.0",
          "1.10",
          "1E3",
          "-9223372036854775808",
          "9223372036854775808",
          "true",
          "false");

  @ParameterizedTest(name = "{0} values")
  @ValueSource(ints = {0, 1, 255, 256, 257, 512, 1000})
  void packedListEqualsThePlainOne(int valueCount) {
    String json =
        new SplittableRandom(valueCount)
            .ints(valueCount, 0, JSON_VALUES.size())
            .mapToObj(JSON_VALUES::get)
            .collect(Collectors.joining(",", "[", "]"));

    assertThat(parseList(json, PackedScalars::readScalars))
        .hasSize(valueCount)
        .isEqualTo(parseList(json, cursor -> cursor.readArray(() -> Scalar.read(cursor))));
    assertThat(parseList(json, cursor -> PackedStrings.readStrings(cursor, cursor::appendString)))
        .isEqualTo(parseList(json, cursor -> cursor.readList(cursor::readString)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"[null]", "[[]]", "[{}]", "[1e999]", "[\"\\ud83d\", \"\\ude00\"]"})
  void invalidValueIsRefused(String json) {
    assertThatThrownBy(() -> parseList(json, PackedScalars::readScalars))
        .isInstanceOf(KavraException.class);
  }

  private static <T> List<T> parseList(String json, Function<JsonCursor, List<T>> reader) {
    return JsonCursor.parse(json.getBytes(UTF_8), reader);
  }
}
