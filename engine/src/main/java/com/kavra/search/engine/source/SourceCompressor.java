package com.kavra.search.engine.source;

import static com.kavra.search.engine.source.SourceDictionary.FIRST_PIECE_CODE;
import static com.kavra.search.engine.source.SourceDictionary.MAX_PIECE_LENGTH;

import com.kavra.search.engine.leaf.ByteStringBatch;
import com.kavra.search.engine.leaf.ByteStringTable;
import java.io.IOException;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;

/** Encodes records with one {@link SourceDictionary}. Not thread-safe. */
public final class SourceCompressor {
  private final ByteStringTable pieces;
  private final ByteStringBatch batch = new ByteStringBatch();
  private byte[] codes = new byte[0];
  private byte[] literals = new byte[0];
  private int codesLength;
  private int literalsLength;

  /** The length of the literal that the last code stands for, or 0 if it stands for a piece. */
  private int openLiteralLength;

  SourceCompressor(ByteStringTable pieces) {
    this.pieces = pieces;
  }

  /** Writes the number of code bytes, the codes, then the literal bytes. */
  public void compress(BytesRef sourceRecord, DataOutput output) throws IOException {
    codes = ArrayUtil.growNoCopy(codes, sourceRecord.length * Short.BYTES);
    literals = ArrayUtil.growNoCopy(literals, sourceRecord.length);
    codesLength = 0;
    literalsLength = 0;
    openLiteralLength = 0;
    int end = sourceRecord.offset + sourceRecord.length;
    for (int start = sourceRecord.offset; start < end; ) {
      SourceDictionary.splitPieces(sourceRecord.bytes, start, end, batch);
      pieces.findAll(batch);
      for (int i = 0; i < batch.getCount(); i++) {
        if (batch.getId(i) == ByteStringTable.NOT_FOUND) {
          appendLiteral(sourceRecord.bytes, start, batch.getLength(i));
        } else {
          appendCode(FIRST_PIECE_CODE + batch.getId(i));
          openLiteralLength = 0;
        }
        start += batch.getLength(i);
      }
    }
    output.writeInt(codesLength);
    output.writeBytes(codes, codesLength);
    output.writeBytes(literals, literalsLength);
  }

  private void appendLiteral(byte[] sourceRecord, int start, int length) {
    System.arraycopy(sourceRecord, start, literals, literalsLength, length);
    literalsLength += length;
    if (openLiteralLength > 0 && openLiteralLength + length <= MAX_PIECE_LENGTH) {
      codesLength -= Short.BYTES;
      openLiteralLength += length;
    } else {
      openLiteralLength = length;
    }
    appendCode(openLiteralLength);
  }

  private void appendCode(int code) {
    BitUtil.VH_LE_SHORT.set(codes, codesLength, (short) code);
    codesLength += Short.BYTES;
  }
}
