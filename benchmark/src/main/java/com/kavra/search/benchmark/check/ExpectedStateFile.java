package com.kavra.search.benchmark.check;

import static com.kavra.search.benchmark.check.ExpectedState.INTS_PER_ROW;

import com.kavra.search.benchmark.workload.Corpus;
import com.kavra.search.benchmark.workload.ListingGenerator;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;

/**
 * Stores the written rows of a settled {@link ExpectedState}, so that a later run can reuse the
 * loaded index.
 */
public final class ExpectedStateFile {
  /** Changes with the row layout, and whenever the listing generator's output does. */
  private static final int FORMAT_VERSION = 3;

  private static final int END_OF_ROWS = -1;
  private static final int BUFFER_BYTES = 1 << 18;

  private ExpectedStateFile() {}

  public static void writeState(ExpectedState state, Path file) throws IOException {
    CRC32 checksum = new CRC32();
    try (DataOutputStream output =
        new DataOutputStream(
            new CheckedOutputStream(
                new BufferedOutputStream(Files.newOutputStream(file), BUFFER_BYTES), checksum))) {
      Corpus corpus = state.getListings().getCorpus();
      output.writeInt(FORMAT_VERSION);
      output.writeLong(corpus.seed());
      output.writeInt(corpus.listingCount());
      output.writeInt(corpus.descriptionPercent());
      output.writeInt(corpus.shareCount());
      output.writeInt(state.getListings().getShareIndex());
      output.writeInt(state.getRowCount());
      ByteBuffer cells = ByteBuffer.allocate(INTS_PER_ROW * Integer.BYTES);
      for (int row = 0; row < state.getRowCount(); row++) {
        if (state.isWritten(row)) {
          cells.asIntBuffer().put(state.getCells(), row * INTS_PER_ROW, INTS_PER_ROW);
          output.writeInt(row);
          output.write(cells.array());
        }
      }
      output.writeInt(END_OF_ROWS);
      output.writeLong(checksum.getValue());
    }
  }

  public static ExpectedState readState(Path file) throws IOException {
    CRC32 checksum = new CRC32();
    try (DataInputStream input =
        new DataInputStream(
            new CheckedInputStream(
                new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES), checksum))) {
      int version = input.readInt();
      if (version != FORMAT_VERSION) {
        throw new IOException(
            "%s has format version %d, expected %d".formatted(file, version, FORMAT_VERSION));
      }
      Corpus corpus =
          new Corpus(input.readLong(), input.readInt(), input.readInt(), input.readInt());
      ExpectedState state =
          new ExpectedState(new ListingGenerator(corpus, input.readInt()), input.readInt());
      ByteBuffer cells = ByteBuffer.allocate(INTS_PER_ROW * Integer.BYTES);
      for (int row = input.readInt(); row != END_OF_ROWS; row = input.readInt()) {
        input.readFully(cells.array());
        cells.asIntBuffer().get(state.getCells(), row * INTS_PER_ROW, INTS_PER_ROW);
      }
      if (checksum.getValue() != input.readLong()) {
        throw new IOException(file + " does not match its checksum");
      }
      return state;
    }
  }
}
