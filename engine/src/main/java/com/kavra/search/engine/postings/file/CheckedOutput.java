package com.kavra.search.engine.postings.file;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.kavra.search.engine.io.FileFormat;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IndexOutput;

/** Writes a {@link CheckedFile}. Not thread-safe. */
public final class CheckedOutput implements Closeable {
  /** The size from which a {@link UnitBuffer} is worth the calls that write it. */
  public static final int BUFFER_BYTES = 64 << 10;

  private final IndexOutput output;
  private final long seed = ThreadLocalRandom.current().nextLong();
  private final UnitBuffer pendingRecords = new UnitBuffer();

  public CheckedOutput(Directory directory, String name, FileFormat format) throws IOException {
    output = format.createOutput(directory, name);
    pendingRecords.writeLowBytes(seed, Long.BYTES);
  }

  /** Returns the offset of the next byte from the start of the file. */
  public long getOffset() {
    return output.getFilePointer() + pendingRecords.getOffset();
  }

  /** Writes the content of {@code record}, and clears it. */
  public void writeRecord(RecordWriter record) throws IOException {
    pendingRecords.writeRecord(record);
    if (pendingRecords.getOffset() >= BUFFER_BYTES) {
      pendingRecords.flushTo(output, seed);
    }
  }

  /** Like {@link #writeRecord}, for a reader that does not know the length. */
  public void writePrefixedRecord(RecordWriter record) throws IOException {
    pendingRecords.writeLengthPrefix(record);
    writeRecord(record);
  }

  /** Writes a record for each of {@code values}, as the last content of the file. */
  public <T> void writeTrailer(List<T> values, BiConsumer<T, RecordWriter> encoder)
      throws IOException {
    long firstOffset = getOffset();
    RecordWriter record = new RecordWriter();
    for (T value : values) {
      encoder.accept(value, record);
      writePrefixedRecord(record);
    }
    record.writeLong(firstOffset);
    writeRecord(record);
  }

  /**
   * Pads the file to a line, writes the content of {@code units}, and clears it.
   *
   * @return the offset of that content in the file
   */
  @CanIgnoreReturnValue
  public long writeUnits(UnitBuffer units) throws IOException {
    long offset = CheckedFile.alignToLine(getOffset());
    pendingRecords.writePadding((int) (offset - getOffset()));
    pendingRecords.flushTo(output, seed);
    units.flushTo(output, seed);
    return offset;
  }

  /** Completes the file. Without it, {@link #close} leaves the file unreadable. */
  public void finishFile() throws IOException {
    pendingRecords.flushTo(output, seed);
    CodecUtil.writeFooter(output);
  }

  @Override
  public void close() throws IOException {
    output.close();
  }
}
