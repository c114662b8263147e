package com.kavra.search.model.script;

import com.kavra.search.model.KavraException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Runs the {@link SimdProgram} of a script, with no allocation for a document. Not thread-safe. */
public final class SimdEvaluator {
  /** The registers of a typical script then fit in the processor's first-level cache. */
  private static final int LANE_COUNT = 256;

  private static final int TERM_CACHE_SIZE = 2048;

  /** A term id, a type and a value. */
  private static final int TERM_CACHE_ENTRY_LENGTH = 3;

  private final SearchScript script;
  private final SimdProgram program;
  private final Runnable preemptionPoll;
  private final long[][] registers;
  private final int[] laneDocuments = new int[LANE_COUNT];

  /** By output register, a direct-mapped cache for the leaf of {@link #currentFields}. */
  private final Map<Integer, long[]> termCaches = new HashMap<>();

  private List<ScriptField> currentFields = List.of();

  public SimdEvaluator(SearchScript script, Runnable preemptionPoll) {
    this.script = script;
    this.preemptionPoll = preemptionPoll;
    program = script.getVectorProgram();
    registers = new long[program.registerCount()][LANE_COUNT];
    program.constants().forEach((register, bits) -> Arrays.fill(registers[register], bits));
  }

  /** Returns the memory that an evaluator of {@code script} allocates. */
  public static long estimateMemoryBytes(SearchScript script) {
    SimdProgram program = script.getVectorProgram();
    long cacheCount =
        program.instructions().stream().filter(SimdProgram.LookUpTerms.class::isInstance).count();
    return Long.BYTES
        * ((long) program.registerCount() * LANE_COUNT
            + cacheCount * TERM_CACHE_SIZE * TERM_CACHE_ENTRY_LENGTH);
  }

  /**
   * Sets {@code results[i]} to the script's result for {@code documents[i]} and {@code scores[i]},
   * or to NaN if only {@link SearchScript#interpretNumber} can compute it or its error.
   */
  public void evaluateBatch(
      List<ScriptField> fields, int[] documents, int count, float[] scores, double[] results) {
    if (!fields.equals(currentFields)) {
      currentFields = fields;
      termCaches.values().forEach(cache -> Arrays.fill(cache, ScriptField.SEVERAL_TERMS));
    }
    long[] output = registers[program.resultRegister()];
    for (int start = 0; start < count; start += LANE_COUNT) {
      int laneCount = Math.min(LANE_COUNT, count - start);
      System.arraycopy(documents, start, laneDocuments, 0, laneCount);
      for (SimdProgram.Instruction instruction : program.instructions()) {
        preemptionPoll.run();
        executeInstruction(instruction, scores, start, laneCount);
      }
      for (int i = 0; i < laneCount; i++) {
        results[start + i] = Double.longBitsToDouble(output[i]);
      }
    }
  }

  private void executeInstruction(
      SimdProgram.Instruction instruction, float[] scores, int start, int laneCount) {
    switch (instruction) {
      case SimdProgram.Compute(SimdKernel kernel, int left, int right, int output) ->
          kernel.computeLanes(registers[left], registers[right], registers[output], laneCount);
      case SimdProgram.LoadField(int fieldIndex, int valueCounts, int firstValues) ->
          currentFields
              .get(fieldIndex)
              .gatherValues(
                  laneDocuments, laneCount, registers[valueCounts], registers[firstValues]);
      case SimdProgram.LoadScores(int output) -> {
        long[] lanes = registers[output];
        for (int i = 0; i < laneCount; i++) {
          lanes[i] = Double.doubleToRawLongBits(scores[start + i]);
        }
      }
      case SimdProgram.LookUpTerms lookup -> lookUpTerms(lookup, laneCount);
    }
  }

  private void lookUpTerms(SimdProgram.LookUpTerms lookup, int laneCount) {
    long[] cache = termCaches.computeIfAbsent(lookup.values(), _ -> createTermCache());
    long[] termIds = registers[lookup.termIds()];
    long[] types = registers[lookup.types()];
    long[] values = registers[lookup.values()];
    for (int i = 0; i < laneCount; i++) {
      int offset = ((int) termIds[i] & (TERM_CACHE_SIZE - 1)) * TERM_CACHE_ENTRY_LENGTH;
      if (cache[offset] != termIds[i] || termIds[i] == ScriptField.SEVERAL_TERMS) {

        cache[offset] = termIds[i];
        storeResult(lookup.expression(), laneDocuments[i], cache, offset);
      }
      types[i] = cache[offset + 1];
      values[i] = cache[offset + 2];
    }
  }

  /** An error is stored too, since the document may not reach {@code expression}. */
  @SuppressWarnings("EnumOrdinal") // A register holds types by ordinal.
  private void storeResult(ScriptNode expression, int document, long[] cache, int offset) {
    preemptionPoll.run();
    try {
      Object value = script.interpretTree(expression, currentFields, document, 0);
      cache[offset + 1] = ScriptType.fromValue(value).ordinal();
      cache[offset + 2] = SimdArithmetic.encodeValue(value);
    } catch (KavraException _) {
      cache[offset + 1] = ScriptType.DEF.ordinal();
    }
  }

  private static long[] createTermCache() {
    long[] cache = new long[TERM_CACHE_SIZE * TERM_CACHE_ENTRY_LENGTH];
    Arrays.fill(cache, ScriptField.SEVERAL_TERMS);
    return cache;
  }
}
