package com.kavra.search.model;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;

/** Identifies a logical partition within an index. Generations and slots count from 0. */
public record PartitionId(int generation, int slot) implements Comparable<PartitionId> {
  private static final int SLOT_BITS = 12;

  /** With the 19 bits of a generation, a {@code _seq_no} stays exact as a double. */
  private static final int SEQUENCE_NUMBER_BITS = 34;

  /** The highest permitted value of {@code index.partitions_per_generation}. */
  public static final int MAX_SLOT_COUNT = 1 << SLOT_BITS;

  /** The number of generations that an index can open in its life. */
  public static final int MAX_GENERATION_COUNT = 1 << (Integer.SIZE - 1 - SLOT_BITS);

  public PartitionId {
    checkArgument(
        generation >= 0 && generation < MAX_GENERATION_COUNT,
        "generation %s is out of range",
        generation);
    checkArgument(slot >= 0 && slot < MAX_SLOT_COUNT, "slot %s is out of range", slot);
  }

  /** Inverts {@link #toOrdinal}. */
  public static PartitionId fromOrdinal(int ordinal) {
    return new PartitionId(ordinal >>> SLOT_BITS, ordinal & (MAX_SLOT_COUNT - 1));
  }

  /** Parses the output of {@link #toString}. */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static PartitionId parse(String text) {
    int separatorIndex = text.indexOf('-');
    checkArgument(separatorIndex > 0, "expected GENERATION-SLOT, got [%s]", text);
    return new PartitionId(
        Integer.parseInt(text, 0, separatorIndex, 10),
        Integer.parseInt(text, separatorIndex + 1, text.length(), 10));
  }

  /** Packs this id into a non-negative int that sorts by generation, then by slot. */
  public int toOrdinal() {
    return generation << SLOT_BITS | slot;
  }

  /**
   * Returns the lowest {@code _seq_no} of new writes. Each generation has its own range, so that an
   * id that is created again in a later one does not repeat a number.
   */
  public long getFirstSequenceNumber() {
    return (long) generation << SEQUENCE_NUMBER_BITS;
  }

  /** Returns the partition of the same slot in the next generation. */
  public PartitionId getSuccessor() {
    return new PartitionId(generation + 1, slot);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof PartitionId id && generation == id.generation && slot == id.slot;
  }

  /** The default hash is equal for a slot and the 31st after it in the previous generation. */
  @Override
  public int hashCode() {
    return generation * 0x9e3779b9 + slot;
  }

  @Override
  public int compareTo(PartitionId other) {
    return Integer.compare(toOrdinal(), other.toOrdinal());
  }

  @JsonValue
  @Override
  public String toString() {
    return generation + "-" + slot;
  }
}
