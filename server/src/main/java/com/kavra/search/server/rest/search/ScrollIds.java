package com.kavra.search.server.rest.search;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.kavra.search.model.DocumentIds;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.codec.RequestTrees;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.model.search.PointInTimeId;
import com.kavra.search.model.search.SearchRequestParser;
import com.kavra.search.scheduler.memory.MemoryAccount;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Converts between a {@link ScrollCursor} and the scroll id that a client holds. */
final class ScrollIds {
  /** The limit of a request that continues a scroll. */
  static final int MAX_BODY_BYTES = 2 * SearchRequestParser.MAX_BODY_BYTES;

  /** Leaves room for the rest of the body, and for a later id that compresses slightly worse. */
  private static final int MAX_FIRST_ID_LENGTH = MAX_BODY_BYTES - (256 << 10);

  /** Huffman coding needs a bit for each byte, which bounds the work that a short id can cause. */
  private static final long MAX_COMPRESSION_RATIO = Byte.SIZE;

  /** The objects of one index, hit or sort key of a cursor, without the text. */
  private static final long ELEMENT_BYTES = 72;

  /** An index is also copied into the lists and the expression of its search. */
  private static final long INDEX_BYTES = 1024;

  /** Only a cluster of feature version 5 has such ids, and no client's scroll has this key. */
  private static final String POINT_IN_TIME_KEY = "pit";

  /** Like {@link #POINT_IN_TIME_KEY}. */
  private static final String PROGRESS_KEY = "scroll_progress";

  private ScrollIds() {}

  /** Returns the id of {@code cursor}. Throws a 400 if a first id is too long to be sent back. */
  static String encodeCursor(ScrollCursor cursor, boolean isFirstId) {
    BinaryWriter writer = new BinaryWriter();
    cursor.indices().writeTo(writer);
    ObjectNode body = cursor.body().objectNode().setAll(cursor.body());
    if (cursor.pointInTimeId() != null) {
      body.put(POINT_IN_TIME_KEY, cursor.pointInTimeId().toString());
    }
    ScrollProgress progress = cursor.progress();
    if (progress != null) {
      body.putArray(PROGRESS_KEY)
          .add(Long.toString(progress.returnedHitCount()))
          .add(Long.toString(progress.keepAliveMillis()));
    }
    writer
        .writeByteArray(Json.MAPPER.writeValueAsBytes(body))
        .writeList(cursor.shownKeyIndexes(), BinaryWriter::writeVarInt)
        .writeLong(cursor.totalHitCount())
        .writeList(
            cursor.remainingHits(),
            (_, key) -> writer.writeVarInt(key.indexOrdinal()).writeString(key.id()));
    cursor.indices().writeAliasFilters(writer);
    if (cursor.nowMillis() != null) {
      writer.writeLong(cursor.nowMillis());
    }
    String id =
        Base64.getUrlEncoder().withoutPadding().encodeToString(compressBytes(writer.toByteArray()));
    if (isFirstId && id.length() > MAX_FIRST_ID_LENGTH) {
      throw ErrorType.VALIDATION.createException(
          "the scroll id for %d hits would have %d characters, and may have at most %d; remove [sort] or use [search_after]",
          cursor.totalHitCount(), id.length(), MAX_FIRST_ID_LENGTH);
    }
    return id;
  }

  /**
   * Inverts {@link #encodeCursor}. A client may have changed the id, but can only describe a
   * search.
   */
  static ScrollCursor decodeCursor(String scrollId, MemoryAccount account) {
    try {
      return readCursor(
          new BinaryReader(decompressBytes(Base64.getUrlDecoder().decode(scrollId), account)),
          account);
    } catch (IllegalArgumentException | IndexOutOfBoundsException | IOException e) {
      throw ErrorType.NOT_FOUND.createException(
          "No search context found for id [%.100s]", scrollId);
    }
  }

  private static ScrollCursor readCursor(BinaryReader reader, MemoryAccount account) {
    PinnedIndices indices =
        new PinnedIndices(readList(reader, account, INDEX_BYTES, PinnedIndices::readIndex));
    byte[] json = reader.readByteArray();
    account.reserve(Json.estimateParsedBytes(json));
    ObjectNode body = JsonCursor.parseDerived(json, RequestTrees::readObject);
    JsonNode pointInTimeId = body.remove(POINT_IN_TIME_KEY);
    JsonNode progress = body.remove(PROGRESS_KEY);
    int keyCount = ParsedSearch.parseDerived(body).request().sort().size();
    List<Integer> shownKeyIndexes =
        readList(
            reader, account, ELEMENT_BYTES, _ -> Objects.checkIndex(reader.readVarInt(), keyCount));
    checkArgument(keyCount >= Math.max(1, shownKeyIndexes.size()), "the cursor lacks sort keys");
    long totalHitCount = reader.readLong();
    List<ScrollCursor.HitKey> remainingHits =
        readList(reader, account, ELEMENT_BYTES, _ -> readHitKey(reader, indices.indices().size()));
    return new ScrollCursor(
        indices.readAliasFilters(reader),
        body,
        shownKeyIndexes,
        totalHitCount,
        remainingHits,
        reader.getRemainingBytes() == 0 ? null : reader.readLong(),
        pointInTimeId == null ? null : PointInTimeId.parse(pointInTimeId.asString("")),
        progress == null
            ? null
            : new ScrollProgress(
                Long.parseLong(progress.path(0).asString("")),
                Long.parseLong(progress.path(1).asString(""))));
  }

  private static ScrollCursor.HitKey readHitKey(BinaryReader reader, int indexCount) {
    int indexOrdinal = Objects.checkIndex(reader.readVarInt(), indexCount);
    String id = reader.readString();
    DocumentIds.validate(id);
    return new ScrollCursor.HitKey(indexOrdinal, id);
  }

  /** Like {@link BinaryReader#readList}, but reserves the elements before it allocates any. */
  private static <T> List<T> readList(
      BinaryReader reader,
      MemoryAccount account,
      long bytesPerElement,
      Function<BinaryReader, T> decoder) {
    int count = Objects.checkIndex(reader.readVarInt(), reader.getRemainingBytes() + 1);
    account.reserve(count * bytesPerElement);
    return Stream.generate(() -> decoder.apply(reader)).limit(count).toList();
  }

  private static byte[] compressBytes(byte[] bytes) {
    try (Deflater deflater = new Deflater()) {
      deflater.setStrategy(Deflater.HUFFMAN_ONLY);
      return Bytes.concat(
          Ints.toByteArray(bytes.length),
          new DeflaterInputStream(new ByteArrayInputStream(bytes), deflater).readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static byte[] decompressBytes(byte[] compressed, MemoryAccount account)
      throws IOException {
    DataInputStream input = new DataInputStream(new ByteArrayInputStream(compressed));
    int length = input.readInt();
    Objects.checkIndex(length, MAX_COMPRESSION_RATIO * compressed.length);
    // The bytes, and the strings that are made of them.
    account.reserve(2L * length);
    try (InflaterInputStream inflated = new InflaterInputStream(input)) {
      byte[] bytes = inflated.readNBytes(length);
      // Reading the end verifies the checksum.
      checkArgument(inflated.read() < 0, "the cursor has more than %s bytes", length);
      return bytes;
    }
  }
}
