package com.kavra.search.server.rest.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class NameExpressionTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "daily-*,-daily-keep* | daily-1",
        "*,-daily-keep | daily-1 weekly",
        "*,-daily-*,daily-1 | daily-1 weekly",
        "-daily-* | ''"
      })
  void exclusionRemovesEarlierMatches(String expression, String expectedNames) {
    assertThat(
            Stream.of("daily-1", "daily-keep", "weekly")
                .filter(NameExpression.parse(expression)::matches)
                .collect(Collectors.joining(" ")))
        .isEqualTo(expectedNames);
  }

  @Test
  void excludedNameMustExist() {
    assertThat(NameExpression.parse("*,-daily-keep,-weekly*").getExactNames())
        .containsExactly("daily-keep");
  }
}
