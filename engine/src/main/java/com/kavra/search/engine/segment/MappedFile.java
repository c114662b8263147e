package com.kavra.search.engine.segment;

import com.kavra.search.engine.io.DamageRecorder;
import com.kavra.search.engine.io.DamagedFileException;
import com.kavra.search.engine.io.FileFormat;
import com.kavra.search.engine.leaf.ReadBatch;
import com.kavra.search.engine.leaf.WorkingDirectory;
import com.kavra.search.engine.segment.DocumentRow.StoredRecord;
import com.kavra.search.model.codec.Crc32c;
import com.kavra.search.scheduler.PageCache;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.util.zip.CRC32C;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;

/**
 * Positional reads of a memory-mapped file, with offsets that count from the end of its header.
 * Thread-safe.
 *
 * @param mapping the whole file
 * @param body the part of it after the header
 */
public record MappedFile(
    String name, MemorySegment mapping, MemorySegment body, DamageRecorder damageRecorder) {
  private static final int PAGE_BYTES = 4 << 10;
  private static final ValueLayout.OfInt INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  private static final ValueLayout.OfLong LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  /** Maps a file until {@code arena} is closed. */
  public static MappedFile open(
      WorkingDirectory directory, String fileName, FileFormat format, Arena arena)
      throws IOException {
    try (IndexInput header = directory.getDirectory().openInput(fileName, IOContext.READONCE);
        FileChannel channel =
            FileChannel.open(directory.getDirectory().getDirectory().resolve(fileName))) {
      format.checkHeader(header);
      MemorySegment mapping = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
      return new MappedFile(
          fileName,
          mapping,
          mapping.asSlice(header.getFilePointer()),
          directory.getDamageRecorder());
    }
  }

  void adviseAccess(PageCache.Advice advice) {
    PageCache.adviseRange(mapping, 0, mapping.byteSize(), advice);
  }

  /** Returns the size of the file between its header and its footer. */
  public long getBodyBytes() {
    return body.byteSize() - CodecUtil.footerLength();
  }

  /** Maps the pages now instead of at their first use, if all of them are in the page cache. */
  void prefaultPages() {
    if (mapping.isLoaded()) {
      mapping.load();
    }
  }

  int readUnsignedByte(long offset) {
    return Byte.toUnsignedInt(body.get(ValueLayout.JAVA_BYTE, offset));
  }

  public int readInt(long offset) {
    return body.get(INT, offset);
  }

  public long readLong(long offset) {
    return body.get(LONG, offset);
  }

  /** Copies {@code length} bytes to the start of {@code target}. */
  public void readBytes(long offset, byte[] target, int length) {
    MemorySegment.copy(body, ValueLayout.JAVA_BYTE, offset, target, 0, length);
  }

  /** Adds a record of this source file to {@code batch}. */
  void addRecordTo(ReadBatch batch, StoredRecord stored) {
    batch.addRange(
        mapping, mapping.byteSize() - body.byteSize() + stored.offset(), stored.length());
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
}
