package com.kavra.search.engine.segment;

import static com.kavra.search.engine.segment.LinkedSourceFiles.WRITTEN_FILE_NUMBER;

import com.kavra.search.engine.io.Prefetch;
import com.kavra.search.engine.leaf.IdSlots;
import com.kavra.search.engine.leaf.LeafContent;
import com.kavra.search.engine.segment.DocumentRow.StoredRecord;
import com.kavra.search.engine.source.SourceCompressor;
import java.io.Closeable;
import java.io.IOException;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.store.Directory;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;

/**
 * Writes the {@code metadata} and {@code documents} files of one segment, and its own source files.
 * Confined to one background thread.
 */
final class DocumentsWriter implements Closeable {
  /**
   * Decompressing takes twice a record's size, so the merges of a node do it for one large record
   * at a time.
   */
  private static final Object LARGE_RECORD_LOCK = new Object();

  private static final int FILE_NUMBER_SHIFT = 48;

  private final Directory directory;
  private final String baseName;
  private final SelectedSegment selected;
  private final SegmentMetadata metadata;
  private final LinkedSourceFiles linkedFiles;
  private final SourceFilesWriter sources;

  private final BytesRefBuilder storedBytes = new BytesRefBuilder();

  /**
   * By document, the file number above the offset of the record that {@link #copyRecord} wrote.
   * Empty until then.
   */
  private long[] copiedLocations = {};

  DocumentsWriter(Directory directory, String baseName, SegmentPlan plan) throws IOException {
    this.directory = directory;
    this.baseName = baseName;
    selected = plan.selected();
    metadata = plan.metadata();
    linkedFiles = plan.linkedFiles();

    sources = new SourceFilesWriter(directory, baseName, plan);
  }

  /** Returns whether the selected records of an input's source file need {@link #copyRecord}. */
  boolean copiesFrom(Segment input, int fileNumber) {
    return input.getDictionary() == metadata.dictionary()
        && linkedFiles.getNewFileNumber(input, fileNumber) == WRITTEN_FILE_NUMBER;
  }

  /** Writes the stored record of this segment's {@code document}. Any order is allowed. */
  void copyRecord(int document, MappedFile file, StoredRecord stored, byte[] buffer)
      throws IOException {
    if (copiedLocations.length == 0) {
      copiedLocations = new long[selected.getDocumentCount()];
    }
    RecordOutput output = sources.startRecord();
    file.copyRecord(stored, output, buffer);
    StoredRecord copy = output.toStoredRecord();
    copiedLocations[document] = (long) copy.fileNumber() << FILE_NUMBER_SHIFT | copy.offset();
  }

  /** Writes everything else, after the last {@link #copyRecord}. */
  void finish(Runnable cancellationCheck) throws IOException {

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
    SegmentMetadata.METADATA_FORMAT.write(
        directory,
        baseName + "." + SegmentMetadata.METADATA_EXTENSION,
        metadata.withSourceWriterIds(sources.finishFiles())::writeTo);
  }

  @Override
  public void close() throws IOException {
    sources.close();
  }

  private void writeRows(DataOutput output, Runnable cancellationCheck) throws IOException {
    SourceCompressor compressor = metadata.dictionary().createCompressor();
    for (int document = 0; document < selected.getDocumentCount(); document++) {
      cancellationCheck.run();
      selected.prefetchIfDue(document);
      byte[] bytes = metadata.rowLayout().encode(createRow(document, compressor), document);
      output.writeBytes(bytes, bytes.length);
    }
    copiedLocations = new long[0];
  }

  private DocumentRow createRow(int document, SourceCompressor compressor) throws IOException {
    LeafContent content = selected.getContent(document);
    int oldDocument = selected.getOldDocument(document);
    if (!(content instanceof Segment input) || input.getDictionary() != metadata.dictionary()) {
      return compressRecord(content, oldDocument, compressor);
    }
    DocumentRow row = input.getRows().readRow(oldDocument);
    int fileNumber = linkedFiles.getNewFileNumber(input, row.stored().fileNumber());
    if (fileNumber != WRITTEN_FILE_NUMBER) {
      return row.withLocation(fileNumber, row.stored().offset());
    }
    long location = copiedLocations[document];
    return row.withLocation(
        (int) (location >>> FILE_NUMBER_SHIFT), location & ((1L << FILE_NUMBER_SHIFT) - 1));
  }

  private DocumentRow compressRecord(LeafContent content, int document, SourceCompressor compressor)
      throws IOException {
    byte[] id = content.getId(document);
    boolean isInline = id.length <= metadata.rowLayout().idWidth();
    RecordOutput output = sources.startRecord();
    output.writeBytes(id, isInline ? 0 : id.length);
    int recordLength = content.getSourceRecordLength(document);
    if (recordLength <= SourceCompressor.MAX_BLOCK_BYTES) {
      storedBytes.clear();
      compressor.compress(content.readSourceRecord(document), storedBytes);
      output.writeBytes(storedBytes.bytes(), storedBytes.length());
    } else if (content instanceof Segment) {
      synchronized (LARGE_RECORD_LOCK) {
        compressor.compressInBlocks(content.readSourceRecord(document), output);
      }
    } else {
      compressor.compressInBlocks(content.readSourceRecord(document), output);
    }
    return new DocumentRow(
        isInline ? id : BytesRef.EMPTY_BYTES, id.length, recordLength, output.toStoredRecord());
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
