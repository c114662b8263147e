package com.kavra.search.engine.buffer;

import java.util.Map;

/**
 * The sizes that a chunk's arrays start with. A chunk that has those of its predecessor seldom
 * copies or rehashes them, which would delay the writer by milliseconds.
 *
 * @param termCounts the terms of each field, by ordinal
 */
public record ChunkCapacity(int documentCount, Map<Integer, Integer> termCounts) {
  public static final ChunkCapacity MINIMUM = new ChunkCapacity(0, Map.of());
}
