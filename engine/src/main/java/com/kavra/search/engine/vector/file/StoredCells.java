package com.kavra.search.engine.vector.file;

import com.kavra.search.engine.io.DamageRecorder;
import com.kavra.search.engine.io.Prefetch;
import com.kavra.search.engine.leaf.WorkingDirectory;
import com.kavra.search.engine.parallel.StepRunner;
import com.kavra.search.engine.vector.CellIndex;
import com.kavra.search.engine.vector.CellPair;
import com.kavra.search.engine.vector.CellRanking;
import com.kavra.search.engine.vector.Codebook;
import com.kavra.search.engine.vector.CodebookCache;
import com.kavra.search.engine.vector.DecodedRow;
import com.kavra.search.engine.vector.EntryEncoder;
import com.kavra.search.engine.vector.EntryTable;
import com.kavra.search.engine.vector.RowFormat;
import com.kavra.search.engine.vector.ScoredList;
import com.kavra.search.model.ModelIds;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.jspecify.annotations.Nullable;

/**
 * The inverted file of one field in a segment, for one codebook. The file has the codebook's id and
 * perhaps its bytes, then the {@link CellPair} of each row, the {@link EntryTable}, whose payloads
 * are rows, and a directory. That has the first entry and the {@linkplain CellChecksums checksum}
 * of each cell, and then the number of entries. Thread-safe.
 */
final class StoredCells implements CellIndex {
  /**
   * A segment with this many rows for each cell has a copy of the codebook, which checkpoints,
   * moves and snapshots then carry.
   */
  private static final int MIN_ROWS_PER_COPIED_CELL = 8;

  /** A multiple of the entries in a block. */
  private static final int ENTRIES_PER_STEP = 2048;

  private static final int PREFETCH_COUNT = 8;
  private static final float PROBE_NANOS = 4;

  private final String fileName;
  private final DamageRecorder damageRecorder;
  private final long codebookId;
  private final int rowCount;
  private final MemorySegment mapping;
  private final long pairsOffset;
  private final long directoryOffset;
  private final EntryTable entries;

  /** Keeps the copy in the node's cache. */
  @SuppressWarnings("UnusedVariable")
  private final @Nullable Codebook codebook;

  StoredCells(
      WorkingDirectory directory, String fileName, RowFormat format, int rowCount, Arena arena)
      throws IOException {
    this.fileName = fileName;
    this.rowCount = rowCount;
    damageRecorder = directory.getDamageRecorder();
    try (IndexInput input = directory.getDirectory().openInput(fileName, IOContext.READONCE)) {
      VectorFiles.CELLS_FORMAT.checkHeader(input);
      codebookId = input.readLong();

      int copyBytes = input.readVInt();
      pairsOffset = input.getFilePointer() + copyBytes;
      codebook =
          copyBytes == 0
              ? null
              : loadCodebook(input, copyBytes, directory.getCodebooks().getCache());
    }
    mapping = VectorFiles.mapFile(directory, fileName, arena);
    long entriesOffset =
        IndexOutput.alignOffset(
            pairsOffset + (long) rowCount * Long.BYTES, EntryTable.ALIGNMENT_BYTES);
    directoryOffset =
        entriesOffset + EntryTable.computeBytes(2L * rowCount, EntryEncoder.countWords(format));
    entries = new EntryTable(mapping.asSlice(entriesOffset), EntryEncoder.countWords(format));
  }

  /**
   * Writes the cells of {@code rows}. Those that an input has are copied, and the others computed.
   */
  static void writeCells(
      Directory directory, String fileName, SelectedRows rows, Codebook codebook, StepRunner runner)
      throws IOException {
    long[] pairs = new long[rows.getRowCount()];
    runner.forEachRange(
        pairs.length,
        (from, to) -> rows.assignCells(codebook, from, to, pairs, runner.getCancellationCheck()));
    int[] starts = new int[codebook.getCellCount() + 1];
    int[] sortedRows = sortRows(pairs, starts);
    try (IndexOutput output = VectorFiles.CELLS_FORMAT.createOutput(directory, fileName)) {
      output.writeLong(codebook.getId());

      byte[] copy =
          pairs.length >= MIN_ROWS_PER_COPIED_CELL * codebook.getCellCount()
              ? codebook.encode()
              : new byte[0];
      output.writeVInt(copy.length);
      output.writeBytes(copy, copy.length);
      for (long pair : pairs) {
        output.writeLong(pair);
      }
      CellChecksums checksums =
          new CellChecksums(starts, EntryEncoder.countWords(codebook.getFormat()));
      output.alignFilePointer(EntryTable.ALIGNMENT_BYTES);
      long stepBytes =
          EntryTable.computeBytes(ENTRIES_PER_STEP, EntryEncoder.countWords(codebook.getFormat()));
      runner.runSteps(
          IntStream.range(0, Math.ceilDiv(sortedRows.length, ENTRIES_PER_STEP))
              .mapToObj(
                  step ->
                      new StepRunner.Step<>(
                          stepBytes,
                          check ->
                              encodeBlocks(
                                  rows,
                                  codebook,
                                  sortedRows,
                                  starts,
                                  step * ENTRIES_PER_STEP,
                                  check)))
              .iterator(),
          blocks -> {
            output.writeBytes(blocks, blocks.length);
            checksums.addBlocks(blocks);
          });
      for (int cell = 0; cell < codebook.getCellCount(); cell++) {
        output.writeInt(starts[cell]);
        output.writeInt(checksums.getChecksum(cell));
      }
      output.writeInt(sortedRows.length);
      CodecUtil.writeFooter(output);
    }
  }

  long getCodebookId() {
    return codebookId;
  }

  void prefaultPages() {
    VectorFiles.prefaultPages(mapping);
  }

  @Override
  public int getRowCount() {
    return rowCount;
  }

  @Override
  public long getCells(int row) {
    long pair = touchCells(row);
    if (!CellPair.isIntact(pair)) {
      throw damageRecorder.recordDamage(fileName, "checksum mismatch in the cells of row " + row);
    }
    return pair;
  }

  @Override
  public long touchCells(int row) {
    return mapping.get(VectorFiles.LONG, pairsOffset + (long) row * Long.BYTES);
  }

  @Override
  public void collectRows(
      CellRanking ranking,
      List<CellRanking.Probe> probes,
      float threshold,
      int rowLimit,
      ScoredList results) {

    for (int i = 0; i < probes.size(); i++) {
      if (i % PREFETCH_COUNT == 0) {
        prefetchCells(probes.subList(i, Math.min(probes.size(), i + PREFETCH_COUNT)));
      }
      CellRanking.Probe probe = probes.get(i);
      int start = getStart(probe.cell());
      int end = getStart(probe.cell() + 1);
      if (CellChecksums.computeChecksum(entries, probe.cell(), start, end)
          != mapping.get(VectorFiles.INT, getDirectoryOffset(probe.cell()) + Integer.BYTES)) {
        throw damageRecorder.recordDamage(fileName, "checksum mismatch in cell " + probe.cell());
      }
      ranking.collectEntries(probe, entries, start, end, threshold, results);
    }
  }

  @Override
  public float getProbeNanos() {
    return PROBE_NANOS;
  }

  private void prefetchCells(List<CellRanking.Probe> probes) {
    long sum = 0;
    for (CellRanking.Probe probe : probes) {
      sum += entries.touchEntry(Math.min(getStart(probe.cell()), 2 * rowCount - 1));
    }
    Prefetch.consume(sum);
  }

  private long getDirectoryOffset(int cell) {
    return directoryOffset + 2L * cell * Integer.BYTES;
  }

  private int getStart(int cell) {
    int start = mapping.get(VectorFiles.INT, getDirectoryOffset(cell));
    if (start < 0 || start > 2 * rowCount) {
      throw damageRecorder.recordDamage(fileName, "cell " + cell + " starts at no entry");
    }
    return start;
  }

  private Codebook loadCodebook(IndexInput input, int byteCount, CodebookCache cache)
      throws IOException {
    Codebook cached = cache.findCodebook(codebookId);
    if (cached != null) {
      return cached;
    }
    byte[] bytes = new byte[byteCount];
    input.readBytes(bytes, 0, byteCount);
    if (ModelIds.computeId(bytes) != codebookId) {
      throw new CorruptIndexException("the codebook does not match its id", input);
    }
    return cache.internCodebook(Codebook.decode(bytes));
  }

  /**
   * Returns each row twice, in the order of its cells, and sets the first position of each cell.
   */
  private static int[] sortRows(long[] pairs, int[] starts) {
    for (long pair : pairs) {
      starts[CellPair.getFirstCell(pair) + 1]++;
      starts[CellPair.getSecondCell(pair) + 1]++;
    }
    for (int cell = 1; cell < starts.length; cell++) {
      starts[cell] += starts[cell - 1];
    }
    int[] nextPositions = starts.clone();
    int[] sortedRows = new int[Math.multiplyExact(2, pairs.length)];
    for (int row = 0; row < pairs.length; row++) {
      sortedRows[nextPositions[CellPair.getFirstCell(pairs[row])]++] = row;
      sortedRows[nextPositions[CellPair.getSecondCell(pairs[row])]++] = row;
    }
    return sortedRows;
  }

  /** Encodes the entries again, which is about as fast as copying them, and spreads no damage. */
  private static byte[] encodeBlocks(
      SelectedRows rows,
      Codebook codebook,
      int[] sortedRows,
      int[] starts,
      int from,
      Runnable cancellationCheck) {
    RowFormat format = codebook.getFormat();
    int to = Math.min(sortedRows.length, from + ENTRIES_PER_STEP);
    int[] entry = new int[EntryEncoder.countWords(format)];
    byte[] blocks = new byte[(int) EntryTable.computeBytes(to - from, entry.length)];
    byte[] bytes = new byte[format.getRowBytes()];
    DecodedRow vector = new DecodedRow(format);
    int cell = findCell(starts, from);
    for (int position = from; position < to; position++) {
      cancellationCheck.run();
      if (position % PREFETCH_COUNT == 0) {
        rows.prefetchRows(sortedRows, position, Math.min(to, position + PREFETCH_COUNT));
      }
      while (position >= starts[cell + 1]) {
        cell++;
      }
      rows.readRow(sortedRows[position], bytes);
      codebook.encodeEntry(vector.setRow(bytes, 0), cell, sortedRows[position], entry);
      EntryTable.setEntry(blocks, position - from, entry);
    }
    return blocks;
  }

  /**
   * Returns a cell that starts at or before {@code position}, and is not after the one that has it.
   */
  private static int findCell(int[] starts, int position) {
    int index = Arrays.binarySearch(starts, position);
    return index >= 0 ? index : -index - 2;
  }
}
