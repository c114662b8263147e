package com.kavra.search.model.script;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Java's {@code equals} and {@code toString} for a script's values, in bounded work and depth. */
final class ScriptValues {
  private ScriptValues() {}

  static boolean asBoolean(@Nullable Object value) {
    return (Boolean) checkType(value, ScriptType.BOOLEAN);
  }

  static int asInt(@Nullable Object value) {
    return (Integer) checkType(value, ScriptType.INT);
  }

  static Number asNumber(@Nullable Object value) {
    if (value instanceof NumberLiteral) {
      throw NumberLiteral.createRangeError();
    }
    return (Number) checkType(value, ScriptType.NUMBER);
  }

  static String asString(@Nullable Object value) {
    return asText(value).toString();
  }

  static CharSequence asText(@Nullable Object value) {
    return (CharSequence) checkType(value, ScriptType.STRING);
  }

  @SuppressWarnings("unchecked") // Every list of a script has this type.
  static List<@Nullable Object> asList(@Nullable Object value) {
    return (List<@Nullable Object>) checkType(value, ScriptType.LIST);
  }

  @SuppressWarnings("unchecked") // Every map of a script has this type.
  static Map<String, @Nullable Object> asMap(@Nullable Object value) {
    return (Map<String, @Nullable Object>) checkType(value, ScriptType.MAP);
  }

  /** Returns {@code index} if it is at least 0 and less than {@code limit}. */
  static int checkIndex(int index, int limit) {
    if (index < 0 || index >= limit) {
      throw new ScriptException(
          "index must be at least 0 and less than " + limit + ", got " + index);
    }
    return index;
  }

  /** Returns a key for a map, whose hashing and comparison it charges. */
  static String toKey(@Nullable Object value, WorkMeter meter) {
    CharSequence key = asText(value);
    meter.chargeUnits(key.length());
    return key.toString();
  }

  static boolean areEqual(@Nullable Object left, @Nullable Object right, WorkMeter meter) {
    return areEqual(left, right, meter, 0);
  }

  private static boolean areEqual(
      @Nullable Object left, @Nullable Object right, WorkMeter meter, int depth) {
    meter.chargeVisit(depth);
    if (left instanceof List<?> list) {
      if (!(right instanceof List<?> other) || list.size() != other.size()) {
        return false;
      }
      for (int i = 0; i < list.size(); i++) {
        if (!areEqual(list.get(i), other.get(i), meter, depth + 1)) {
          return false;
        }
      }
      return true;
    }
    if (left instanceof Map<?, ?> map) {
      if (!(right instanceof Map<?, ?> other) || map.size() != other.size()) {
        return false;
      }
      for (Map.Entry<?, ?> entry : map.entrySet()) {
        String key = toKey(entry.getKey(), meter);
        if (!other.containsKey(key)
            || !areEqual(entry.getValue(), other.get(key), meter, depth + 1)) {
          return false;
        }
      }
      return true;
    }
    if (left instanceof CharSequence text && right instanceof CharSequence other) {
      if (text.length() != other.length()) {
        return false;
      }
      meter.chargeUnits(text.length());
      return CharSequence.compare(text, other) == 0;
    }
    return Objects.equals(unwrapElement(left, meter), unwrapElement(right, meter));
  }

  static String formatValue(@Nullable Object value, WorkMeter meter) {
    return formatOperand(value, meter).toString();
  }

  /** Like {@link #formatValue}, but leaves a {@link LongConcatenation} as it is. */
  static CharSequence formatOperand(@Nullable Object value, WorkMeter meter) {
    return formatValue(value, meter, 0);
  }

  private static CharSequence formatValue(@Nullable Object value, WorkMeter meter, int depth) {
    meter.chargeVisit(depth);
    StringJoiner joiner;
    if (value instanceof List<?> list) {
      joiner = new StringJoiner(", ", "[", "]");
      list.forEach(element -> joiner.add(formatValue(element, meter, depth + 1)));
    } else if (value instanceof Map<?, ?> map) {
      joiner = new StringJoiner(", ", "{", "}");
      map.forEach(
          (key, element) ->
              joiner.add(toKey(key, meter) + "=" + formatValue(element, meter, depth + 1)));
    } else {
      CharSequence text =
          value instanceof CharSequence sequence
              ? sequence
              : String.valueOf(unwrapElement(value, meter));
      meter.chargeUnits(text.length());
      return text;
    }
    meter.chargeUnits(joiner.length());
    return joiner.toString();
  }

  private static Object checkType(@Nullable Object value, ScriptType type) {
    if (value == null || !type.isInstance(value)) {
      throw type.rejectValue(value);
    }
    return value;
  }

  private static @Nullable Object unwrapElement(@Nullable Object element, WorkMeter meter) {
    if (element instanceof NumberLiteral(String text)) {
      meter.chargeUnits(text.length());
    }
    return NumberLiteral.unwrapValue(element, meter);
  }
}
