package com.kavra.search.engine.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SourceDifferenceTest {
  private static final byte[] OLD_SOURCE =
      "{\"title\":\"lamp\", \"price\":10,\"size\":{\"width\":1}}".getBytes(UTF_8);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      {"title":"lamp", "price":10,"size":{"width":1}}       | {}
      {"title":"lamp", "price":10.0,"size":{"width":1}}     | {"price":10.0}
      {"title":"desk", "price":7,"size":{"width":1}}        | {"title":"desk","price":7}
      {"title":"lamp","price":7,"size":{"width":1}}         |
      {"title":"lamp", "price":7}                           |
      {"title":"lamp", "price":7,"size":{"width":1},"a":1}  |
      {"title":"lamp", "price":10,"size":{"width":2}}       |
      """)
  void findsAPatchOnlyIfTopLevelValuesAreAllThatDiffers(String newSource, String expectedPatch) {
    byte[] patch = SourceDifference.findValuePatch(OLD_SOURCE, newSource.getBytes(UTF_8));

    assertThat(patch == null ? null : new String(patch, UTF_8)).isEqualTo(expectedPatch);
  }
}
