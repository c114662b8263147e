package com.kavra.search.model.query;

import com.google.common.base.Enums;
import com.google.common.base.Splitter;
import com.kavra.search.model.codec.JsonCursor;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** The operators of a {@code simple_query_string} query, as its {@code flags} name them. */
public enum QueryOperator {
  AND,
  OR,
  NOT,
  PREFIX,
  PHRASE,
  PRECEDENCE,
  ESCAPE,
  WHITESPACE,
  FUZZY,
  NEAR;

  /** Reads names separated by {@code |}. */
  static Set<QueryOperator> readFlags(JsonCursor cursor) {
    Set<QueryOperator> operators = EnumSet.noneOf(QueryOperator.class);
    for (String name :
        Splitter.on('|').trimResults().split(cursor.readString().toUpperCase(Locale.ROOT))) {
      switch (name) {
        case "ALL", "-1" -> operators.addAll(List.of(values()));
        case "NONE" -> {}
        case "SLOP" -> operators.add(NEAR);
        default ->
            operators.add(
                Enums.getIfPresent(QueryOperator.class, name)
                    .toJavaUtil()
                    .orElseThrow(
                        () -> cursor.rejectValue("ALL, NONE or some of " + List.of(values()))));
      }
    }
    return operators;
  }
}
