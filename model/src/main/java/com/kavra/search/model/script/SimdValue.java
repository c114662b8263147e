package com.kavra.search.model.script;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What is known about the value of an expression while a {@link SimdProgram} is compiled. */
sealed interface SimdValue {
  /** The value of an expression that only the interpreter evaluates. */
  Lanes UNDEFINED = new Lanes(List.of());

  /** The same value for every document. */
  record Constant(@Nullable Object value) implements SimdValue {}

  /** The list of a numeric, date or boolean field's values. */
  record Column(ScriptType type, SimdProgram.LoadField registers) implements SimdValue {}

  /**
   * An expression of constants and the keyword field whose term ids are in register {@code
   * termIds}.
   */
  record TermFunction(ScriptNode expression, int nodeCount, int termIds) implements SimdValue {}

  /**
   * A primitive value whose type may differ between documents, as that of {@code empty ? 0 : value}
   * does. The masks are disjoint, and no two variants have the same type.
   */
  record Lanes(List<Variant> variants) implements SimdValue {
    Lanes(ScriptType type, int register) {
      this(List.of(new Variant(type, SimdAssembler.ALL_LANES, register)));
    }
  }

  /** The lanes of register {@code mask} have a value of {@code type} in {@code register}. */
  record Variant(ScriptType type, int mask, int register) {}
}
