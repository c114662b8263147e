package com.kavra.search.engine.column;

import com.kavra.search.scheduler.CurrentTask;
import java.util.Arrays;

/**
 * The previous values of the {@link VersionedArray} entries that were overwritten in place.
 *
 * <p>A position in this log is the version of a snapshot: the snapshot sees exactly the changes
 * that were recorded below its position. One writer thread appends and truncates. Any thread may
 * read the records at or past the position of a snapshot that is still open.
 */
public final class UndoLog {
  private static final int CHUNK_SHIFT = 11;
  private static final int CHUNK_RECORD_COUNT = 1 << CHUNK_SHIFT;
  private static final int WORDS_PER_RECORD = 2;
  private static final int OFFSET_BITS = 6;

  /** The chain of a point in time has every update of its block since then. */
  private static final int RECORDS_PER_POLL = 256;

  private record Window(long firstChunkNumber, long[][] chunks) {}

  private long[] lastChunk = createChunk();
  private volatile Window window = new Window(0, new long[][] {lastChunk});

  /** Starts at 1, so that 0 means "never changed" and lies below every snapshot. */
  private long position = 1;

  /** Returns the position of the next record. Writer thread only. */
  public long getPosition() {
    return position;
  }

  /** Frees the records below {@code oldestPosition}, the position of the oldest open snapshot. */
  public void truncate(long oldestPosition) {
    Window current = window;
    int obsoleteCount = (int) ((oldestPosition >>> CHUNK_SHIFT) - current.firstChunkNumber);
    if (obsoleteCount > 0) {
      long[][] kept = Arrays.copyOfRange(current.chunks, obsoleteCount, current.chunks.length);
      window = new Window(current.firstChunkNumber + obsoleteCount, kept);
    }
  }

  /** Returns the heap bytes held for open snapshots. */
  public long getMemoryBytes() {
    return (long) window.chunks.length * CHUNK_RECORD_COUNT * WORDS_PER_RECORD * Long.BYTES;
  }

  /** Returns about the heap bytes of the records from {@code version} on. Thread-safe. */
  public long getBytesSince(long version) {
    Window current = window;
    long chunkCount =
        current.firstChunkNumber + current.chunks.length - 1 - (version >>> CHUNK_SHIFT);
    return chunkCount * CHUNK_RECORD_COUNT * WORDS_PER_RECORD * Long.BYTES;
  }

  /** Appends a record that links to the block's previous record, and returns its position. */
  long append(long previousPosition, int offsetInBlock, long oldValue) {
    long recordPosition = position++;
    int wordIndex = getWordIndex(recordPosition);
    lastChunk[wordIndex] = previousPosition << OFFSET_BITS | offsetInBlock;
    lastChunk[wordIndex + 1] = oldValue;
    if (getWordIndex(position) == 0) {
      addChunk();
    }
    return recordPosition;
  }

  /** Reverts in {@code block} the chain of changes from {@code head} down to {@code version}. */
  void revertBlock(long head, long version, long[] block) {
    Window current = window;
    long recordPosition = head;
    for (int recordCount = 1; recordPosition >= version; recordCount++) {
      if (recordCount % RECORDS_PER_POLL == 0) {
        CurrentTask.pollPreemption();
      }
      long[] chunk =
          current.chunks[(int) ((recordPosition >>> CHUNK_SHIFT) - current.firstChunkNumber)];
      int wordIndex = getWordIndex(recordPosition);
      long link = chunk[wordIndex];
      block[(int) (link & ((1 << OFFSET_BITS) - 1))] = chunk[wordIndex + 1];
      recordPosition = link >>> OFFSET_BITS;
    }
  }

  private void addChunk() {
    Window current = window;
    long[][] chunks = Arrays.copyOf(current.chunks, current.chunks.length + 1);
    lastChunk = createChunk();
    chunks[chunks.length - 1] = lastChunk;
    window = new Window(current.firstChunkNumber, chunks);
  }

  private static int getWordIndex(long recordPosition) {
    return (int) (recordPosition & (CHUNK_RECORD_COUNT - 1)) * WORDS_PER_RECORD;
  }

  private static long[] createChunk() {
    return new long[CHUNK_RECORD_COUNT * WORDS_PER_RECORD];
  }
}
