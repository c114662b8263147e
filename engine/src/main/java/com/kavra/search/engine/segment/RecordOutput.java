package com.kavra.search.engine.segment;

import java.io.IOException;
import java.util.zip.CRC32C;
import org.apache.lucene.store.DataOutput;

/** Appends one stored record to a source file, and computes its checksum. Not thread-safe. */
final class RecordOutput extends DataOutput {
  private final DataOutput file;
  private final int fileNumber;
  private final long fileOffset;
  private final CRC32C checksum = new CRC32C();
  private int length;

  RecordOutput(DataOutput file, int fileNumber, long fileOffset) {
    this.file = file;
    this.fileNumber = fileNumber;
    this.fileOffset = fileOffset;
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

  DocumentRow.StoredRecord toStoredRecord() {
    return new DocumentRow.StoredRecord(fileNumber, fileOffset, length, getChecksum());
  }

  int getChecksum() {
    return (int) checksum.getValue();
  }
}
