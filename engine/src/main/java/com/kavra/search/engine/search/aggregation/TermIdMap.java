package com.kavra.search.engine.search.aggregation;

import com.kavra.search.scheduler.CurrentTask;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;

/**
 * An int for each term id of one leaf, which is 0 until it is set. It becomes an array only once
 * enough ids are set, so its cost follows the matches and not the vocabulary. Not thread-safe.
 */
final class TermIdMap {
  /** Allocating this many array elements takes about as long as one insertion into a hash table. */
  static final int IDS_PER_ENTRY = 64;

  /** An entry of a table that has just doubled, and of its predecessor. */
  private static final int ENTRY_BYTES = 32;

  private final int idCount;
  private Int2IntOpenHashMap sparseValues = new Int2IntOpenHashMap(0);
  private int[] denseValues = new int[0];

  TermIdMap(int idCount) {
    this.idCount = idCount;
  }

  int getValue(int id) {
    return denseValues.length > 0 ? denseValues[id] : sparseValues.get(id);
  }

  /** Sets a {@code value} other than 0, and charges the current task. */
  void setValue(int id, int value) {
    if (denseValues.length > 0) {
      denseValues[id] = value;
    } else if (sparseValues.put(id, value) == 0) {
      CurrentTask.reserveMemory(ENTRY_BYTES);
      if (sparseValues.size() > idCount / IDS_PER_ENTRY) {
        convertToArray();
      }
    }
  }

  void releaseMemory() {
    CurrentTask.releaseMemory(
        (long) denseValues.length * Integer.BYTES + (long) sparseValues.size() * ENTRY_BYTES);
  }

  private void convertToArray() {
    releaseMemory();
    CurrentTask.reserveMemory((long) idCount * Integer.BYTES);
    denseValues = new int[idCount];
    sparseValues
        .int2IntEntrySet()
        .fastForEach(entry -> denseValues[entry.getIntKey()] = entry.getIntValue());
    sparseValues = new Int2IntOpenHashMap(0);
  }
}
