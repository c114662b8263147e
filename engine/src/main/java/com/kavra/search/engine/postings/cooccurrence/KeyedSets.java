package com.kavra.search.engine.postings.cooccurrence;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;

/**
 * Sets of ints on the heap, none of them empty, in ascending order of their keys. Not thread-safe.
 */
final class KeyedSets {
  private final IntArrayList keys = new IntArrayList();
  private final IntArrayList starts = IntArrayList.of(0);
  private int[] members;

  /** Creates sets whose members follow each other in {@code members}. */
  KeyedSets(int[] members) {
    this.members = members;
  }

  /** Adds the set of the next {@code size} members, unless it is empty. */
  void addSet(int key, int size) {
    if (size > 0) {
      keys.add(key);
      starts.add(starts.topInt() + size);
    }
  }

  /** Returns {@link #getMembers} with room for {@code count} members after those of all sets. */
  int[] reserveMembers(int count) {
    members = ArrayUtil.grow(members, starts.topInt() + count);
    return members;
  }

  int[] getMembers() {
    return members;
  }

  int getSetCount() {
    return keys.size();
  }

  /** Returns the number of sets with a key below {@code key}. */
  int countSetsBelow(int key) {
    int index = Arrays.binarySearch(keys.elements(), 0, keys.size(), key);
    return index >= 0 ? index : ~index;
  }

  int getKey(int setIndex) {
    return keys.getInt(setIndex);
  }

  /** Returns the index of a set's first member. That of {@link #getSetCount} ends the last set. */
  int getStart(int setIndex) {
    return starts.getInt(setIndex);
  }

  int getSize(int setIndex) {
    return starts.getInt(setIndex + 1) - starts.getInt(setIndex);
  }
}
