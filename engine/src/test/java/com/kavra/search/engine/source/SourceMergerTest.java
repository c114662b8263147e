package com.kavra.search.engine.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SourceMergerTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {}                        | {"a":1,"b":2}         | {"a":1,"b":2}                 | true
          {"a":1}                   | { }                   | {"a":1}                       | false
          { "a" : 1.10 , "b":2 }    | {"b" : 3 }            | { "a" : 1.10 , "b":3 }        | true
          {"a":{"x":1},"b":2}       | {"c":3,"a":{"y":[]}}  | {"a":{"x":1,"y":[]},"b":2,"c":3} | true
          {"a":{ }}                 | {"a":{"x":null}}      | {"a":{ "x":null}}             | true
          {"a":{"x":1}}             | {"a":{}}              | {"a":{"x":1}}                 | false
          {"a":{"x":1}}             | {"a":5}               | {"a":5}                       | true
          {"a":[{"x":1}]}           | {"a":[{"y":2}]}       | {"a":[{"y":2}]}               | true
          {"a":[1,{"x":1,"y":2}]}   | {"a":[1,{"y":2,"x":1}]} | {"a":[1,{"y":2,"x":1}]}     | false
          {"a":"},\\\\","b":"\\"é"} | {"b":"]"}             | {"a":"},\\\\","b":"]"}        | true
          {"\\u0061":"\\u0062"}     | {"a":"b"}             | {"\\u0061":"b"}               | false
          {"a":1}                   | {"a":"1"}             | {"a":"1"}                     | true
          """)
  void mergesObjectsAndReplacesOtherValues(
      String source, String patch, String expected, boolean isChanged) {
    SourceMerger.Result result = SourceMerger.merge(source.getBytes(UTF_8), patch.getBytes(UTF_8));

    assertThat(new String(result.json(), UTF_8)).isEqualTo(expected);
    assertThat(result.isChanged()).isEqualTo(isChanged);
  }
}
