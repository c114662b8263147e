package com.kavra.search.engine.segment;

import com.kavra.search.engine.leaf.FileFormat;
import com.kavra.search.engine.leaf.IdSlots;
import com.kavra.search.engine.source.SourceDictionary;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.codecs.Codec;
import org.apache.lucene.codecs.PostingsFormat;
import org.apache.lucene.index.DocValuesSkipIndexType;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.SegmentInfo;
import org.apache.lucene.index.VectorEncoding;
import org.apache.lucene.index.VectorSimilarityFunction;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.store.Directory;
import org.apache.lucene.util.StringHelper;
import org.apache.lucene.util.Version;

/**
 * Describes a segment, and locates the sections of its {@code documents} file, which are, in order:
 *
 * <ol>
 *   <li>the {@link DocumentRows}
 *   <li>the hash of each id
 *   <li>the id table ({@link IdSlots})
 *   <li>the deletion time of each tombstone
 *   <li>for each field, each live document's token count plus 1, in 1 or 2 bytes
 * </ol>
 *
 * @param liveDocumentLimit the number of documents; tombstones are numbered from here
 * @param unreferencedSourceBytes the size of the records in the source files that no row locates
 * @param postingsFormatName the Lucene format of the remaining files
 */
record SegmentMetadata(
    byte[] segmentId,
    int documentCount,
    int liveDocumentLimit,
    int idWidth,
    int sourceFileCount,
    long unreferencedSourceBytes,
    List<Field> fields,
    String postingsFormatName,
    SourceDictionary dictionary) {
  static final String METADATA_EXTENSION = "metadata";
  static final String DOCUMENTS_EXTENSION = "documents";

  static final FileFormat METADATA_FORMAT = new FileFormat("KavraSegment", 2);
  static final FileFormat DOCUMENTS_FORMAT = new FileFormat("KavraSegmentDocuments", 2);
  static final FileFormat SOURCE_FORMAT = new FileFormat("KavraSegmentSource", 1);

  /** A text or keyword field. {@code lengthWidth} is the bytes of one stored token count. */
  record Field(int ordinal, boolean hasPositions, int lengthWidth) {
    /** Returns the name that Lucene knows the field by. */
    String getLuceneName() {
      return Integer.toString(ordinal);
    }
  }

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

  long getLengthsOffset() {
    return getDeletionTimesOffset() + (long) (documentCount - liveDocumentLimit) * Long.BYTES;
  }

  PostingsFormat getPostingsFormat() {
    return PostingsFormat.forName(postingsFormatName);
  }

  SegmentInfo createSegmentInfo(Directory directory, String baseName) {
    return new SegmentInfo(
        directory,
        Version.LATEST,
        Version.LATEST,
        baseName,
        liveDocumentLimit,
        /* isCompoundFile= */ false,
        /* hasBlocks= */ false,
        Codec.getDefault(),
        Map.of(),
        segmentId,
        Map.of(),
        /* indexSort= */ null);
  }

  FieldInfos createFieldInfos() {
    return new FieldInfos(
        fields.stream().map(SegmentMetadata::createFieldInfo).toArray(FieldInfo[]::new));
  }

  void writeTo(DataOutput output) throws IOException {
    output.writeBytes(segmentId, segmentId.length);
    output.writeVInt(documentCount);
    output.writeVInt(liveDocumentLimit);
    output.writeVInt(idWidth);
    output.writeVInt(sourceFileCount);
    output.writeVLong(unreferencedSourceBytes);
    output.writeVInt(fields.size());
    for (Field field : fields) {
      output.writeVInt(field.ordinal);
      output.writeByte((byte) (field.hasPositions ? 1 : 0));
      output.writeVInt(field.lengthWidth);
    }
    output.writeString(postingsFormatName);
    dictionary.writeTo(output);
  }

  static SegmentMetadata readFrom(DataInput input) throws IOException {
    byte[] segmentId = new byte[StringHelper.ID_LENGTH];
    input.readBytes(segmentId, 0, segmentId.length);
    int documentCount = input.readVInt();
    int liveDocumentLimit = input.readVInt();
    int idWidth = input.readVInt();
    int sourceFileCount = input.readVInt();
    long unreferencedSourceBytes = input.readVLong();
    List<Field> fields = new ArrayList<>();
    for (int remainingFields = input.readVInt(); remainingFields > 0; remainingFields--) {
      fields.add(new Field(input.readVInt(), input.readByte() != 0, input.readVInt()));
    }
    return new SegmentMetadata(
        segmentId,
        documentCount,
        liveDocumentLimit,
        idWidth,
        sourceFileCount,
        unreferencedSourceBytes,
        fields,
        input.readString(),
        SourceDictionary.readFrom(input));
  }

  private static FieldInfo createFieldInfo(Field field) {
    return new FieldInfo(
        field.getLuceneName(),
        field.ordinal,
        /* storeTermVector= */ false,
        /* omitNorms= */ true,
        /* storePayloads= */ false,
        field.hasPositions ? IndexOptions.DOCS_AND_FREQS_AND_POSITIONS : IndexOptions.DOCS,
        DocValuesType.NONE,
        DocValuesSkipIndexType.NONE,
        /* dvGen= */ -1,
        new HashMap<>(),
        /* pointDimensionCount= */ 0,
        /* pointIndexDimensionCount= */ 0,
        /* pointNumBytes= */ 0,
        /* vectorDimension= */ 0,
        VectorEncoding.FLOAT32,
        VectorSimilarityFunction.EUCLIDEAN,
        /* softDeletesField= */ false,
        /* isParentField= */ false);
  }
}
