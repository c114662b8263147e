package com.kavra.search.engine.segment;

import com.kavra.search.engine.io.FileFormat;
import com.kavra.search.engine.leaf.IdSlots;
import com.kavra.search.engine.source.SourceDictionary;
import java.io.IOException;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;

/**
 * Describes a segment, and locates the sections of its {@code documents} file, which are, in order:
 *
 * <ol>
 *   <li>the {@link DocumentRows}
 *   <li>the hash of each id
 *   <li>the id table ({@link IdSlots})
 *   <li>the deletion time of each tombstone
 * </ol>
 *
 * @param liveDocumentLimit the number of documents; tombstones are numbered from here
 * @param unreferencedSourceBytes the size of the records in the source files that no row locates
 */
record SegmentMetadata(
    int documentCount,
    int liveDocumentLimit,
    int idWidth,
    int sourceFileCount,
    long unreferencedSourceBytes,
    SourceDictionary dictionary) {
  static final String METADATA_EXTENSION = "metadata";
  static final String DOCUMENTS_EXTENSION = "documents";

  static final FileFormat METADATA_FORMAT = new FileFormat("KavraSegment", 3);
  static final FileFormat DOCUMENTS_FORMAT = new FileFormat("KavraSegmentDocuments", 3);
  static final FileFormat SOURCE_FORMAT = new FileFormat("KavraSegmentSource", 1);

  static String getSourceExtension(int fileNumber) {
    return "source" + fileNumber;
  }

  int getRowWidth() {
    return DocumentRows.ID_OFFSET + idWidth;
  }

  IdSlots getIdSlots() {
    return IdSlots.forCapacity(documentCount);
  }

  long getHashesOffset() {
    return (long) documentCount * getRowWidth();
  }

  long getIdTableOffset() {
    return getHashesOffset() + (long) documentCount * Long.BYTES;
  }

  long getDeletionTimesOffset() {
    return getIdTableOffset() + (long) getIdSlots().slotCount() * Integer.BYTES;
  }

  void writeTo(DataOutput output) throws IOException {

    output.writeVInt(documentCount);
    output.writeVInt(liveDocumentLimit);
    output.writeVInt(idWidth);
    output.writeVInt(sourceFileCount);
    output.writeVLong(unreferencedSourceBytes);
    dictionary.writeTo(output);
  }

  static SegmentMetadata readFrom(DataInput input) throws IOException {
    return new SegmentMetadata(
        input.readVInt(),
        input.readVInt(),
        input.readVInt(),
        input.readVInt(),
        input.readVLong(),
        SourceDictionary.readFrom(input));
  }
}
