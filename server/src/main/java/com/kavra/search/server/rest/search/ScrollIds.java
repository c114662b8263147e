package com.kavra.search.server.rest.search;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.codec.RequestTrees;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.model.search.SearchRequestParser;
import com.kavra.search.scheduler.memory.MemoryAccount;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.zip.Deflater;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import tools.jackson.databind.node.ObjectNode;

/** Converts between a {@link ScrollCursor} and the scroll id that a client holds. */
final class ScrollIds {
  /** The limit of a request that continues a scroll. */
  static final int MAX_BODY_BYTES = 2 * SearchRequestParser.MAX_BODY_BYTES;

  /** Leaves room for the rest of the body, and for a later id that compresses slightly worse. */
  private static final int MAX_FIRST_ID_LENGTH = MAX_BODY_BYTES - (256 << 10);

  /** Huffman coding needs a bit for each byte, which bounds the work that a short id can cause. */
  private static final long MAX_COMPRESSION_RATIO = Byte.SIZE;

  private static final long HIT_KEY_BYTES = 72;

  private ScrollIds() {}

  /** Returns the id of {@code cursor}. Throws a 400 if a first id is too long to be sent back. */
  static String encodeCursor(ScrollCursor cursor, boolean isFirstId) {
    BinaryWriter writer = new BinaryWriter();
    cursor.indices().writeTo(writer);
    writer
        .writeByteArray(Json.MAPPER.writeValueAsBytes(cursor.body()))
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
    PinnedIndices indices = PinnedIndices.readFrom(reader);
    byte[] json = reader.readByteArray();
    account.reserve(Json.estimateParsedBytes(json));
    ObjectNode body = JsonCursor.parseDerived(json, RequestTrees::readObject);
    int keyCount = ParsedSearch.parseDerived(body).request().sort().size();
    List<Integer> shownKeyIndexes =
        reader.readList(_ -> Objects.checkIndex(reader.readVarInt(), keyCount));
    checkArgument(keyCount >= Math.max(1, shownKeyIndexes.size()), "the cursor lacks sort keys");
    long totalHitCount = reader.readLong();
    List<ScrollCursor.HitKey> remainingHits =
        reader.readList(
            _ -> {
              account.reserve(HIT_KEY_BYTES);
              return new ScrollCursor.HitKey(
                  Objects.checkIndex(reader.readVarInt(), indices.indices().size()),
                  reader.readString());
            });
    return new ScrollCursor(
        indices.readAliasFilters(reader),
        body,
        shownKeyIndexes,
        totalHitCount,
        remainingHits,
        reader.getRemainingBytes() == 0 ? null : reader.readLong());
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
