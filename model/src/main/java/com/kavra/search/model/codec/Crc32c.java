package com.kavra.search.model.codec;

import java.util.zip.CRC32C;

/** The CRC-32C of a byte array, as stored and wire formats hold it. */
public final class Crc32c {
  private Crc32c() {}

  public static int computeChecksum(byte[] bytes) {
    return computeChecksum(bytes, 0, bytes.length);
  }

  public static int computeChecksum(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }
}
