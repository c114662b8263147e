package com.kavra.search.model.script;

import com.kavra.search.model.codec.Json;

/**
 * Bounds the time and memory of one execution. A unit is about one byte allocated or one value or
 * character visited. Without it, a few statements could double a string or list to any size.
 */
public final class WorkMeter {
  static final int LIST_ELEMENT_UNITS = 4;
  static final int MAP_ENTRY_UNITS = 16;

  private static final long BASE_LIMIT_UNITS = 1 << 20;
  private static final int UNITS_PER_INPUT_BYTE = 4;

  private final long limitUnits;
  private long usedUnits;

  /** Creates a meter for a document and parameters of {@code inputBytes} in total. */
  public WorkMeter(long inputBytes) {
    limitUnits = BASE_LIMIT_UNITS + UNITS_PER_INPUT_BYTE * inputBytes;
  }

  public long getUsedUnits() {
    return Math.min(usedUnits, limitUnits);
  }

  /** Must precede the work that it counts. */
  void chargeUnits(long unitCount) {
    usedUnits += unitCount;
    if (usedUnits > limitUnits) {
      throw new ScriptException(
          "the script exceeds its limit of " + limitUnits + " units of work and memory");
    }
  }

  /** Counts a visit of a value inside {@code depth} lists and maps, which also ends a cycle. */
  void chargeVisit(int depth) {
    if (depth > Json.MAX_NESTING_DEPTH) {
      throw new ScriptException(
          "a value of the script contains itself, or is nested deeper than "
              + Json.MAX_NESTING_DEPTH);
    }
    chargeUnits(1);
  }
}
