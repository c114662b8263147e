package com.kavra.search.engine.leaf;

import com.kavra.search.scheduler.PageCache;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;

/**
 * Ranges of mapped files that are not in the page cache, to be read from the disk together. The
 * files must stay mapped until that has ended. Not thread-safe.
 */
public final class ReadBatch {
  private record Range(MemorySegment mapping, long offset, int length) {}

  private final List<Range> ranges = new ArrayList<>();

  /**
   * Adds a range of the whole {@code mapping} of a file, unless it is cached. Makes a system call.
   */
  public void addRange(MemorySegment mapping, long offset, int length) {
    if (!mapping.asSlice(offset, length).isLoaded()) {
      ranges.add(new Range(mapping, offset, length));
    }
  }

  public boolean isEmpty() {
    return ranges.isEmpty();
  }

  /** Starts all reads, and then waits for them. */
  public void readRanges() {
    adviseAll(PageCache.Advice.WILL_NEED);
    adviseAll(PageCache.Advice.POPULATE);
  }

  private void adviseAll(PageCache.Advice advice) {
    for (Range range : ranges) {
      PageCache.adviseRange(range.mapping, range.offset, range.length, advice);
    }
  }
}
