package com.kavra.search.engine.vector;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Suppliers;
import com.kavra.search.model.ModelIds;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.function.Supplier;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.store.DataInput;

/**
 * The <em>cells</em> of an inverted file: centroids that are grouped under fewer parents. A cell
 * has an entry against its parent, so it is found by the same scan as a document. Immutable and
 * thread-safe.
 */
public final class Codebook {
  /** A cell's number takes 20 bits. */
  public static final int MAX_CELL_COUNT = 1 << 20;

  private static final int FORMAT_VERSION = 1;

  /**
   * What the training has measured.
   *
   * @param vectorCount the vectors that the index had
   * @param distortion the mean squared distance of a vector outside the sample to its first cell
   * @param gain with {@code offset}, turns the similarity of a centroid into a limit for its cell.
   *     See {@link CellRanking}.
   */
  public record Calibration(long vectorCount, float distortion, float gain, float offset) {}

  private final RowFormat format;
  private final Centroids parents;
  private final Centroids cells;

  /** The first cell of each parent, and then the number of cells. */
  private final int[] parentStarts;

  /** By cell, how much further its rows are from its centroid than in the mean cell. */
  private final float[] excessRadii;

  private final Calibration calibration;
  private final EntryTable cellEntries;
  private final Supplier<Long> id = Suppliers.memoize(() -> ModelIds.computeId(encode()));

  Codebook(
      RowFormat format,
      Centroids parents,
      Centroids cells,
      int[] parentStarts,
      float[] excessRadii,
      Calibration calibration) {
    this.excessRadii = excessRadii;
    this.format = format;
    this.parents = parents;
    this.cells = cells;
    this.parentStarts = parentStarts;
    this.calibration = calibration;
    int[] entry = new int[EntryEncoder.countWords(format)];
    byte[] blocks =
        new byte[Math.toIntExact(EntryTable.computeBytes(cells.getCount(), entry.length))];
    DecodedRow centroid = new DecodedRow(format);
    for (int parent = 0; parent < parents.getCount(); parent++) {
      for (int cell = parentStarts[parent]; cell < parentStarts[parent + 1]; cell++) {
        EntryEncoder.encodeEntry(
            cells.decodeRow(cell, centroid),
            parents.getRows(),
            parents.getOffset(parent),
            cell,
            entry);
        EntryTable.setEntry(blocks, cell, entry);
      }
    }
    cellEntries = EntryTable.copyBlocks(blocks, entry.length);
  }

  /** Inverts {@link #encode}. The caller has compared {@code bytes} with their id. */
  public static Codebook decode(byte[] bytes) {
    try {
      DataInput input = new ByteArrayDataInput(bytes);
      int version = input.readVInt();
      checkState(
          version == FORMAT_VERSION, "the codebook has the unknown format version %s", version);
      RowFormat format = RowFormat.readFrom(input);
      Calibration calibration =
          new Calibration(input.readVLong(), readFloat(input), readFloat(input), readFloat(input));
      int[] parentStarts = new int[input.readVInt()];
      input.readInts(parentStarts, 0, parentStarts.length);
      Centroids parents = new Centroids(format, parentStarts.length - 1);
      Centroids cells = new Centroids(format, parentStarts[parentStarts.length - 1]);
      input.readBytes(parents.getRows(), 0, parents.getRows().length);
      input.readBytes(cells.getRows(), 0, cells.getRows().length);
      float[] excessRadii = new float[cells.getCount()];
      input.readFloats(excessRadii, 0, excessRadii.length);
      return new Codebook(format, parents, cells, parentStarts, excessRadii, calibration);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public byte[] encode() {
    ByteBuffersDataOutput output = new ByteBuffersDataOutput();
    try {
      output.writeVInt(FORMAT_VERSION);
      format.writeTo(output);
      output.writeVLong(calibration.vectorCount);
      output.writeInt(Float.floatToRawIntBits(calibration.distortion));
      output.writeInt(Float.floatToRawIntBits(calibration.gain));
      output.writeInt(Float.floatToRawIntBits(calibration.offset));
      output.writeVInt(parentStarts.length);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Arrays.stream(parentStarts).forEach(output::writeInt);
    output.writeBytes(parents.getRows());
    output.writeBytes(cells.getRows());
    for (float radius : excessRadii) {
      output.writeInt(Float.floatToRawIntBits(radius));
    }
    return output.toArrayCopy();
  }

  /** Returns the checksum of {@link #encode}. The first call computes it. */
  public long getId() {
    return id.get();
  }

  public RowFormat getFormat() {
    return format;
  }

  public int getCellCount() {
    return cells.getCount();
  }

  public Calibration getCalibration() {
    return calibration;
  }

  public long getMemoryBytes() {
    return parents.getRows().length
        + cells.getRows().length
        + (long) Float.BYTES * excessRadii.length
        + cellEntries.blocks().byteSize();
  }

  /** Sets {@code entry} to that of {@code vector} in {@code cell}. */
  public void encodeEntry(DecodedRow vector, int cell, int payload, int[] entry) {
    EntryEncoder.encodeEntry(vector, cells.getRows(), cells.getOffset(cell), payload, entry);
  }

  Codebook withCalibration(Calibration newCalibration) {
    return new Codebook(format, parents, cells, parentStarts, excessRadii, newCalibration);
  }

  Codebook withExcessRadii(float[] radii) {
    return new Codebook(format, parents, cells, parentStarts, radii, calibration);
  }

  float[] getExcessRadii() {
    return excessRadii;
  }

  Centroids getParents() {
    return parents;
  }

  Centroids getCells() {
    return cells;
  }

  /** Returns the first cell of {@code parent}, which may be the number of parents. */
  int getParentStart(int parent) {
    return parentStarts[parent];
  }

  int findParent(int cell) {
    int parent = Arrays.binarySearch(parentStarts, cell);
    if (parent < 0) {
      return -parent - 2;
    }
    // A parent may have no cells.
    while (parentStarts[parent + 1] == cell) {
      parent++;
    }
    return parent;
  }

  EntryTable getCellEntries() {
    return cellEntries;
  }

  private static float readFloat(DataInput input) throws IOException {
    return Float.intBitsToFloat(input.readInt());
  }
}
