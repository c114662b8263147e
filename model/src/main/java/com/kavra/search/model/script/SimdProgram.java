package com.kavra.search.model.script;

import java.util.List;
import java.util.Map;

/**
 * A search script as branch-free code over registers, which hold one long for each document of a
 * batch: a <em>lane</em>. A float or a double is stored as the bits of a double, and a boolean as a
 * <em>mask</em> of 0 or -1. Each register has one writer.
 *
 * @param constants by register, the value of all its lanes
 * @param resultRegister has NaN for the documents that need the interpreter
 */
record SimdProgram(
    Map<Integer, Long> constants,
    List<Instruction> instructions,
    int registerCount,
    int resultRegister) {
  /** One step of a program. */
  sealed interface Instruction {}

  record Compute(SimdKernel kernel, int left, int right, int output) implements Instruction {}

  record LoadScores(int output) implements Instruction {}

  /** Calls {@link ScriptField#gatherValues}. */
  record LoadField(int fieldIndex, int valueCounts, int firstValues) implements Instruction {}

  /**
   * Interprets an expression of one keyword field, and caches its result by term id.
   *
   * @param types receives the ordinal of the result's {@link ScriptType}; that of {@code def} if it
   *     fails
   */
  record LookUpTerms(ScriptNode expression, int termIds, int types, int values)
      implements Instruction {}
}
