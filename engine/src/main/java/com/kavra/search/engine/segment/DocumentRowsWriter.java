package com.kavra.search.engine.segment;

import static com.kavra.search.engine.segment.LinkedSourceFiles.WRITTEN_FILE_NUMBER;

import com.kavra.search.engine.leaf.LeafContent;
import com.kavra.search.engine.source.SourceCompressor;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.BitUtil;

/** Writes what {@link DocumentRows} reads, one document after another. Not thread-safe. */
final class DocumentRowsWriter {
  private final SegmentMetadata metadata;
  private final LinkedSourceFiles linkedFiles;
  private final IndexOutput rows;
  private final IndexOutput source;
  private final long sourceStart;
  private final SourceCompressor compressor;
  private final byte[] row;

  DocumentRowsWriter(
      SegmentMetadata metadata,
      LinkedSourceFiles linkedFiles,
      IndexOutput rows,
      IndexOutput source) {
    this.metadata = metadata;
    this.linkedFiles = linkedFiles;
    this.rows = rows;
    this.source = source;
    this.sourceStart = source.getFilePointer();
    this.compressor = metadata.dictionary().createCompressor();
    this.row = new byte[metadata.getRowWidth()];
  }

  void addDocument(LeafContent content, int document) throws IOException {
    byte[] id = content.getId(document);
    if (content instanceof Segment segment) {
      int fileNumber = linkedFiles.getNewFileNumber(segment, document);
      if (fileNumber != WRITTEN_FILE_NUMBER) {
        DocumentRows input = segment.getRows();
        long location =
            DocumentRows.createLocation(fileNumber, input.getStoredOffset(document), id.length);
        writeRow(content, document, id, location, input.getStoredLength(document));
        return;
      }
    }
    long start = source.getFilePointer();
    writeRecord(content, document, id);
    long location =
        DocumentRows.createLocation(WRITTEN_FILE_NUMBER, start - sourceStart, id.length);
    writeRow(content, document, id, location, (int) (source.getFilePointer() - start));
  }

  /** Every segment keeps the same ids out of its rows, so stored bytes can be copied whole. */
  private void writeRecord(LeafContent content, int document, byte[] id) throws IOException {
    if (content instanceof Segment segment && segment.getDictionary() == metadata.dictionary()) {
      byte[] stored = segment.getRows().readStoredBytes(document);
      source.writeBytes(stored, stored.length);
      return;
    }
    if (id.length > metadata.idWidth()) {
      source.writeBytes(id, id.length);
    }
    compressor.compress(content.readSourceRecord(document), source);
  }

  private void writeRow(
      LeafContent content, int document, byte[] id, long location, int storedLength)
      throws IOException {
    BitUtil.VH_LE_LONG.set(row, 0, location);
    BitUtil.VH_LE_INT.set(
        row, DocumentRows.PARTITION_OFFSET, content.getPartitionOrdinal(document));
    BitUtil.VH_LE_INT.set(
        row, DocumentRows.RECORD_LENGTH_OFFSET, content.getSourceRecordLength(document));
    BitUtil.VH_LE_INT.set(row, DocumentRows.STORED_LENGTH_OFFSET, storedLength);
    int inlineLength = id.length <= metadata.idWidth() ? id.length : 0;
    System.arraycopy(id, 0, row, DocumentRows.ID_OFFSET, inlineLength);
    Arrays.fill(row, DocumentRows.ID_OFFSET + inlineLength, row.length, (byte) 0);
    rows.writeBytes(row, row.length);
  }
}
