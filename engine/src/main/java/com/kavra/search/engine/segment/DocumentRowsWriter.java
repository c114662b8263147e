package com.kavra.search.engine.segment;

import static com.kavra.search.engine.segment.LinkedSourceFiles.WRITTEN_FILE_NUMBER;

import com.kavra.search.engine.leaf.LeafContent;
import com.kavra.search.engine.segment.DocumentRow.StoredRecord;
import com.kavra.search.engine.source.SourceCompressor;
import java.io.IOException;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;

/** Writes what {@link DocumentRows} reads, one document after another. Not thread-safe. */
final class DocumentRowsWriter {
  private final SegmentMetadata metadata;
  private final LinkedSourceFiles linkedFiles;
  private final IndexOutput rows;
  private final IndexOutput source;
  private final long sourceStart;
  private final SourceCompressor compressor;
  private final BytesRefBuilder storedBytes = new BytesRefBuilder();
  private int rowCount;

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
  }

  void addDocument(LeafContent content, int document) throws IOException {
    DocumentRow row =
        content instanceof Segment segment && segment.getDictionary() == metadata.dictionary()
            ? linkOrCopyRecord(segment, document)
            : compressRecord(content, document);
    byte[] bytes = metadata.rowLayout().encode(row, rowCount++);
    rows.writeBytes(bytes, bytes.length);
  }

  private DocumentRow linkOrCopyRecord(Segment segment, int document) throws IOException {
    DocumentRow row = segment.getRows().readRow(document);
    int fileNumber = linkedFiles.getNewFileNumber(segment, row.stored().fileNumber());
    if (fileNumber != WRITTEN_FILE_NUMBER) {
      return row.withLocation(fileNumber, row.stored().offset());
    }
    byte[] bytes = segment.getRows().readStoredBytes(row.stored());
    return row.withLocation(WRITTEN_FILE_NUMBER, appendRecord(bytes, bytes.length));
  }

  private DocumentRow compressRecord(LeafContent content, int document) throws IOException {
    byte[] id = content.getId(document);
    boolean isInline = id.length <= metadata.rowLayout().idWidth();
    storedBytes.copyBytes(id, 0, isInline ? 0 : id.length);
    BytesRef sourceRecord = content.readSourceRecord(document);
    compressor.compress(sourceRecord, storedBytes);
    int length = storedBytes.length();
    return new DocumentRow(
        isInline ? id : BytesRef.EMPTY_BYTES,
        id.length,
        sourceRecord.length,
        new StoredRecord(
            WRITTEN_FILE_NUMBER,
            appendRecord(storedBytes.bytes(), length),
            length,
            RowLayout.computeChecksum(storedBytes.bytes(), 0, length)));
  }

  /** Returns the offset of the record in the source file. */
  private long appendRecord(byte[] bytes, int length) throws IOException {
    long offset = source.getFilePointer() - sourceStart;
    source.writeBytes(bytes, length);
    return offset;
  }
}
