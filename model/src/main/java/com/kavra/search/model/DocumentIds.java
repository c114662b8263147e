package com.kavra.search.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.common.base.Utf8;

/** Validation and hashing of {@code _id} values. The hash is part of the stored format. */
public final class DocumentIds {
  /** The longest permitted id, in UTF-8 bytes. */
  public static final int MAX_LENGTH_BYTES = 512;

  /** The low bits of a hash that {@link #toOrderValue} drops. */
  public static final int UNORDERED_BIT_COUNT = 11;

  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private DocumentIds() {}

  /** Returns the XXH3 hash of the UTF-8 bytes of {@code id}. */
  public static long computeHash(String id) {
    return HASHER.hashBytesToLong(id.getBytes(UTF_8));
  }

  /** Returns the XXH3 hash of an id given as a range of UTF-8 bytes. */
  public static long computeHash(byte[] utf8, int offset, int length) {
    return HASHER.hashBytesToLong(utf8, offset, length);
  }

  /**
   * Returns the {@code _doc} sort value of the id whose hash is {@code idHash}. It has 53 bits, so
   * that a JavaScript client can return it in {@code search_after}.
   */
  public static long toOrderValue(long idHash) {
    return idHash >> UNORDERED_BIT_COUNT;
  }

  /** Returns the slot of the id whose hash is {@code idHash}. */
  public static int computeSlot(long idHash, int partitionsPerGeneration) {
    return Math.floorMod(idHash, partitionsPerGeneration);
  }

  /** Throws a 400 unless {@code id} is well-formed Unicode of 1 to 512 UTF-8 bytes. */
  public static void validate(String id) {
    int byteCount;
    try {
      byteCount = Utf8.encodedLength(id);
    } catch (IllegalArgumentException e) {
      throw new KavraException(ErrorType.VALIDATION, "_id contains an unpaired surrogate", e);
    }
    if (byteCount == 0 || byteCount > MAX_LENGTH_BYTES) {
      throw ErrorType.VALIDATION.createException(
          "_id must be 1 to %d bytes long, got %d", MAX_LENGTH_BYTES, byteCount);
    }
  }
}
