package com.kavra.search.engine.segment;

import com.kavra.search.engine.io.DamageRecorder;
import com.kavra.search.engine.io.DamagedFileException;
import com.kavra.search.engine.io.FileFormat;
import com.kavra.search.engine.io.Prefetch;
import com.kavra.search.engine.leaf.WorkingDirectory;
import com.kavra.search.engine.segment.DocumentRow.StoredRecord;
import com.kavra.search.model.codec.Crc32c;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.zip.CRC32C;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.store.DataAccessHint;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.RandomAccessInput;
import org.apache.lucene.util.IOUtils;

/**
 * Positional reads of a memory-mapped file, with offsets that count from the end of its header.
 * Thread-safe, because a mapped input's positional reads keep no state.
 */
record MappedFile(
    String name, IndexInput input, RandomAccessInput body, DamageRecorder damageRecorder)
    implements Closeable {
  private static final int PAGE_BYTES = 4 << 10;

  /**
   * Maps a file.
   *
   * @param hints with {@link DataAccessHint#RANDOM} a page fault loads no further pages; with
   *     {@link DataAccessHint#SEQUENTIAL} it loads many. With either, the kernel evicts the pages
   *     before those of the inverted index.
   */
  static MappedFile open(
      WorkingDirectory directory, String fileName, FileFormat format, DataAccessHint... hints)
      throws IOException {
    IndexInput input =
        directory.getDirectory().openInput(fileName, IOContext.DEFAULT.withHints(hints));
    try {
      format.checkHeader(input);
      long start = input.getFilePointer();
      return new MappedFile(
          fileName,
          input,
          input.randomAccessSlice(start, input.length() - start),
          directory.getDamageRecorder());
    } catch (IOException | RuntimeException e) {
      IOUtils.closeWhileHandlingException(input);
      throw e;
    }
  }

  /** Returns the size of the file between its header and its footer. */
  long getBodyBytes() {
    return body.length() - CodecUtil.footerLength();
  }

  /** Maps the pages now instead of at their first use, if all of them are in the page cache. */
  void prefaultPages() {
    if (input.isLoaded().orElse(false)) {
      long sum = 0;
      for (long offset = 0; offset < body.length(); offset += PAGE_BYTES) {
        sum += readUnsignedByte(offset);
      }
      Prefetch.consume(sum);
    }
  }

  int readUnsignedByte(long offset) {
    try {
      return Byte.toUnsignedInt(body.readByte(offset));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  int readInt(long offset) {
    try {
      return body.readInt(offset);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  long readLong(long offset) {
    try {
      return body.readLong(offset);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Copies {@code length} bytes to the start of {@code target}. */
  void readBytes(long offset, byte[] target, int length) {
    try {
      body.readBytes(offset, target, 0, length);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Copies a record of this source file to the start of {@code target}, and verifies the copy. */
  void readRecord(StoredRecord stored, byte[] target) {
    readBytes(stored.offset(), target, stored.length());
    if (Crc32c.computeChecksum(target, 0, stored.length()) != stored.checksum()) {
      throw recordDamage(stored.offset());
    }
  }

  /**
   * Copies a record of this source file through {@code buffer}, and then verifies what it wrote.
   */
  void copyRecord(StoredRecord stored, RecordOutput output, byte[] buffer) throws IOException {
    for (int start = 0; start < stored.length(); start += buffer.length) {
      int length = Math.min(buffer.length, stored.length() - start);
      readBytes(stored.offset() + start, buffer, length);
      output.writeBytes(buffer, length);
    }
    if (output.getChecksum() != stored.checksum()) {
      throw recordDamage(stored.offset());
    }
  }

  /**
   * Returns the first {@code length} bytes of a record, and verifies all of it in bounded memory.
   */
  byte[] readRecordPrefix(StoredRecord stored, int length) {
    byte[] prefix = new byte[length];
    readBytes(stored.offset(), prefix, length);
    CRC32C checksum = new CRC32C();
    checksum.update(prefix);
    byte[] buffer = new byte[Math.min(stored.length() - length, PAGE_BYTES)];
    for (int start = length; start < stored.length(); start += buffer.length) {
      int count = Math.min(buffer.length, stored.length() - start);
      readBytes(stored.offset() + start, buffer, count);
      checksum.update(buffer, 0, count);
    }
    if ((int) checksum.getValue() != stored.checksum()) {
      throw recordDamage(stored.offset());
    }
    return prefix;
  }

  /** Records that the data at {@code offset} failed its checksum. The caller throws the result. */
  DamagedFileException recordDamage(long offset) {
    return damageRecorder.recordDamage(name, "checksum mismatch at offset " + offset);
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
