package com.kavra.search.engine.search.result;

import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.document.NestedElement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What nested objects add to a hit.
 *
 * @param element null unless the hit is an element
 */
public record NestedContent(@Nullable NestedElement element, List<InnerHits> innerHits) {
  public static final NestedContent NONE = new NestedContent(null, List.of());

  /**
   * The result of one {@code inner_hits}.
   *
   * @param maxScore NaN if there are no hits or it is not tracked
   * @param documents parallel to {@code hits}
   */
  public record InnerHits(
      String name,
      int hitCount,
      float maxScore,
      List<RankedHit> hits,
      List<FetchedDocument> documents) {
    private static final long OBJECT_BYTES = 160;

    long estimateMemoryBytes() {
      return OBJECT_BYTES
          + name.length()
          + hits.stream().mapToLong(RankedHit::estimateMemoryBytes).sum()
          + documents.stream().mapToLong(FetchedDocument::estimateMemoryBytes).sum();
    }
  }

  long estimateMemoryBytes() {
    long byteCount = element == null ? 0 : 2L * element.path().length();
    for (int i = 0; i < innerHits.size(); i++) {
      byteCount += innerHits.get(i).estimateMemoryBytes();
    }
    return byteCount;
  }

  void writeTo(BinaryWriter writer) {
    writer
        .writeNullable(element, NestedContent::writeElement)
        .writeList(
            innerHits,
            (output, inner) ->
                output
                    .writeString(inner.name)
                    .writeVarInt(inner.hitCount)
                    .writeFloat(inner.maxScore)
                    .writeList(inner.hits, RankedHit.CODEC::write)
                    .writeList(inner.documents, FetchedDocument.CODEC::write));
  }

  static NestedContent readFrom(BinaryReader reader) {
    NestedElement element = reader.readNullable(NestedContent::readElement);
    List<InnerHits> innerHits =
        reader.readList(
            input ->
                new InnerHits(
                    input.readString(),
                    input.readVarInt(),
                    input.readFloat(),
                    input.readList(RankedHit.CODEC::read),
                    input.readList(FetchedDocument.CODEC::read)));
    return element == null && innerHits.isEmpty() ? NONE : new NestedContent(element, innerHits);
  }

  private static void writeElement(BinaryWriter writer, NestedElement element) {
    writer
        .writeString(element.path())
        .writeNullable(element.parent(), NestedContent::writeElement)
        .writeVarInt(element.index())
        .writeVarInt(element.indexInParent());
  }

  private static NestedElement readElement(BinaryReader reader) {
    return new NestedElement(
        reader.readString(),
        reader.readNullable(NestedContent::readElement),
        reader.readVarInt(),
        reader.readVarInt());
  }
}
