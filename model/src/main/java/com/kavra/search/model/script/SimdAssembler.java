package com.kavra.search.model.script;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/** Allocates the registers of a {@link SimdProgram}, and tracks which lanes its code applies to. */
final class SimdAssembler {
  /** The register of the constant 0. */
  static final int NO_LANES = 0;

  /** The register of the constant -1. */
  static final int ALL_LANES = 1;

  /** Bounds the memory of an evaluation. A script that needs more is interpreted. */
  private static final int MAX_REGISTER_COUNT = 1024;

  private record Operation(SimdKernel kernel, int left, int right) {}

  private final BiMap<Long, Integer> registersByConstant =
      HashBiMap.create(Map.of(0L, NO_LANES, -1L, ALL_LANES));
  private final Map<Operation, Integer> registersByOperation = new HashMap<>();
  private final List<SimdProgram.Instruction> instructions = new ArrayList<>();
  private final IdentityHashMap<SimdValue.TermFunction, SimdProgram.LookUpTerms> lookups =
      new IdentityHashMap<>();
  private int registerCount = 2;

  /** The lanes that reach the code that is being compiled. */
  private int activeMask = ALL_LANES;

  private int interpretedMask = NO_LANES;

  int getActiveMask() {
    return activeMask;
  }

  void setActiveMask(int mask) {
    activeMask = mask;
  }

  boolean isFull() {
    return registerCount > MAX_REGISTER_COUNT;
  }

  int allocateRegister() {
    return registerCount++;
  }

  void addInstruction(SimdProgram.Instruction instruction) {
    instructions.add(instruction);
  }

  int emitConstant(long bits) {
    return registersByConstant.computeIfAbsent(bits, _ -> allocateRegister());
  }

  int emitKernel(SimdKernel kernel, int left, int right) {
    return registersByOperation.computeIfAbsent(
        new Operation(kernel, left, right),
        _ -> {
          int output = allocateRegister();
          instructions.add(new SimdProgram.Compute(kernel, left, right, output));
          return output;
        });
  }

  SimdProgram.LookUpTerms emitLookup(SimdValue.TermFunction function) {
    return lookups.computeIfAbsent(
        function,
        _ -> {
          var lookup =
              new SimdProgram.LookUpTerms(
                  function.expression(),
                  function.termIds(),
                  allocateRegister(),
                  allocateRegister());
          instructions.add(lookup);
          return lookup;
        });
  }

  int emitAnd(int left, int right) {
    if (left == ALL_LANES || right == NO_LANES || left == right) {
      return right;
    }
    return right == ALL_LANES || left == NO_LANES ? left : emitKernel(SimdKernel.AND, left, right);
  }

  int emitOr(int left, int right) {
    if (left == NO_LANES || right == ALL_LANES || left == right) {
      return right;
    }
    return right == NO_LANES || left == ALL_LANES ? left : emitKernel(SimdKernel.OR, left, right);
  }

  int emitAndNot(int left, int right) {
    if (left == NO_LANES || right == ALL_LANES || left == right) {
      return NO_LANES;
    }
    return right == NO_LANES ? left : emitKernel(SimdKernel.AND_NOT, left, right);
  }

  /**
   * Returns a register with {@code first} in the lanes of {@code mask}, and else {@code second}.
   */
  int emitSelect(int mask, int first, int second) {
    return emitOr(emitAnd(first, mask), emitAndNot(second, mask));
  }

  /**
   * Leaves the active lanes of {@code mask} to the interpreter, which also reports their errors.
   */
  void deferLanes(int mask) {
    interpretedMask = emitOr(interpretedMask, emitAnd(activeMask, mask));
  }

  /** Returns the program, without the computations that {@code result} does not depend on. */
  SimdProgram buildProgram(int result) {
    // A mask of -1 has the bits of a NaN.
    int output = emitOr(result, interpretedMask);
    if (isFull() || output == ALL_LANES) {
      return new SimdProgram(Map.of(0, -1L), List.of(), 1, 0);
    }
    BitSet usedRegisters = new BitSet();
    usedRegisters.set(output);
    List<SimdProgram.Instruction> used = new ArrayList<>();
    for (SimdProgram.Instruction instruction : instructions.reversed()) {
      if (instruction instanceof SimdProgram.Compute compute) {
        if (!usedRegisters.get(compute.output())) {
          continue;
        }
        usedRegisters.set(compute.left());
        usedRegisters.set(compute.right());
      }
      used.add(instruction);
    }
    return new SimdProgram(
        Map.copyOf(registersByConstant.inverse()),
        List.copyOf(used.reversed()),
        registerCount,
        output);
  }
}
