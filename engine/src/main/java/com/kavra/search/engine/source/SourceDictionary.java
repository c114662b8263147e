package com.kavra.search.engine.source;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.kavra.search.engine.leaf.ByteStringTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Compresses each source record by itself, so that a hit costs one short decode and not a block.
 *
 * <p>A record is cut into pieces: punctuation followed by a word, at most 15 bytes in all. A piece
 * in the dictionary becomes a 16-bit code, and other bytes are copied in runs. Decoding a code is
 * one 16-byte copy. See journal/source-store.md. Immutable.
 */
public final class SourceDictionary {
  /** The sample size past which training no longer improves the dictionary. */
  public static final int MAX_SAMPLE_BYTES = 16 << 20;

  /** A code from here on starts a run of {@code code - FIRST_RUN_CODE + 1} literal bytes. */
  static final int FIRST_RUN_CODE = 0xFF00;

  static final int MAX_RUN_LENGTH = 256;
  static final VarHandle CODE =
      MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);

  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int ENTRY_BYTES = 16;
  private static final int MAX_PIECE_LENGTH = ENTRY_BYTES - 1;

  /** Segments share a dictionary, and so its lines in the processor's cache. */
  private static final Interner<SourceDictionary> INSTANCES = Interners.newWeakInterner();

  /** For each code, the piece padded to 15 bytes, then its length. */
  private final byte[] entries;

  private final int sampleBytes;

  private SourceDictionary(byte[] entries, int sampleBytes) {
    this.entries = entries;
    this.sampleBytes = sampleBytes;
  }

  /** Returns the dictionary of the most frequent pieces of {@code sampleRecords}. */
  public static SourceDictionary train(Iterable<byte[]> sampleRecords) {
    ByteStringTable pieces = new ByteStringTable();
    IntArrayList counts = new IntArrayList();
    int sampleBytes = 0;
    for (byte[] sample : sampleRecords) {
      int length = Math.min(sample.length, MAX_SAMPLE_BYTES - sampleBytes);
      sampleBytes += length;
      for (int start = 0, end; start < length; start = end) {
        end = findPieceEnd(sample, start);
        int id = pieces.add(sample, start, end - start);
        counts.size(pieces.getCount());
        counts.elements()[id]++;
      }
    }
    IntArrayList ids = new IntArrayList();
    for (int id = 0; id < counts.size(); id++) {
      if (counts.getInt(id) > 1) {
        ids.add(id);
      }
    }
    ids.sort((first, second) -> Integer.compare(counts.getInt(second), counts.getInt(first)));
    byte[] entries = new byte[Math.min(ids.size(), FIRST_RUN_CODE) * ENTRY_BYTES];
    BytesRef piece = new BytesRef();
    for (int offset = 0; offset < entries.length; offset += ENTRY_BYTES) {
      pieces.get(ids.getInt(offset / ENTRY_BYTES), piece);
      System.arraycopy(piece.bytes, piece.offset, entries, offset, piece.length);
      entries[offset + MAX_PIECE_LENGTH] = (byte) piece.length;
    }
    return INSTANCES.intern(new SourceDictionary(entries, sampleBytes));
  }

  /** Inverts {@link #writeTo}. */
  public static SourceDictionary readFrom(DataInput input) throws IOException {
    int sampleBytes = input.readVInt();
    byte[] entries = new byte[input.readVInt() * ENTRY_BYTES];
    for (int offset = 0; offset < entries.length; offset += ENTRY_BYTES) {
      byte length = input.readByte();
      input.readBytes(entries, offset, length);
      entries[offset + MAX_PIECE_LENGTH] = length;
    }
    return INSTANCES.intern(new SourceDictionary(entries, sampleBytes));
  }

  public void writeTo(DataOutput output) throws IOException {
    output.writeVInt(sampleBytes);
    output.writeVInt(entries.length / ENTRY_BYTES);
    for (int offset = 0; offset < entries.length; offset += ENTRY_BYTES) {
      output.writeByte(entries[offset + MAX_PIECE_LENGTH]);
      output.writeBytes(entries, offset, entries[offset + MAX_PIECE_LENGTH]);
    }
  }

  /** Returns the size of the sample that this dictionary was trained on. */
  public int getSampleBytes() {
    return sampleBytes;
  }

  public SourceCompressor createCompressor() {
    ByteStringTable codes = new ByteStringTable();
    for (int offset = 0; offset < entries.length; offset += ENTRY_BYTES) {
      codes.add(entries, offset, entries[offset + MAX_PIECE_LENGTH]);
    }
    return new SourceCompressor(codes);
  }

  /** Returns the {@code recordLength} bytes that {@code compressed} stands for. */
  public byte[] decompress(byte[] compressed, int recordLength) {
    byte[] output = new byte[recordLength];
    int outputOffset = 0;
    for (int offset = 0; offset < compressed.length; ) {
      int code = (char) CODE.get(compressed, offset);
      offset += Character.BYTES;
      int length;
      if (code >= FIRST_RUN_CODE) {
        length = code - FIRST_RUN_CODE + 1;
        System.arraycopy(compressed, offset, output, outputOffset, length);
        offset += length;
      } else if (outputOffset + ENTRY_BYTES <= recordLength) {
        // Copies the padding too, which the next piece overwrites.
        long secondWord = (long) WORD.get(entries, code * ENTRY_BYTES + Long.BYTES);
        WORD.set(output, outputOffset, (long) WORD.get(entries, code * ENTRY_BYTES));
        WORD.set(output, outputOffset + Long.BYTES, secondWord);
        length = (int) (secondWord >>> (Long.SIZE - Byte.SIZE));
      } else {
        length = entries[code * ENTRY_BYTES + MAX_PIECE_LENGTH];
        System.arraycopy(entries, code * ENTRY_BYTES, output, outputOffset, length);
      }
      outputOffset += length;
    }
    return output;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SourceDictionary that
        && sampleBytes == that.sampleBytes
        && Arrays.equals(entries, that.entries);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(entries);
  }

  /** Returns the end of the piece that begins at {@code start}. */
  static int findPieceEnd(byte[] bytes, int start) {
    int limit = Math.min(bytes.length, start + MAX_PIECE_LENGTH);
    int end = start;
    while (end < limit && !isWordByte(bytes[end])) {
      end++;
    }
    while (end < limit && isWordByte(bytes[end])) {
      end++;
    }
    return end;
  }

  /** Letters, and the bytes of characters outside ASCII. */
  private static boolean isWordByte(byte value) {
    return (value & 0xC0) != 0;
  }
}
