package com.kavra.search.engine.search.result;

import com.kavra.search.engine.io.ArraySizes;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Codec;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The stored data of one hit.
 *
 * @param version 0 unless the request asks for it; likewise {@code seqNo}
 * @param source the filtered {@code _source}; null if the request does not fetch it
 * @param highlights fragments by field name, in the order of the request; empty if there are none
 * @param explanations if the request asks for them, those of the query, of each rescore query, and
 *     of each query of a {@code hybrid}
 * @param fields the JSON object of the hit's {@code fields}; null if there are none
 * @param queryScores those of {@code matchedQueries} if the request asks for them
 */
public record FetchedDocument(
    String id,
    long version,
    long seqNo,
    byte @Nullable [] source,
    Map<String, List<String>> highlights,
    List<Explanation> explanations,
    NestedContent nested,
    byte @Nullable [] fields,
    List<String> matchedQueries,
    List<Float> queryScores) {
  // Flags in one byte, which was a boolean for the fields in feature version 3.
  private static final int HAS_FIELDS = 1;
  private static final int HAS_MATCHED_QUERIES = 2;
  private static final int HAS_QUERY_SCORES = 4;

  private static final long OBJECT_BYTES = 96;

  public static final Codec<FetchedDocument> CODEC =
      Codec.of(FetchedDocument::write, FetchedDocument::read);

  public FetchedDocument(
      String id,
      long version,
      long seqNo,
      byte @Nullable [] source,
      Map<String, List<String>> highlights) {
    this(
        id,
        version,
        seqNo,
        source,
        highlights,
        List.of(),
        NestedContent.NONE,
        null,
        List.of(),
        List.of());
  }

  public FetchedDocument withExplanations(List<Explanation> newExplanations) {
    return new FetchedDocument(
        id,
        version,
        seqNo,
        source,
        highlights,
        newExplanations,
        nested,
        fields,
        matchedQueries,
        queryScores);
  }

  public FetchedDocument withNestedContent(NestedContent content) {
    return new FetchedDocument(
        id,
        version,
        seqNo,
        source,
        highlights,
        explanations,
        content,
        fields,
        matchedQueries,
        queryScores);
  }

  public FetchedDocument withFields(byte @Nullable [] newFields) {
    return new FetchedDocument(
        id,
        version,
        seqNo,
        source,
        highlights,
        explanations,
        nested,
        newFields,
        matchedQueries,
        queryScores);
  }

  public FetchedDocument withMatchedQueries(List<String> names, List<Float> scores) {
    return new FetchedDocument(
        id, version, seqNo, source, highlights, explanations, nested, fields, names, scores);
  }

  /** Returns what one of {@code matchedQueries} adds to {@link #estimateMemoryBytes}. */
  public static long estimateNameBytes(String name) {
    return OBJECT_BYTES / 2 + name.length();
  }

  /** Returns about how much memory the document holds, and adds to a response. */
  public long estimateMemoryBytes() {
    long byteCount =
        OBJECT_BYTES
            + id.length()
            + (source == null ? 0 : ArraySizes.estimateHeapBytes(source.length));
    if (!highlights.isEmpty()) {
      for (Map.Entry<String, List<String>> field : highlights.entrySet()) {
        byteCount += OBJECT_BYTES + field.getKey().length();
        for (String fragment : field.getValue()) {
          byteCount += OBJECT_BYTES + fragment.length();
        }
      }
    }
    for (int i = 0; i < explanations.size(); i++) {
      byteCount += explanations.get(i).estimateMemoryBytes();
    }
    for (int i = 0; i < matchedQueries.size(); i++) {
      byteCount += estimateNameBytes(matchedQueries.get(i));
    }
    return byteCount + nested.estimateMemoryBytes() + (fields == null ? 0 : fields.length);
  }

  private static void write(BinaryWriter writer, FetchedDocument document) {
    writer
        .writeString(document.id)
        .writeVarLong(document.version)
        .writeVarLong(document.seqNo)
        .writeNullable(document.source, BinaryWriter::writeByteArray)
        .writeVarInt(document.highlights.size());
    document.highlights.forEach(
        (field, fragments) ->
            writer.writeString(field).writeList(fragments, BinaryWriter::writeString));
    writer.writeList(document.explanations, Explanation::write);
    document.nested.writeTo(writer);
    boolean hasNames = !document.matchedQueries.isEmpty();
    writer.writeByte(
        (document.fields == null ? 0 : HAS_FIELDS)
            | (hasNames ? HAS_MATCHED_QUERIES : 0)
            | (document.queryScores.isEmpty() ? 0 : HAS_QUERY_SCORES));
    if (document.fields != null) {
      writer.writeByteArray(document.fields);
    }
    if (hasNames) {
      writer.writeList(document.matchedQueries, BinaryWriter::writeString);
    }
    if (!document.queryScores.isEmpty()) {
      writer.writeList(document.queryScores, BinaryWriter::writeFloat);
    }
  }

  private static FetchedDocument read(BinaryReader reader) {
    String id = reader.readString();
    long version = reader.readVarLong();
    long seqNo = reader.readVarLong();
    byte[] source = reader.readNullable(BinaryReader::readByteArray);
    int fieldCount = reader.readVarInt();
    Map<String, List<String>> highlights = fieldCount == 0 ? Map.of() : new LinkedHashMap<>();
    for (int i = 0; i < fieldCount; i++) {
      highlights.put(reader.readString(), reader.readList(BinaryReader::readString));
    }
    List<Explanation> explanations = reader.readList(Explanation::read);
    NestedContent nested = NestedContent.readFrom(reader);
    int flags = reader.readByte();
    return new FetchedDocument(
        id,
        version,
        seqNo,
        source,
        highlights,
        explanations,
        nested,
        (flags & HAS_FIELDS) == 0 ? null : reader.readByteArray(),
        (flags & HAS_MATCHED_QUERIES) == 0 ? List.of() : reader.readList(BinaryReader::readString),
        (flags & HAS_QUERY_SCORES) == 0 ? List.of() : reader.readList(BinaryReader::readFloat));
  }
}
