package com.kavra.search.engine.source;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.kavra.search.engine.column.LeafColumns;
import com.kavra.search.engine.column.MutableColumn;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.document.FieldValue;
import com.kavra.search.model.mapping.Mapping;
import java.util.List;
import org.apache.lucene.util.BytesRef;

/**
 * The stored form of a document: where its column values lie in the JSON, then the JSON. A record
 * is never rewritten for a column update. The new value is spliced in when the source is read.
 */
public final class SourceRecords {
  private static final int MAX_HEADER_BYTES_PER_VALUE = 15;

  private SourceRecords() {}

  /** Encodes {@code json}, whose {@code columnValues} are in source order and do not overlap. */
  public static byte[] encode(byte[] json, List<FieldValue> columnValues) {
    BinaryWriter header = new BinaryWriter(MAX_HEADER_BYTES_PER_VALUE * (columnValues.size() + 1));
    header.writeVarInt(json.length).writeVarInt(columnValues.size());
    int previousOffset = 0;
    for (FieldValue value : columnValues) {
      header
          .writeVarInt(value.field().ordinal())
          .writeVarInt(value.offset() - previousOffset)
          .writeVarInt(value.length());
      previousOffset = value.offset();
    }
    byte[] sourceRecord = new byte[header.getSize() + json.length];
    System.arraycopy(header.getBuffer(), 0, sourceRecord, 0, header.getSize());
    System.arraycopy(json, 0, sourceRecord, header.getSize(), json.length);
    return sourceRecord;
  }

  /** Returns the JSON of {@code document}, with its column values as of {@code version}. */
  public static byte[] decode(
      BytesRef sourceRecord, Mapping mapping, LeafColumns columns, int document, long version) {
    BinaryReader header =
        new BinaryReader(sourceRecord.bytes, sourceRecord.offset, sourceRecord.length);
    int jsonEnd = sourceRecord.offset + sourceRecord.length;
    int jsonStart = jsonEnd - header.readVarInt();
    int valueCount = header.readVarInt();
    Splicer splicer = new Splicer(sourceRecord.bytes, jsonStart, jsonEnd);
    int offset = jsonStart;
    for (int i = 0; i < valueCount; i++) {
      int fieldOrdinal = header.readVarInt();
      offset += header.readVarInt();
      int length = header.readVarInt();
      MutableColumn column = columns.getColumn(fieldOrdinal);
      int format =
          column == null ? MutableColumn.UNCHANGED : column.getLiteralFormat(document, version);
      if (column != null && format != MutableColumn.UNCHANGED) {
        long value = column.getFlatValue(document, version);
        String literal =
            LiteralFormats.render(mapping.getFields().get(fieldOrdinal), value, format);
        splicer.replace(offset, offset + length, literal.getBytes(US_ASCII));
      }
    }
    return splicer.toByteArray();
  }
}
