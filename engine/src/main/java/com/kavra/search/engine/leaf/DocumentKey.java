package com.kavra.search.engine.leaf;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.kavra.search.model.DocumentIds;

/** The UTF-8 bytes of an id, with their hash. */
public record DocumentKey(byte[] id, long hash) {
  public static DocumentKey of(String id) {
    return of(id.getBytes(UTF_8));
  }

  public static DocumentKey of(byte[] id) {
    return new DocumentKey(id, DocumentIds.computeHash(id, 0, id.length));
  }
}
