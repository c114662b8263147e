package com.kavra.search.engine.buffer;

import com.kavra.search.engine.io.ArraySizes;
import com.kavra.search.engine.io.Prefetch;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * One append-only list of {@link Occurrences} entries for each term of a field. A list is a chain
 * of growing slices, each followed by the address of the next. One thread appends, and any thread
 * may read.
 */
final class PostingsLists {
  private static final VarHandle ELEMENT = MethodHandles.arrayElementVarHandle(int[].class);
  private static final int MIN_SLICE_LENGTH = 5;
  private static final int MAX_SLICE_LENGTH = 255;

  private static final int PREFETCH_DISTANCE = 128;

  /** A search decodes this many entries, and the rest of their last document, between two polls. */
  private static final int PART_ENTRY_COUNT = 32_768;

  /** A flush decodes a list into one array, which needs contiguous heap. */
  private static final int LONG_LIST_ENTRY_COUNT = 2_000_000;

  private static final int FIRST_ADDRESS = 0;
  private static final int WRITE_ADDRESS = 1;
  private static final int LINK_ADDRESS = 2;
  private static final int ENTRY_COUNT = 3;
  private static final int HEADER_LENGTH = 4;

  private final SlicePool pool;
  private volatile int[] headers;

  /** Scratch space of the appending thread. */
  private final int[] writeAddresses = new int[PREFETCH_DISTANCE];

  /** A slice of one list, from which the next copy starts. Confined to its reader. */
  static final class Cursor {
    private int precedingEntryCount;
    private int address;
  }

  PostingsLists(SlicePool pool, int expectedTermCount) {
    headers = new int[ArrayUtil.oversize(expectedTermCount, Integer.BYTES) * HEADER_LENGTH];
    this.pool = pool;
  }

  /** Appends the pairs of a term id and an entry in the first {@code length} of {@code tokens}. */
  void appendAll(int[] tokens, int length) {
    for (int start = 0; start < length; start += 2 * PREFETCH_DISTANCE) {
      int end = Math.min(length, start + 2 * PREFETCH_DISTANCE);
      int count = readHeaders(tokens, start, end, 2, WRITE_ADDRESS, writeAddresses);
      Prefetch.consume(pool.touchAll(writeAddresses, count));
      for (int i = start; i < end; i += 2) {
        append(tokens[i], tokens[i + 1]);
      }
    }
  }

  /**
   * Loads the first slices of the lists of a range of {@code termIds}, one slice of every list at a
   * time, because the links within a list are dependent cache misses. The result has no meaning.
   */
  int touchLists(int[] termIds, int from, int to) {
    int[] entryCounts = new int[to - from];
    int[] addresses = new int[to - from];
    int listCount = readHeaders(termIds, from, to, 1, ENTRY_COUNT, entryCounts);
    VarHandle.acquireFence();
    var _ = readHeaders(termIds, from, to, 1, FIRST_ADDRESS, addresses);
    int sum = 0;
    for (int readCount = 0; listCount > 0 && readCount < MAX_SLICE_LENGTH; ) {
      sum += pool.touchAll(addresses, listCount);
      int sliceLength = getSliceLength(readCount);
      readCount += sliceLength;
      int longerCount = 0;
      for (int i = 0; i < listCount; i++) {
        int entryCount = entryCounts[i];
        addresses[longerCount] = addresses[i] + sliceLength;
        entryCounts[longerCount] = entryCount;
        longerCount += entryCount > readCount ? 1 : 0;
      }
      listCount = longerCount;
      for (int i = 0; i < listCount; i++) {
        addresses[i] = pool.get(addresses[i]);
      }
    }
    return sum;
  }

  void append(int termId, int entry) {
    int header = termId * HEADER_LENGTH;
    int[] current = headers;
    if (header >= current.length) {
      current = Arrays.copyOf(current, Math.max(header + HEADER_LENGTH, current.length * 2));
      headers = current;
    }
    int entryCount = current[header + ENTRY_COUNT];
    int address = current[header + WRITE_ADDRESS];
    if (address == current[header + LINK_ADDRESS]) {
      address = addSlice(current, header, entryCount);
      if (entryCount >= LONG_LIST_ENTRY_COUNT) {
        pool.markLongList();
      }
    }
    pool.set(address, entry);
    current[header + WRITE_ADDRESS] = address + 1;
    ELEMENT.setRelease(current, header + ENTRY_COUNT, entryCount + 1);
  }

  /**
   * Replaces the content of {@code entries} with the list of {@code termId} from {@code cursor} on,
   * at least up to {@code documentCount}. It moves the cursor to the last slice that starts below
   * {@code documentCount}.
   */
  void copyList(int termId, Cursor cursor, int documentCount, IntsRefBuilder entries) {
    int header = termId * HEADER_LENGTH;
    int[] current = headers;
    entries.clear();
    if (header >= current.length) {
      return;
    }
    int entryCount = (int) ELEMENT.getAcquire(current, header + ENTRY_COUNT);
    Cursor end = findDistantSlice(current, header, cursor, documentCount);
    if (end != null) {
      entryCount = Math.min(entryCount, end.precedingEntryCount);
    }
    int firstIndex = cursor.precedingEntryCount;
    entries.growNoCopy(entryCount - firstIndex);
    entries.setLength(entryCount - firstIndex);
    int address = firstIndex == 0 ? current[header + FIRST_ADDRESS] : cursor.address;
    for (int index = firstIndex; index < entryCount; ) {
      int length = Math.min(getSliceLength(index), entryCount - index);
      pool.copySlice(address, entries.ints(), index - firstIndex, length);
      int document = Occurrences.getDocument(entries.intAt(index - firstIndex));
      if (document >= 0 && document < documentCount) {
        cursor.precedingEntryCount = index;
        cursor.address = address;
      }
      index += length;
      address = pool.get(address + length);
    }
  }

  /**
   * Returns a document count above {@code firstDocument}, up to which the list has about {@link
   * #PART_ENTRY_COUNT} entries from {@code cursor} on, or the maximum int if it has fewer.
   */
  int findPartEnd(int termId, Cursor cursor, int firstDocument) {
    int header = termId * HEADER_LENGTH;
    int[] current = headers;
    Cursor end =
        header < current.length ? findDistantSlice(current, header, cursor, firstDocument) : null;
    return end == null ? Integer.MAX_VALUE : Occurrences.getDocument(pool.get(end.address)) + 1;
  }

  int getEntryCount(int termId) {
    int[] current = headers;
    int index = termId * HEADER_LENGTH + ENTRY_COUNT;
    return index < current.length ? current[index] : 0;
  }

  long getMemoryBytes() {
    return ArraySizes.estimateHeapBytes((long) headers.length * Integer.BYTES);
  }

  /**
   * Returns the first slice that is {@link #PART_ENTRY_COUNT} entries beyond {@code cursor} and
   * starts at or above {@code minDocument}, if there is one.
   */
  private @Nullable Cursor findDistantSlice(
      int[] current, int header, Cursor cursor, int minDocument) {
    int entryCount = (int) ELEMENT.getAcquire(current, header + ENTRY_COUNT);
    int minIndex = cursor.precedingEntryCount + PART_ENTRY_COUNT;
    if (entryCount <= minIndex) {
      return null;
    }
    Cursor slice = new Cursor();
    slice.precedingEntryCount = cursor.precedingEntryCount;
    slice.address =
        cursor.precedingEntryCount == 0 ? current[header + FIRST_ADDRESS] : cursor.address;
    while (slice.precedingEntryCount < minIndex
        || Occurrences.getDocument(pool.get(slice.address)) < minDocument) {
      int length = getSliceLength(slice.precedingEntryCount);
      slice.precedingEntryCount += length;
      if (slice.precedingEntryCount >= entryCount) {
        return null;
      }
      slice.address = pool.get(slice.address + length);
    }
    return slice;
  }

  /** Copies one header field of a range of terms to {@code values}, and returns their number. */
  private int readHeaders(
      int[] termIds, int from, int to, int stride, int headerField, int[] values) {
    int[] current = headers;
    int count = 0;
    for (int i = from; i < to; i += stride) {
      int index = termIds[i] * HEADER_LENGTH + headerField;
      values[count++] = index < current.length ? current[index] : 0;
    }
    return count;
  }

  private int addSlice(int[] current, int header, int entryCount) {
    int length = getSliceLength(entryCount);
    int address = pool.allocate(length + 1);
    if (entryCount == 0) {
      current[header + FIRST_ADDRESS] = address;
    } else {
      pool.set(current[header + LINK_ADDRESS], address);
    }
    current[header + LINK_ADDRESS] = address + length;
    return address;
  }

  private static int getSliceLength(int precedingEntryCount) {
    return Math.min(MIN_SLICE_LENGTH + precedingEntryCount, MAX_SLICE_LENGTH);
  }
}
