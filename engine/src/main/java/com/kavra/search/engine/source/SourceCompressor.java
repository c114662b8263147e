package com.kavra.search.engine.source;

import com.kavra.search.engine.leaf.ByteStringTable;
import java.io.IOException;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.ArrayUtil;

/** Encodes records with one {@link SourceDictionary}. Not thread-safe. */
public final class SourceCompressor {
  /** A 1-byte literal and a 1-byte piece, alternating, take 5 bytes for every 2. */
  private static final int MAX_EXPANSION = 3;

  private final ByteStringTable codes;
  private byte[] buffer = new byte[0];
  private int size;

  SourceCompressor(ByteStringTable codes) {
    this.codes = codes;
  }

  /** Writes the compressed form of {@code sourceRecord}. */
  public void compress(byte[] sourceRecord, DataOutput output) throws IOException {
    buffer = ArrayUtil.growNoCopy(buffer, sourceRecord.length * MAX_EXPANSION);
    size = 0;
    int runStart = 0;
    for (int start = 0, end; start < sourceRecord.length; start = end) {
      end = SourceDictionary.findPieceEnd(sourceRecord, start);
      int code = codes.find(sourceRecord, start, end - start);
      if (code != ByteStringTable.NOT_FOUND) {
        appendRuns(sourceRecord, runStart, start);
        appendCode(code);
        runStart = end;
      }
    }
    appendRuns(sourceRecord, runStart, sourceRecord.length);
    output.writeBytes(buffer, size);
  }

  private void appendRuns(byte[] sourceRecord, int start, int end) {
    for (int offset = start; offset < end; offset += SourceDictionary.MAX_RUN_LENGTH) {
      int length = Math.min(end - offset, SourceDictionary.MAX_RUN_LENGTH);
      appendCode(SourceDictionary.FIRST_RUN_CODE + length - 1);
      System.arraycopy(sourceRecord, offset, buffer, size, length);
      size += length;
    }
  }

  private void appendCode(int code) {
    SourceDictionary.CODE.set(buffer, size, (char) code);
    size += Character.BYTES;
  }
}
