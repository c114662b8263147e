package com.kavra.search.model.script;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Every method, static function and constructor that a script can call, by its signature: the name,
 * a slash and the number of arguments. A new one needs a new {@link ScriptProgram} version.
 */
final class Builtins {
  /** A function, and the static type of its result if that of its receiver is known. */
  record Builtin(ScriptType resultType, Implementation implementation) {}

  interface Implementation {
    @Nullable Object invoke(Invocation call);
  }

  static final ImmutableMap<String, Object> CONSTANTS =
      ImmutableMap.of(
          "Math.PI", Math.PI,
          "Math.E", Math.E,
          "Integer.MAX_VALUE", Integer.MAX_VALUE,
          "Integer.MIN_VALUE", Integer.MIN_VALUE,
          "Long.MAX_VALUE", Long.MAX_VALUE,
          "Long.MIN_VALUE", Long.MIN_VALUE,
          "Double.MAX_VALUE", Double.MAX_VALUE);

  /** The functions that are called without a class or a receiver. */
  static final ImmutableSet<String> GLOBAL_FUNCTION_NAMES =
      ImmutableSet.of("saturation", "sigmoid");

  private static final Builtins INSTANCE = new Builtins();

  private final Map<String, Builtin> builtinsBySignature = new HashMap<>();

  private Builtins() {
    addFunction(
        "equals/1",
        ScriptType.BOOLEAN,
        call -> ScriptValues.areEqual(call.getReceiver(), call.getValue(1), call.meter()));
    addFunction(
        "toString/0",
        ScriptType.STRING,
        call -> ScriptValues.formatValue(call.getReceiver(), call.meter()));
    NumberFunctions.addFunctions(this);
    CollectionFunctions.addFunctions(this);
    StringFunctions.addFunctions(this);
    DocumentValues.addFunctions(this);
  }

  static @Nullable Builtin findFunction(String signature) {
    return INSTANCE.builtinsBySignature.get(signature);
  }

  void addFunction(String signature, ScriptType resultType, Implementation implementation) {
    builtinsBySignature.put(signature, new Builtin(resultType, implementation));
  }

  /** Adds a method of {@code receiverType} whose signature another type already has. */
  void addOverload(String signature, ScriptType receiverType, Implementation implementation) {
    Builtin other = requireNonNull(builtinsBySignature.get(signature));
    addFunction(
        signature,
        other.resultType,
        call ->
            (receiverType.isInstance(call.getReceiver()) ? implementation : other.implementation)
                .invoke(call));
  }
}
