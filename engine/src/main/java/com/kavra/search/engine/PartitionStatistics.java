package com.kavra.search.engine;

/**
 * The size of one partition. Equal on all replicas at one log index.
 *
 * @param sourceBytes the length of the live documents' JSON when each was last written whole
 */
public record PartitionStatistics(long documentCount, long tombstoneCount, long sourceBytes) {
  public static final PartitionStatistics EMPTY = new PartitionStatistics(0, 0, 0);
}
