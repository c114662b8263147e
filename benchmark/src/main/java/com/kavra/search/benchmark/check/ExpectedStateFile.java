package com.kavra.search.benchmark.check;

import com.kavra.search.benchmark.workload.ListingGenerator;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** Stores a settled {@link ExpectedState}, so that a later run can reuse the loaded index. */
public final class ExpectedStateFile {
  /** Changes with the row layout, and whenever the listing generator's output does. */
  private static final int FORMAT_VERSION = 2;

  private static final int CHUNK_INTS = 1 << 16;

  private ExpectedStateFile() {}

  public static void writeState(ExpectedState state, Path file) throws IOException {
    GZIPOutputStream compressed =
        new GZIPOutputStream(Files.newOutputStream(file), CHUNK_INTS) {
          {
            def.setLevel(Deflater.BEST_SPEED);
          }
        };
    try (DataOutputStream output = new DataOutputStream(compressed)) {
      output.writeInt(FORMAT_VERSION);
      output.writeLong(state.getListings().getSeed());
      output.writeInt(state.getListings().getListingCount());
      int[] cells = state.getCells();
      ByteBuffer chunk = ByteBuffer.allocate(CHUNK_INTS * Integer.BYTES);
      for (int start = 0; start < cells.length; start += CHUNK_INTS) {
        int length = Math.min(CHUNK_INTS, cells.length - start);
        chunk.asIntBuffer().put(cells, start, length);
        output.write(chunk.array(), 0, length * Integer.BYTES);
      }
    }
  }

  public static ExpectedState readState(Path file) throws IOException {
    try (DataInputStream input =
        new DataInputStream(new GZIPInputStream(Files.newInputStream(file), CHUNK_INTS))) {
      int version = input.readInt();
      if (version != FORMAT_VERSION) {
        throw new IOException(
            "%s has format version %d, expected %d".formatted(file, version, FORMAT_VERSION));
      }
      ExpectedState state =
          new ExpectedState(new ListingGenerator(input.readLong(), input.readInt()));
      int[] cells = state.getCells();
      ByteBuffer chunk = ByteBuffer.allocate(CHUNK_INTS * Integer.BYTES);
      for (int start = 0; start < cells.length; start += CHUNK_INTS) {
        int length = Math.min(CHUNK_INTS, cells.length - start);
        input.readFully(chunk.array(), 0, length * Integer.BYTES);
        chunk.asIntBuffer().get(cells, start, length);
      }
      // Reading to the end also verifies the gzip checksum.
      if (input.read() != -1) {
        throw new IOException(file + " has bytes after the last row");
      }
      return state;
    }
  }
}
