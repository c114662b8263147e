package com.kavra.search.model.script;

import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.time.Instant;
import java.time.ZonedDateTime;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The type of a variable, an expression or a value. Stored by ordinal. */
enum ScriptType {
  DEF("def"),
  BOOLEAN("boolean"),
  // The numeric types are in the order of widening.
  INT("int"),
  LONG("long"),
  FLOAT("float"),
  DOUBLE("double"),
  STRING("String"),
  LIST("List"),
  MAP("Map"),
  /** Only after {@code instanceof}. */
  NUMBER("Number"),
  NULL("null"),
  /** A value of a date field, which only a search script can read. */
  DATE("ZonedDateTime");

  static final ImmutableMap<String, ScriptType> DECLARABLE_TYPES =
      ImmutableMap.<String, ScriptType>builder()
          .putAll(Maps.uniqueIndex(EnumSet.range(DEF, MAP), ScriptType::toString))
          .put("ArrayList", LIST)
          .put("HashMap", MAP)
          .buildOrThrow();

  static final ImmutableMap<String, ScriptType> INSTANCE_OF_TYPES =
      ImmutableMap.<String, ScriptType>builder()
          .putAll(Maps.uniqueIndex(EnumSet.range(DEF, NUMBER), ScriptType::toString))
          .put("Boolean", BOOLEAN)
          .put("Integer", INT)
          .put("Long", LONG)
          .put("Float", FLOAT)
          .put("Double", DOUBLE)
          .put("Collection", LIST)
          .put("ArrayList", LIST)
          .put("HashMap", MAP)
          .buildOrThrow();

  private static final ScriptType[] VALUES = values();

  private final String typeName;

  ScriptType(String typeName) {
    this.typeName = typeName;
  }

  static ScriptType fromOrdinal(int ordinal) {
    return VALUES[ordinal];
  }

  static ScriptType fromValue(@Nullable Object value) {
    return switch (value) {
      case null -> NULL;
      case Integer _ -> INT;
      case Long _ -> LONG;
      case Double _ -> DOUBLE;
      case Float _ -> FLOAT;
      case CharSequence _ -> STRING;
      case Boolean _ -> BOOLEAN;
      case List<?> _ -> LIST;
      case Map<?, ?> _ -> MAP;
      case Instant _, ZonedDateTime _ -> DATE;
      default -> NUMBER;
    };
  }

  /** Returns the type in which Java computes with both, or {@link #DEF} if one is not numeric. */
  static ScriptType promoteTypes(ScriptType left, ScriptType right) {
    return left.isNumeric() && right.isNumeric() ? Comparators.max(left, right) : DEF;
  }

  boolean isNumeric() {
    return compareTo(INT) >= 0 && compareTo(DOUBLE) <= 0;
  }

  boolean isInstance(@Nullable Object value) {
    return this == NUMBER
        ? value instanceof Number || value instanceof NumberLiteral
        : this == fromValue(value);
  }

  boolean isConvertibleFrom(ScriptType other, boolean mayNarrow) {
    if (this == other || this == DEF || other == DEF) {
      return true;
    }
    return isNumeric()
        ? other.isNumeric() && (mayNarrow || compareTo(other) > 0)
        : other == NULL && this != BOOLEAN;
  }

  @Nullable Object convertValue(@Nullable Object value, boolean mayNarrow) {
    ScriptType type = fromValue(value);
    if (!isConvertibleFrom(type, mayNarrow)) {
      throw rejectValue(value);
    }
    if (this == type || this == DEF || !(value instanceof Number number)) {
      return value;
    }
    return switch (this) {
      case INT -> number.intValue();
      case LONG -> number.longValue();
      case FLOAT -> number.floatValue();
      default -> number.doubleValue();
    };
  }

  ScriptException rejectValue(@Nullable Object value) {
    return new ScriptException("expected [" + this + "], got [" + fromValue(value) + "]");
  }

  @Override
  public String toString() {
    return typeName;
  }
}
