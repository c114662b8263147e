package com.kavra.search.engine.segment;

import java.io.IOException;
import java.util.zip.CRC32C;
import org.apache.lucene.store.DataOutput;

/** Appends one stored record to a source file, and computes its checksum. Not thread-safe. */
final class RecordOutput extends DataOutput {
  private final DataOutput file;
  private final CRC32C checksum = new CRC32C();
  private int length;

  RecordOutput(DataOutput file) {
    this.file = file;
  }

  @Override
  public void writeByte(byte value) throws IOException {
    file.writeByte(value);
    checksum.update(value);
    length++;
  }

  @Override
  public void writeBytes(byte[] bytes, int offset, int count) throws IOException {
    file.writeBytes(bytes, offset, count);
    checksum.update(bytes, offset, count);
    length += count;
  }

  int getLength() {
    return length;
  }

  int getChecksum() {
    return (int) checksum.getValue();
  }
}
