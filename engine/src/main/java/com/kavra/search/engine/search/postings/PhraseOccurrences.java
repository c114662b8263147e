package com.kavra.search.engine.search.postings;

import com.kavra.search.scheduler.CurrentTask;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the occurrences of a phrase in one document, from the positions of each slot's terms. Not
 * thread-safe.
 *
 * <p>Each slot has a cursor. A slot's <em>start</em> is where the phrase would begin if that slot
 * were in place, and the spread of the starts is the number of moves that the occurrence needs. The
 * cursor with the lowest start advances. As in Lucene, each locally minimal spread within the slop
 * adds {@code 1 / (1 + spread)} to the frequency, and slots that share a term take different
 * positions.
 */
public final class PhraseOccurrences {
  private final int slop;
  private final int[] offsets;
  private final IntArrayList[] positions;
  private final int[] cursors;
  private final int[] bestCursors;

  /** For each slot, the next slot that shares a term with it, or -1. */
  private final int[] nextRepeats;

  public PhraseOccurrences(List<PhraseSlot> slots, int slop) {
    this.slop = slop;
    this.offsets = new int[slots.size()];
    this.positions = new IntArrayList[slots.size()];
    this.cursors = new int[slots.size()];
    this.bestCursors = new int[slots.size()];
    this.nextRepeats = new int[slots.size()];
    for (int slot = 0; slot < offsets.length; slot++) {
      CurrentTask.pollPreemption();
      offsets[slot] = slots.get(slot).position();
      positions[slot] = new IntArrayList();
      nextRepeats[slot] = -1;
      for (int later = offsets.length - 1; slop > 0 && later > slot; later--) {
        if (!Collections.disjoint(slots.get(slot).terms(), slots.get(later).terms())) {
          nextRepeats[slot] = later;
        }
      }
    }
  }

  /** Returns the positions that were added to {@code slot} since it was cleared. */
  IntArrayList getPositions(int slot) {
    return positions[slot];
  }

  /** Returns the emptied list of a slot's positions, for the caller to fill in ascending order. */
  public IntArrayList clearPositions(int slot) {
    positions[slot].clear();
    return positions[slot];
  }

  /**
   * Returns the phrase frequency, which is 0 if the phrase does not occur.
   *
   * @param matchedPositions if not null, receives the position of each term of each occurrence
   */
  public float computeFrequency(@Nullable IntConsumer matchedPositions) {
    Arrays.fill(cursors, 0);
    for (int slot = 0; slot < cursors.length; slot++) {
      if (positions[slot].isEmpty()) {
        return 0;
      }
    }
    for (int slot = 0; slot < cursors.length; slot++) {
      if (!separateRepeats(slot)) {
        return 0;
      }
    }
    float frequency = 0;
    boolean hasMore = true;
    while (hasMore) {
      int lowestSlot = findLowestSlot(-1);
      int nextLowestStart = getStart(findLowestSlot(lowestSlot));
      int bestSpread = Integer.MAX_VALUE;
      do {
        CurrentTask.pollPreemption();
        int spread = getHighestStart() - getStart(lowestSlot);
        if (spread < bestSpread) {
          bestSpread = spread;
          System.arraycopy(
              cursors, 0, bestCursors, 0, matchedPositions == null ? 0 : cursors.length);
        }
        hasMore =
            ++cursors[lowestSlot] < positions[lowestSlot].size() && separateRepeats(lowestSlot);
      } while (hasMore && getStart(lowestSlot) <= nextLowestStart);
      if (bestSpread <= slop) {
        frequency += 1f / (1f + bestSpread);
        for (int slot = 0; matchedPositions != null && slot < cursors.length; slot++) {
          matchedPositions.accept(positions[slot].getInt(bestCursors[slot]));
        }
      }
    }
    return frequency;
  }

  /** Advances the later repeats of {@code slot} past it; returns false if one is exhausted. */
  private boolean separateRepeats(int slot) {
    for (int earlier = slot; nextRepeats[earlier] >= 0; earlier = nextRepeats[earlier]) {
      int later = nextRepeats[earlier];
      while (getPosition(later) <= getPosition(earlier)) {
        if (++cursors[later] == positions[later].size()) {
          return false;
        }
      }
    }
    return true;
  }

  private int findLowestSlot(int excludedSlot) {
    int lowestSlot = excludedSlot == 0 ? 1 : 0;
    for (int slot = lowestSlot + 1; slot < cursors.length; slot++) {
      if (slot != excludedSlot && getStart(slot) < getStart(lowestSlot)) {
        lowestSlot = slot;
      }
    }
    return lowestSlot;
  }

  private int getHighestStart() {
    int highestStart = getStart(0);
    for (int slot = 1; slot < cursors.length; slot++) {
      highestStart = Math.max(highestStart, getStart(slot));
    }
    return highestStart;
  }

  private int getPosition(int slot) {
    return positions[slot].getInt(cursors[slot]);
  }

  private int getStart(int slot) {
    return getPosition(slot) - offsets[slot];
  }
}
