package com.kavra.search.replication.raft.storage;

import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Crc32c;
import com.kavra.search.replication.CorruptLogException;
import com.kavra.search.replication.UnsupportedFormatException;
import java.nio.file.Path;

/** CRC-32C checksums, and small blocks laid out as magic, version, content and checksum. */
final class Checksums {
  static final int BLOCK_OVERHEAD_BYTES = 3 * Integer.BYTES;

  private static final int FORMAT_VERSION = 1;

  private Checksums() {}

  static BinaryWriter startBlock(int magic) {
    return new BinaryWriter().writeInt(magic).writeInt(FORMAT_VERSION);
  }

  static byte[] finishBlock(BinaryWriter block) {
    return block
        .writeInt(Crc32c.computeChecksum(block.getBuffer(), 0, block.getSize()))
        .toByteArray();
  }

  /** Returns a reader of the content of the block in the first {@code length} bytes. */
  static BinaryReader openBlock(Path file, int magic, byte[] bytes, int length) {
    int checksumOffset = length - Integer.BYTES;
    if (length < BLOCK_OVERHEAD_BYTES
        || length > bytes.length
        || new BinaryReader(bytes, checksumOffset, Integer.BYTES).readInt()
            != Crc32c.computeChecksum(bytes, 0, checksumOffset)) {
      throw new CorruptLogException("checksum mismatch in the header of " + file);
    }
    BinaryReader reader = new BinaryReader(bytes, 0, checksumOffset);
    if (reader.readInt() != magic) {
      throw new CorruptLogException(file + " has the header of another kind of file");
    }
    int version = reader.readInt();
    if (version != FORMAT_VERSION) {
      throw new UnsupportedFormatException(file.toString(), version);
    }
    return reader;
  }
}
