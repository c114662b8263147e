package com.kavra.search.cluster.shard.state;

import static com.google.common.base.Preconditions.checkArgument;

import com.kavra.search.model.DocumentIds;
import it.unimi.dsi.fastutil.ints.Int2IntOpenCustomHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntHash;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Document ids in the order of their latest {@code _seq_no}. It is a log in a few flat arrays,
 * because a young collection would have to copy and relink every node of a map. See
 * journal/pauses.md. Not thread-safe.
 */
final class ChangedIds {
  private static final int NO_INDEX = -1;

  // By the index of a change, including changes that a later one of the same id has superseded.
  private final LongArrayList sequenceNumbers = new LongArrayList();
  private final IntArrayList idEnds = new IntArrayList();
  private final IntArrayList idHashes = new IntArrayList();
  private final BitSet latestIndexes = new BitSet();

  private final StringBuilder concatenatedIds = new StringBuilder();
  private int supersededLength;

  /** From the key of any change of an id to the index of its latest. */
  private final Int2IntOpenCustomHashMap latestIndexesById =
      new Int2IntOpenCustomHashMap(new IdEquivalence());

  ChangedIds() {
    latestIndexesById.defaultReturnValue(NO_INDEX);
  }

  /** Records a change that follows all earlier ones, and returns whether {@code id} is new. */
  boolean addChange(String id, long sequenceNumber) {
    checkArgument(
        sequenceNumber > getLastSequenceNumber(),
        "sequenceNumber must exceed %s, got %s",
        getLastSequenceNumber(),
        sequenceNumber);
    int index = sequenceNumbers.size();
    sequenceNumbers.add(sequenceNumber);
    idEnds.add(concatenatedIds.append(id).length());
    idHashes.add(Long.hashCode(DocumentIds.computeHash(id)));
    latestIndexes.set(index);
    int supersededIndex = latestIndexesById.put(index + 1, index);
    if (supersededIndex != NO_INDEX) {
      latestIndexes.clear(supersededIndex);
      supersededLength += id.length();
    }
    return supersededIndex == NO_INDEX;
  }

  /** Returns this, or a copy without the superseded changes if they are over half of it. */
  ChangedIds compactIfWasteful() {
    if (sequenceNumbers.size() <= 2L * getIdCount()
        && 2L * supersededLength <= concatenatedIds.length()) {
      return this;
    }
    ChangedIds copy = new ChangedIds();
    getChanges(0).forEach(change -> copy.addChange(change.getValue(), change.getKey()));
    return copy;
  }

  int getIdCount() {
    return latestIndexesById.size();
  }

  /** Returns -1 if there is no change. */
  long getLastSequenceNumber() {
    return sequenceNumbers.isEmpty() ? -1 : sequenceNumbers.topLong();
  }

  /** Returns the ids by ascending latest {@code _seq_no}, until the next {@link #addChange}. */
  Iterable<Map.Entry<Long, String>> getChanges(long firstSequenceNumber) {
    int position =
        Arrays.binarySearch(
            sequenceNumbers.elements(), 0, sequenceNumbers.size(), firstSequenceNumber);
    int firstIndex = latestIndexes.nextSetBit(position < 0 ? ~position : position);
    return () ->
        IntStream.iterate(
                firstIndex,
                index -> index != NO_INDEX,
                index -> latestIndexes.nextSetBit(index + 1))
            .mapToObj(index -> Map.entry(sequenceNumbers.getLong(index), getId(index)))
            .iterator();
  }

  private String getId(int index) {
    return concatenatedIds.substring(
        index == 0 ? 0 : idEnds.getInt(index - 1), idEnds.getInt(index));
  }

  /** The map reserves key 0 for its free slots, so the key of a change is its index plus one. */
  private final class IdEquivalence implements IntHash.Strategy {
    @Override
    public int hashCode(int key) {
      return key == 0 ? 0 : idHashes.getInt(key - 1);
    }

    @Override
    public boolean equals(int firstKey, int secondKey) {
      return firstKey == secondKey
          || (firstKey != 0
              && secondKey != 0
              && hashCode(firstKey) == hashCode(secondKey)
              && getId(firstKey - 1).equals(getId(secondKey - 1)));
    }
  }
}
