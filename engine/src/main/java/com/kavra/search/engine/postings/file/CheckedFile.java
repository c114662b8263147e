package com.kavra.search.engine.postings.file;

import com.google.common.collect.AbstractIterator;
import com.kavra.search.engine.io.DamageRecorder;
import com.kavra.search.engine.io.DamagedFileException;
import com.kavra.search.engine.io.FileFormat;
import com.kavra.search.engine.io.Prefetch;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.util.Iterator;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FSDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.util.BitUtil;
import org.jspecify.annotations.Nullable;

/**
 * A mapped file that {@link CheckedOutput} wrote. A read copies a unit to the heap and verifies the
 * copy, so no caller sees damaged bytes, whenever the damage happened. Thread-safe.
 *
 * <p>There are two units. A <em>record</em> has any length, and its checksum follows it. A
 * <em>line</em> is an aligned cache line of eight little-endian words, whose last 32 bits are its
 * checksum, so verifying it costs no further cache miss.
 */
public record CheckedFile(
    MemorySegment bytes, long seed, String name, DamageRecorder damageRecorder) {
  public static final int LINE_WORDS = 8;
  public static final int LINE_BYTES = LINE_WORDS * Long.BYTES;
  public static final int CHECKSUM_BYTES = Integer.BYTES;

  /** The first byte of a length prefix that an int follows. */
  static final int LONG_LENGTH_MARKER = 255;

  private static final int MAX_PREFIXED_RECORD_BYTES = 1 << 20;
  private static final ValueLayout.OfInt INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  private static final ValueLayout.OfLong LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  /** Maps a file until {@code arena} is closed. */
  public static CheckedFile open(
      FSDirectory directory,
      String name,
      FileFormat format,
      Arena arena,
      DamageRecorder damageRecorder)
      throws IOException {
    try (IndexInput header = directory.openInput(name, IOContext.READONCE);
        FileChannel channel = FileChannel.open(directory.getDirectory().resolve(name))) {
      format.checkHeader(header);
      MemorySegment bytes = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
      return new CheckedFile(bytes, header.readLong(), name, damageRecorder);
    }
  }

  /** Returns the random seed of a stored file's checksums, which identifies the file. */
  public static long readSeed(Directory directory, String name) throws IOException {
    try (IndexInput input = directory.openInput(name, IOContext.DEFAULT)) {
      // The header is a magic number, the name of the format, and its version.
      input.seek(Integer.BYTES);
      input.seek(CodecUtil.headerLength(input.readString()));
      return input.readLong();
    }
  }

  /** Returns the first offset from {@code offset} on at which a line can start. */
  public static long alignToLine(long offset) {
    return (offset + LINE_BYTES - 1) & -LINE_BYTES;
  }

  /** Returns the 64 bits from {@code bitOffset} of a line. */
  public static long extractBits(long[] words, int bitOffset) {
    int index = bitOffset >>> 6;
    return words[index] >>> bitOffset | words[index + 1] << 1 << ~bitOffset;
  }

  /** Returns an array for one line, with the further word that {@link #extractBits} reads. */
  public static long[] createLineBuffer() {
    return new long[LINE_WORDS + 1];
  }

  /** Returns the record of {@code length} bytes at {@code offset}. */
  public RecordReader readRecord(long offset, int length) {
    RecordReader record = new RecordReader();
    copyRecord(offset, length, record);
    return record;
  }

  /** Reads a record that starts with its length, and returns the offset that follows it. */
  public long readPrefixedRecord(long offset, RecordReader target) {
    int length = Byte.toUnsignedInt(bytes.get(ValueLayout.JAVA_BYTE, offset));
    long start = offset + 1;
    if (length == LONG_LENGTH_MARKER) {
      length = Math.clamp(bytes.get(INT, start), 0, MAX_PREFIXED_RECORD_BYTES);
      start += Integer.BYTES;
    }
    copyRecord(start, length, target);
    return start + length + CHECKSUM_BYTES;
  }

  /** Copies the line at {@code offset} to {@code target}. */
  public void readLine(long offset, long[] target) {
    // Word by word: loads that follow a bulk copy wait until its stores have retired.
    long state = Checksums.createState(seed, offset);
    for (int i = 0; i < LINE_WORDS - 1; i++) {
      target[i] = bytes.get(LONG, offset + (long) i * Long.BYTES);
      state = Checksums.addWord(state, target[i]);
    }
    long lastWord = bytes.get(LONG, offset + LINE_BYTES - Long.BYTES);
    target[LINE_WORDS - 1] = lastWord;
    verifyLine(offset, state, lastWord);
  }

  /** Like {@link #readLine}, to the 64 bytes of {@code target} from {@code targetOffset}. */
  public void copyLine(long offset, byte[] target, int targetOffset) {
    long state = Checksums.createState(seed, offset);
    for (int i = 0; i < LINE_BYTES - Long.BYTES; i += Long.BYTES) {
      long word = bytes.get(LONG, offset + i);
      BitUtil.VH_LE_LONG.set(target, targetOffset + i, word);
      state = Checksums.addWord(state, word);
    }
    long lastWord = bytes.get(LONG, offset + LINE_BYTES - Long.BYTES);
    BitUtil.VH_LE_LONG.set(target, targetOffset + LINE_BYTES - Long.BYTES, lastWord);
    verifyLine(offset, state, lastWord);
  }

  private void verifyLine(long offset, long state, long lastWord) {
    if (Checksums.finishChecksum(state, (int) lastWord) != (int) (lastWord >>> Integer.SIZE)) {
      throw recordDamage(offset);
    }
  }

  /**
   * Loads lines, given by their indexes from {@code firstOffset}, with the cache misses overlapped.
   */
  public void touchLines(long firstOffset, int[] lines, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += touchByte(firstOffset + (long) lines[i] * LINE_BYTES);
    }
    Prefetch.consume(sum);
  }

  /** Returns an int that has no checksum. The caller must validate it against verified data. */
  public int readUncheckedInt(long offset) {
    return bytes.get(INT, offset);
  }

  /** Loads a cache line. The result has no meaning; see {@link Prefetch}. */
  public long touchByte(long offset) {
    return bytes.get(ValueLayout.JAVA_BYTE, offset);
  }

  /** Stops the replica, and returns the exception for the caller to throw. */
  public DamagedFileException recordDamage(long offset) {
    return damageRecorder.recordDamage(name, "the data at offset " + offset + " fails its check");
  }

  /**
   * Returns the records of {@link CheckedOutput#writeTrailer}. Each is valid until the iterator's
   * next call.
   */
  public Iterator<RecordReader> openTrailer() {
    long pointerOffset = bytes.byteSize() - CodecUtil.footerLength() - CHECKSUM_BYTES - Long.BYTES;
    return new AbstractIterator<>() {
      private final RecordReader record = new RecordReader();
      private long offset = readRecord(pointerOffset, Long.BYTES).readLong();

      @Override
      protected @Nullable RecordReader computeNext() {
        if (offset >= pointerOffset) {
          return endOfData();
        }
        offset = readPrefixedRecord(offset, record);
        return record;
      }
    };
  }

  /** Maps the pages of this file if it is entirely in the page cache. */
  public void prefaultPages() {
    if (bytes.isLoaded()) {
      bytes.load();
    }
  }

  /** Like {@link #readRecord}, into {@code target}. */
  public void copyRecord(long offset, int length, RecordReader target) {
    if (offset + length + Long.BYTES > bytes.byteSize()) {
      throw recordDamage(offset);
    }
    byte[] copy = target.resetBuffer(length);
    long state = Checksums.createState(seed, offset);
    int lastOffset = (length - 1) & -Long.BYTES;
    for (int i = 0; i < lastOffset; i += Long.BYTES) {
      long word = bytes.get(LONG, offset + i);
      BitUtil.VH_LE_LONG.set(copy, i, word);
      state = Checksums.addWord(state, word);
    }
    if (length > 0) {
      long word = Checksums.truncateWord(bytes.get(LONG, offset + lastOffset), length - lastOffset);
      BitUtil.VH_LE_LONG.set(copy, lastOffset, word);
      state = Checksums.addWord(state, word);
    }
    if (Checksums.finishChecksum(state, length) != bytes.get(INT, offset + length)) {
      throw recordDamage(offset);
    }
  }
}
