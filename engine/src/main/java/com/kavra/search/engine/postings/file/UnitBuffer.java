package com.kavra.search.engine.postings.file;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRefBuilder;

/**
 * Consecutive records and lines of a {@link CheckedFile}, on the heap. A checksum depends on the
 * unit's offset in the file, so {@link CheckedOutput} adds those, and any thread can encode a part
 * of a file before its offset is known. Not thread-safe.
 */
public final class UnitBuffer {
  /**
   * Consecutive units. Every page but the first starts with a line.
   *
   * @param recordBounds the start and the end of each record, without its checksum
   * @param lineBounds the start and the end of each run of lines
   */
  private record Page(BytesRefBuilder bytes, IntArrayList recordBounds, IntArrayList lineBounds) {
    Page() {
      this(new BytesRefBuilder(), new IntArrayList(), new IntArrayList());
    }
  }

  /** The lines of one term may exceed the length of any array. */
  private static final int PAGE_BYTES = 128 << 10;

  private final List<Page> fullPages = new ArrayList<>();
  private long fullPageBytes;
  private Page page = new Page();

  /** Returns the offset of the next byte from the start of this buffer. */
  public long getOffset() {
    return fullPageBytes + page.bytes.length();
  }

  /** Writes the content of {@code record}, and clears it. */
  public void writeRecord(RecordWriter record) {
    int start = allocateBytes(record.getLength() + CheckedFile.CHECKSUM_BYTES);
    System.arraycopy(record.getBytes(), 0, page.bytes.bytes(), start, record.getLength());
    page.recordBounds.add(start);
    page.recordBounds.add(start + record.getLength());
    record.clear();
  }

  /** Like {@link #writeRecord}, for a reader that does not know the length. */
  public void writePrefixedRecord(RecordWriter record) {
    writeLengthPrefix(record);
    writeRecord(record);
  }

  void writeLengthPrefix(RecordWriter record) {
    writeLowBytes(Math.min(record.getLength(), CheckedFile.LONG_LENGTH_MARKER), 1);
    if (record.getLength() >= CheckedFile.LONG_LENGTH_MARKER) {
      writeUncheckedInt(record.getLength());
    }
  }

  /** Pads this buffer to a line, and writes the first 480 bits of {@code words} as that line. */
  public void writeLine(long[] words) {
    int length = page.bytes.length();
    if (length >= PAGE_BYTES || page.lineBounds.isEmpty() || page.lineBounds.topInt() != length) {
      startLineRun();
    }
    int start = allocateBytes(CheckedFile.LINE_BYTES);
    for (int i = 0; i < CheckedFile.LINE_WORDS; i++) {
      BitUtil.VH_LE_LONG.set(page.bytes.bytes(), start + i * Long.BYTES, words[i]);
    }
    page.lineBounds.set(page.lineBounds.size() - 1, page.bytes.length());
  }

  public void writeUncheckedInt(int value) {
    writeLowBytes(value, Integer.BYTES);
  }

  void writeLowBytes(long value, int byteCount) {
    int start = allocateBytes(byteCount);
    BitUtil.VH_LE_LONG.set(page.bytes.bytes(), start, value);
  }

  void writePadding(int byteCount) {
    int start = allocateBytes(byteCount);
    Arrays.fill(page.bytes.bytes(), start, start + byteCount, (byte) 0);
  }

  /** Moves the content to the end of {@code output}, with the checksums of that position. */
  void flushTo(IndexOutput output, long fileSeed) throws IOException {
    for (Page fullPage : fullPages) {
      flushPage(fullPage, output, fileSeed);
    }
    flushPage(page, output, fileSeed);
    fullPages.clear();
    fullPageBytes = 0;
  }

  private void startLineRun() {
    writePadding((int) (CheckedFile.alignToLine(getOffset()) - getOffset()));
    if (page.bytes.length() >= PAGE_BYTES) {
      fullPages.add(page);
      fullPageBytes += page.bytes.length();
      page = new Page();
    }
    page.lineBounds.add(page.bytes.length());
    page.lineBounds.add(page.bytes.length());
  }

  /** Returns the offset of {@code byteCount} new bytes, after which the page has a further word. */
  private int allocateBytes(int byteCount) {
    int start = page.bytes.length();
    if (start + byteCount + Long.BYTES > page.bytes.bytes().length) {
      page.bytes.grow(Math.max(start + byteCount + Long.BYTES, Math.min(4 * start, PAGE_BYTES)));
    }
    page.bytes.setLength(start + byteCount);
    return start;
  }

  private static void flushPage(Page page, IndexOutput output, long fileSeed) throws IOException {
    long fileOffset = output.getFilePointer();
    byte[] bytes = page.bytes.bytes();
    for (int i = 0; i < page.recordBounds.size(); i += 2) {
      int start = page.recordBounds.getInt(i);
      addRecordChecksum(
          bytes,
          start,
          page.recordBounds.getInt(i + 1),
          Checksums.createState(fileSeed, fileOffset + start));
    }
    for (int i = 0; i < page.lineBounds.size(); i += 2) {
      int end = page.lineBounds.getInt(i + 1);
      for (int start = page.lineBounds.getInt(i); start < end; start += CheckedFile.LINE_BYTES) {
        addLineChecksum(bytes, start, Checksums.createState(fileSeed, fileOffset + start));
      }
    }
    output.writeBytes(bytes, page.bytes.length());
    page.bytes.clear();
    page.recordBounds.clear();
    page.lineBounds.clear();
  }

  private static void addRecordChecksum(byte[] bytes, int start, int end, long initialState) {
    long state = initialState;
    for (int offset = start; offset < end; offset += Long.BYTES) {
      state =
          Checksums.addWord(state, Checksums.truncateWord(getWord(bytes, offset), end - offset));
    }
    BitUtil.VH_LE_INT.set(bytes, end, Checksums.finishChecksum(state, end - start));
  }

  private static void addLineChecksum(byte[] bytes, int start, long initialState) {
    long state = initialState;
    for (int i = 0; i < CheckedFile.LINE_WORDS - 1; i++) {
      state = Checksums.addWord(state, getWord(bytes, start + i * Long.BYTES));
    }
    int end = start + CheckedFile.LINE_BYTES;
    int checksum = Checksums.finishChecksum(state, (int) getWord(bytes, end - Long.BYTES));
    BitUtil.VH_LE_INT.set(bytes, end - CheckedFile.CHECKSUM_BYTES, checksum);
  }

  private static long getWord(byte[] bytes, int offset) {
    return (long) BitUtil.VH_LE_LONG.get(bytes, offset);
  }
}
