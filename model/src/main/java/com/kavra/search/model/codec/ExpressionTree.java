package com.kavra.search.model.codec;

import com.google.re2j.PatternSyntaxException;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads the syntax tree of RE2/J 1.8, which offers no size of a program before it has built it. */
final class ExpressionTree {
  private ExpressionTree() {}

  /**
   * Returns the nodes and literal characters of {@code expression} with its repetitions expanded.
   *
   * @throws PatternSyntaxException if it is invalid
   */
  static double countExpandedNodes(String expression) {
    try {
      Method parser =
          Class.forName("com.google.re2j.Parser")
              .getDeclaredMethod("parse", String.class, int.class);
      parser.setAccessible(true);
      return countNodes(
          parser.invoke(
              null, expression, readField(Class.forName("com.google.re2j.RE2"), null, "PERL")));
    } catch (ReflectiveOperationException e) {
      if (e instanceof InvocationTargetException
          && e.getCause() instanceof PatternSyntaxException syntaxError) {
        throw syntaxError;
      }
      throw new LinkageError("cannot read the syntax tree of RE2/J", e);
    }
  }

  private static double countNodes(Object node) throws ReflectiveOperationException {
    Class<?> type = node.getClass();
    double operandCount = 0;
    if (readField(type, node, "subs") instanceof Object[] operands) {
      for (Object operand : operands) {
        operandCount += countNodes(operand);
      }
    }
    return switch (String.valueOf(readField(type, node, "op"))) {
      case "LITERAL" -> ((int[]) Objects.requireNonNull(readField(type, node, "runes"))).length;
      case "REPEAT" -> {
        int min = (int) Objects.requireNonNull(readField(type, node, "min"));
        int max = (int) Objects.requireNonNull(readField(type, node, "max"));
        yield max == 0 ? 1 : 1 + operandCount * Math.max(1, Math.max(min, max));
      }
      default -> 1 + operandCount;
    };
  }

  private static @Nullable Object readField(Class<?> type, @Nullable Object instance, String name)
      throws ReflectiveOperationException {
    Field field = type.getDeclaredField(name);
    field.setAccessible(true);
    return field.get(instance);
  }
}
