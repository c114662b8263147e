package com.kavra.search.cluster.search.protocol;

import com.kavra.search.model.PartitionFilter;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Codec;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An immutable set of partitions that is cheap to send and to compare. */
public final class PartitionSet {
  /** Writes the differences between successive ordinals, which mostly take one byte. */
  public static final Codec<PartitionSet> CODEC = Codec.of(PartitionSet::write, PartitionSet::read);

  private final int[] sortedOrdinals;

  /** Built at its first use. A race builds it twice. */
  private volatile @Nullable PartitionFilter filter;

  private PartitionSet(int[] sortedOrdinals) {
    this.sortedOrdinals = sortedOrdinals;
  }

  public static PartitionSet copyOf(Collection<PartitionId> partitions) {
    int[] ordinals = partitions.stream().mapToInt(PartitionId::toOrdinal).toArray();
    Arrays.sort(ordinals);
    int distinctCount = 0;
    for (int ordinal : ordinals) {
      if (distinctCount == 0 || ordinals[distinctCount - 1] != ordinal) {
        ordinals[distinctCount++] = ordinal;
      }
    }
    return new PartitionSet(Arrays.copyOf(ordinals, distinctCount));
  }

  public int getSize() {
    return sortedOrdinals.length;
  }

  public boolean contains(PartitionId partition) {
    return Arrays.binarySearch(sortedOrdinals, partition.toOrdinal()) >= 0;
  }

  /** Returns a filter of these partitions, which is shared by the reads that share this set. */
  public PartitionFilter getFilter() {
    PartitionFilter result = filter;
    if (result == null) {
      result = PartitionFilter.including(toList());
      filter = result;
    }
    return result;
  }

  /** Returns the index in {@link #toList} of a partition of this set. */
  public int getIndex(PartitionId partition) {
    return Arrays.binarySearch(sortedOrdinals, partition.toOrdinal());
  }

  PartitionSet withoutPartitions(List<PartitionId> partitions) {
    BitSet removedIndexes = new BitSet(sortedOrdinals.length);
    partitions.stream()
        .mapToInt(this::getIndex)
        .filter(index -> index >= 0)
        .forEach(removedIndexes::set);
    removedIndexes.flip(0, sortedOrdinals.length);
    return new PartitionSet(removedIndexes.stream().map(index -> sortedOrdinals[index]).toArray());
  }

  /** Returns the partitions in order. */
  public List<PartitionId> toList() {
    return Arrays.stream(sortedOrdinals).mapToObj(PartitionId::fromOrdinal).toList();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof PartitionSet set && Arrays.equals(sortedOrdinals, set.sortedOrdinals);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(sortedOrdinals);
  }

  @Override
  public String toString() {
    return toList().toString();
  }

  private static void write(BinaryWriter writer, PartitionSet set) {
    writer.writeVarInt(set.sortedOrdinals.length);
    int previousOrdinal = 0;
    for (int ordinal : set.sortedOrdinals) {
      writer.writeVarInt(ordinal - previousOrdinal);
      previousOrdinal = ordinal;
    }
  }

  private static PartitionSet read(BinaryReader reader) {
    int[] ordinals = new int[reader.readVarInt()];
    int ordinal = 0;
    for (int i = 0; i < ordinals.length; i++) {
      ordinal += reader.readVarInt();
      ordinals[i] = ordinal;
    }
    return new PartitionSet(ordinals);
  }
}
