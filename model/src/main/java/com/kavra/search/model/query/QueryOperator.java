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
  AND(1),
  OR(4),
  NOT(2),
  PREFIX(8),
  PHRASE(16),
  PRECEDENCE(32),
  ESCAPE(64),
  WHITESPACE(128),
  FUZZY(256),
  NEAR(512);

  /** The operator's bit in numeric {@code flags}. */
  private final int mask;

  QueryOperator(int mask) {
    this.mask = mask;
  }

  /** Reads names separated by {@code |}, or a bit mask. */
  static Set<QueryOperator> readFlags(JsonCursor cursor) {
    Set<QueryOperator> operators = EnumSet.noneOf(QueryOperator.class);
    if (cursor.getToken().isNumeric() && !cursor.readString().equals("-1")) {
      int flags = cursor.readInt(-1, Integer.MAX_VALUE);
      operators.addAll(List.of(values()));
      operators.removeIf(operator -> (flags & operator.mask) == 0);
      return operators;
    }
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
