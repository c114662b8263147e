package com.kavra.search.engine.postings.file;

import com.kavra.search.engine.io.FileFormat;
import java.io.Closeable;
import java.io.IOException;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.BitUtil;

/**
 * Writes a {@link CheckedFile}. It encodes into an array of its own, because an {@link IndexOutput}
 * costs several calls a value. Not thread-safe.
 */
public final class CheckedOutput implements Closeable {
  private static final int BUFFER_BYTES = 32 << 10;

  private final IndexOutput output;
  private final long seed = ThreadLocalRandom.current().nextLong();

  /** Has room past {@link #BUFFER_BYTES} for one more word. */
  private final byte[] buffer = new byte[BUFFER_BYTES + Long.BYTES];

  private int length = Long.BYTES;

  public CheckedOutput(Directory directory, String name, FileFormat format) throws IOException {
    output = format.createOutput(directory, name);
    BitUtil.VH_LE_LONG.set(buffer, 0, seed);
  }

  /** Returns the offset of the next byte from the start of the file. */
  public long getOffset() {
    return output.getFilePointer() + length;
  }

  /** Writes the content of {@code record}, and clears it. */
  public void writeRecord(RecordWriter record) throws IOException {
    int recordLength = record.getLength();
    long state = Checksums.createState(seed, getOffset());
    for (int i = 0; i < recordLength; i += Long.BYTES) {
      long word = Checksums.truncateWord(record.getWord(i), recordLength - i);
      writeLowBytes(word, Math.min(recordLength - i, Long.BYTES));
      state = Checksums.addWord(state, word);
    }
    writeUncheckedInt(Checksums.finishChecksum(state, recordLength));
    record.clear();
  }

  /** Like {@link #writeRecord}, for a reader that does not know the length. */
  public void writePrefixedRecord(RecordWriter record) throws IOException {
    writeLowBytes(Math.min(record.getLength(), CheckedFile.LONG_LENGTH_MARKER), 1);
    if (record.getLength() >= CheckedFile.LONG_LENGTH_MARKER) {
      writeUncheckedInt(record.getLength());
    }
    writeRecord(record);
  }

  /** Pads the file to a line, and writes the first 480 bits of {@code words} as that line. */
  public void writeLine(long[] words) throws IOException {
    long offset = CheckedFile.alignToLine(getOffset());
    for (int padding = (int) (offset - getOffset()); padding > 0; padding -= Long.BYTES) {
      writeLowBytes(0, Math.min(padding, Long.BYTES));
    }
    long state = Checksums.createState(seed, offset);
    for (int i = 0; i < CheckedFile.LINE_WORDS - 1; i++) {
      writeLowBytes(words[i], Long.BYTES);
      state = Checksums.addWord(state, words[i]);
    }
    int lastBits = (int) words[CheckedFile.LINE_WORDS - 1];
    writeUncheckedInt(lastBits);
    writeUncheckedInt(Checksums.finishChecksum(state, lastBits));
  }

  public void writeUncheckedInt(int value) throws IOException {
    writeLowBytes(value, Integer.BYTES);
  }

  /** Completes the file. Without it, {@link #close} leaves the file unreadable. */
  public void finishFile() throws IOException {
    flushBuffer();
    CodecUtil.writeFooter(output);
  }

  @Override
  public void close() throws IOException {
    output.close();
  }

  private void writeLowBytes(long value, int byteCount) throws IOException {
    BitUtil.VH_LE_LONG.set(buffer, length, value);
    length += byteCount;
    if (length >= BUFFER_BYTES) {
      flushBuffer();
    }
  }

  private void flushBuffer() throws IOException {
    output.writeBytes(buffer, length);
    length = 0;
  }
}
