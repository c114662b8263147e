package com.kavra.search.engine.segment;

import static com.kavra.search.engine.segment.LinkedSourceFiles.WRITTEN_FILE_NUMBER;

import com.kavra.search.engine.io.Prefetch;
import com.kavra.search.engine.leaf.IdSlots;
import com.kavra.search.engine.leaf.LeafContent;
import com.kavra.search.engine.segment.DocumentRow.StoredRecord;
import com.kavra.search.engine.source.SourceCompressor;
import com.kavra.search.model.codec.Crc32c;
import java.io.Closeable;
import java.io.IOException;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;

/**
 * Writes the {@code metadata} and {@code documents} files of one segment, and its own source file.
 * Confined to one background thread.
 */
final class DocumentsWriter implements Closeable {
  private final Directory directory;
  private final String baseName;
  private final SelectedSegment selected;
  private final SegmentMetadata metadata;
  private final LinkedSourceFiles linkedFiles;
  private final IndexOutput source;
  private final long sourceStart;
  private final SourceCompressor compressor;
  private final BytesRefBuilder storedBytes = new BytesRefBuilder();

  /** By document, the offset of the record that {@link #copyRecord} wrote. Empty until then. */
  private long[] copiedOffsets = {};

  DocumentsWriter(Directory directory, String baseName, SegmentPlan plan) throws IOException {
    this.directory = directory;
    this.baseName = baseName;
    selected = plan.selected();
    metadata = plan.metadata();
    linkedFiles = plan.linkedFiles();
    compressor = metadata.dictionary().createCompressor();
    source =
        SegmentMetadata.SOURCE_FORMAT.createOutput(
            directory, baseName + "." + SegmentMetadata.getSourceExtension(WRITTEN_FILE_NUMBER));
    sourceStart = source.getFilePointer();
  }

  /** Returns whether the selected records of an input's source file need {@link #copyRecord}. */
  boolean copiesFrom(Segment input, int fileNumber) {
    return input.getDictionary() == metadata.dictionary()
        && linkedFiles.getNewFileNumber(input, fileNumber) == WRITTEN_FILE_NUMBER;
  }

  /** Writes the stored record of this segment's {@code document}. Any order is allowed. */
  void copyRecord(int document, byte[] bytes, int length) throws IOException {
    if (copiedOffsets.length == 0) {
      copiedOffsets = new long[selected.getDocumentCount()];
    }
    copiedOffsets[document] = appendRecord(bytes, length);
  }

  /** Writes everything else, after the last {@link #copyRecord}. */
  void finish(Runnable cancellationCheck) throws IOException {
    SegmentMetadata.METADATA_FORMAT.write(
        directory, baseName + "." + SegmentMetadata.METADATA_EXTENSION, metadata::writeTo);
    SegmentMetadata.DOCUMENTS_FORMAT.write(
        directory,
        baseName + "." + SegmentMetadata.DOCUMENTS_EXTENSION,
        output -> {
          writeRows(output, cancellationCheck);
          CheckedLongs.Writer longs = new CheckedLongs.Writer(output);
          writeHashesAndIdTable(longs);
          selected.visitTombstones(
              (content, document) -> longs.add(content.getDeletedAtMillis(document)));
        });
    CodecUtil.writeFooter(source);
  }

  @Override
  public void close() throws IOException {
    source.close();
  }

  private void writeRows(DataOutput output, Runnable cancellationCheck) throws IOException {
    for (int document = 0; document < selected.getDocumentCount(); document++) {
      cancellationCheck.run();
      selected.prefetchIfDue(document);
      byte[] bytes = metadata.rowLayout().encode(createRow(document), document);
      output.writeBytes(bytes, bytes.length);
    }
    copiedOffsets = new long[0];
  }

  private DocumentRow createRow(int document) throws IOException {
    LeafContent content = selected.getContent(document);
    int oldDocument = selected.getOldDocument(document);
    if (!(content instanceof Segment input) || input.getDictionary() != metadata.dictionary()) {
      return compressRecord(content, oldDocument);
    }
    DocumentRow row = input.getRows().readRow(oldDocument);
    int fileNumber = linkedFiles.getNewFileNumber(input, row.stored().fileNumber());
    return row.withLocation(
        fileNumber,
        fileNumber == WRITTEN_FILE_NUMBER ? copiedOffsets[document] : row.stored().offset());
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
            Crc32c.computeChecksum(storedBytes.bytes(), 0, length)));
  }

  /** Returns the offset of the record in the source file. */
  private long appendRecord(byte[] bytes, int length) throws IOException {
    long offset = source.getFilePointer() - sourceStart;
    source.writeBytes(bytes, length);
    return offset;
  }

  private void writeHashesAndIdTable(CheckedLongs.Writer longs) throws IOException {
    IdSlots layout = IdSlots.forCapacity(selected.getDocumentCount());
    int[] slots = new int[layout.slotCount()];
    long[] hashes = new long[SelectedSegment.PREFETCH_COUNT];
    for (int start = 0; start < selected.getDocumentCount(); start += hashes.length) {
      int count = Math.min(hashes.length, selected.getDocumentCount() - start);
      // Short loops, so that their cache misses overlap.
      for (int i = 0; i < count; i++) {
        hashes[i] = selected.getContent(start + i).getIdHash(selected.getOldDocument(start + i));
      }
      long sum = 0;
      for (int i = 0; i < count; i++) {
        sum += slots[layout.getFirstSlot(hashes[i])];
      }
      Prefetch.consume(sum);
      for (int i = 0; i < count; i++) {
        longs.add(hashes[i]);
        int slot = layout.getFirstSlot(hashes[i]);
        while (slots[slot] != IdSlots.EMPTY) {
          slot = layout.getNextSlot(slot);
        }
        slots[slot] = layout.createEntry(hashes[i], start + i);
      }
    }
    for (int slot = 0; slot < slots.length; slot += 2) {
      longs.add((long) slots[slot + 1] << Integer.SIZE | Integer.toUnsignedLong(slots[slot]));
    }
  }
}
