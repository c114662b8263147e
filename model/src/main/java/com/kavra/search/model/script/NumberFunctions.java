package com.kavra.search.model.script;

import static com.google.common.base.Preconditions.checkArgument;
import static com.kavra.search.model.script.ScriptType.DOUBLE;
import static com.kavra.search.model.script.ScriptType.FLOAT;
import static com.kavra.search.model.script.ScriptType.INT;
import static com.kavra.search.model.script.ScriptType.LONG;

import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableMap;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * {@code Math} and the conversions of numbers. As in Painless, {@code Math} takes only doubles.
 * {@link StrictMath} makes its results equal on every processor.
 */
final class NumberFunctions {
  private static final ImmutableMap<String, DoubleUnaryOperator> UNARY_FUNCTIONS =
      ImmutableMap.of(
          "abs", StrictMath::abs,
          "ceil", StrictMath::ceil,
          "floor", StrictMath::floor,
          "rint", StrictMath::rint,
          "signum", StrictMath::signum,
          "sqrt", StrictMath::sqrt,
          "exp", StrictMath::exp,
          "log", StrictMath::log,
          "log10", StrictMath::log10,
          "log1p", StrictMath::log1p);

  private static final ImmutableMap<String, DoubleBinaryOperator> BINARY_FUNCTIONS =
      ImmutableMap.of("min", StrictMath::min, "max", StrictMath::max, "pow", StrictMath::pow);

  private NumberFunctions() {}

  static void addFunctions(Builtins builtins) {
    UNARY_FUNCTIONS.forEach(
        (name, function) ->
            builtins.addFunction(
                "Math." + name + "/1",
                DOUBLE,
                call -> function.applyAsDouble(call.getNumber(0).doubleValue())));
    BINARY_FUNCTIONS.forEach(
        (name, function) ->
            builtins.addFunction(
                "Math." + name + "/2",
                DOUBLE,
                call ->
                    function.applyAsDouble(
                        call.getNumber(0).doubleValue(), call.getNumber(1).doubleValue())));
    builtins.addFunction("Math.round/1", LONG, call -> Math.round(call.getNumber(0).doubleValue()));
    builtins.addFunction(
        "saturation/2",
        DOUBLE,
        call ->
            computeSaturation(call.getNumber(0).doubleValue(), call.getNumber(1).doubleValue()));
    builtins.addFunction(
        "sigmoid/3",
        DOUBLE,
        call -> {
          double exponent = call.getNumber(2).doubleValue();
          return computeSaturation(
              StrictMath.pow(call.getNumber(0).doubleValue(), exponent),
              StrictMath.pow(call.getNumber(1).doubleValue(), exponent));
        });
    builtins.addFunction("intValue/0", INT, call -> call.getNumber(0).intValue());
    builtins.addFunction("longValue/0", LONG, call -> call.getNumber(0).longValue());
    builtins.addFunction("floatValue/0", FLOAT, call -> call.getNumber(0).floatValue());
    builtins.addFunction("doubleValue/0", DOUBLE, call -> call.getNumber(0).doubleValue());
    addParser(builtins, "Integer.parseInt/1", INT, Integer::valueOf);
    addParser(builtins, "Long.parseLong/1", LONG, Long::valueOf);
    addParser(builtins, "Double.parseDouble/1", DOUBLE, Double::valueOf);
  }

  /** Returns a function of {@code Math} on doubles. One of one argument ignores the second. */
  static @Nullable DoubleBinaryOperator findMathFunction(String signature) {
    if (!signature.startsWith("Math.")) {
      return null;
    }
    String name = signature.substring("Math.".length(), signature.indexOf('/'));
    DoubleUnaryOperator unary = UNARY_FUNCTIONS.get(name);
    return unary == null ? BINARY_FUNCTIONS.get(name) : (value, _) -> unary.applyAsDouble(value);
  }

  private static void addParser(
      Builtins builtins, String signature, ScriptType type, Function<String, Number> parser) {
    builtins.addFunction(
        signature,
        type,
        call -> {
          String text = call.getString(0);
          try {
            // Which other characters are digits depends on the JDK's Unicode version.
            checkArgument(CharMatcher.ascii().matchesAllOf(text));
            return parser.apply(text);
          } catch (IllegalArgumentException _) {
            throw new ScriptException("the string is not a valid [" + type + "]");
          }
        });
  }

  private static double computeSaturation(double value, double pivot) {
    return value / (pivot + value);
  }
}
