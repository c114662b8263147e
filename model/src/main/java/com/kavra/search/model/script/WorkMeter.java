package com.kavra.search.model.script;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.KavraException;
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

  /** A unit may be a character, which takes two bytes. */
  private static final int HEAP_BYTES_PER_UNIT = 2;

  /** The memory of a document on the smallest supported heap. */
  private static final long MIN_MEMORY_BYTES = 64 << 20;

  private static final long LOCAL_MEMORY_BYTES = Runtime.getRuntime().maxMemory() / 3;

  private final FeatureVersion version;
  private final long maxMemoryBytes;
  private final long inputLimitUnits;
  private final long limitUnits;
  private long localLimitUnits = Long.MAX_VALUE;
  private long usedUnits;

  /** Ends an execution without an outcome, because this process lacks the heap for it. */
  public static final class LocalLimitException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** Creates a meter with the latest rules and this node's heap, for an execution outside a log. */
  public WorkMeter(long inputBytes) {
    this(inputBytes, FeatureVersion.LATEST);
  }

  WorkMeter(long inputBytes, FeatureVersion version) {
    this(inputBytes, version, LOCAL_MEMORY_BYTES);
  }

  /**
   * Creates a meter for a document and parameters of {@code inputBytes} in total.
   *
   * @param version selects the rules of the execution
   * @param maxMemoryBytes from version 5 on, the heap that the execution may take; 0 while the
   *     write buffer is full
   */
  public WorkMeter(long inputBytes, FeatureVersion version, long maxMemoryBytes) {
    this.version = version;
    this.maxMemoryBytes = maxMemoryBytes;
    inputLimitUnits = BASE_LIMIT_UNITS + UNITS_PER_INPUT_BYTE * inputBytes;
    limitUnits =
        hasVersion5Rules()
            ? Math.min(
                inputLimitUnits, Math.max(MIN_MEMORY_BYTES, maxMemoryBytes) / HEAP_BYTES_PER_UNIT)
            : inputLimitUnits;
  }

  boolean hasVersion5Rules() {
    return version.isAtLeast(FeatureVersion.V5);
  }

  /**
   * Makes work past {@code unitCount}, and within the limit, throw a {@link LocalLimitException}.
   */
  public void setLocalLimit(long unitCount) {
    localLimitUnits = unitCount;
  }

  public long getUsedUnits() {
    return Math.min(usedUnits, limitUnits);
  }

  /** Must precede the work that it counts. */
  void chargeUnits(long unitCount) {
    usedUnits += unitCount;
    if (usedUnits > limitUnits) {
      throw createLimitError();
    }
    if (usedUnits > localLimitUnits) {
      throw new LocalLimitException();
    }
  }

  private KavraException createLimitError() {
    if (usedUnits > inputLimitUnits) {
      return new ScriptException(
          "the script exceeds its limit of " + inputLimitUnits + " units of work and memory");
    }
    return maxMemoryBytes == 0
        ? ErrorType.BUSY.createException(
            "the shard's write buffer is full because indexing is behind, and the script needs over %d units of work and memory",
            limitUnits)
        : ErrorType.TOO_LARGE.createException(
            "the script needs more than the limit of %d bytes of memory, a third of the heap; create fewer copies of long strings, or raise the heap size",
            HEAP_BYTES_PER_UNIT * limitUnits);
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
