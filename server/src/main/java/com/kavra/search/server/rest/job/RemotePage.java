package com.kavra.search.server.rest.job;

import com.kavra.search.engine.search.result.FetchedDocument;
import com.kavra.search.model.codec.JsonCursor;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A search response of another cluster. Sources keep their bytes. */
final class RemotePage {
  List<FetchedDocument> documents = List.of();
  @Nullable String scrollId;
  long totalCount;
  private boolean hasHits;
  private boolean isPartial;

  RemotePage(JsonCursor cursor) {
    readObject(cursor, "");
  }

  void checkComplete() {
    if (isPartial || !hasHits) {
      throw JsonCursor.createError(
          "the response lacks [hits], has failed shards, or has timed out");
    }
  }

  private void readObject(JsonCursor cursor, String prefix) {
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (prefix + key) {
        case "hits", "hits.total", "_shards" -> readObject(cursor, prefix + key + ".");
        case "_scroll_id" -> scrollId = cursor.readString();
        case "timed_out" -> isPartial |= cursor.readBoolean();
        case "_shards.failed" -> isPartial |= cursor.readLong() > 0;
        case "hits.total.value" -> totalCount = cursor.readLong();
        case "hits.hits" -> {
          documents = cursor.readArray(() -> readHit(cursor));
          hasHits = true;
        }
        default -> cursor.skipValue();
      }
    }
  }

  private static FetchedDocument readHit(JsonCursor cursor) {
    String id = null;
    Long version = null;
    byte[] source = null;
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (key) {
        case "_id" -> id = cursor.readString();
        case "_version" -> version = cursor.readLong();
        case "_source" -> source = cursor.readRawDocument();
        default -> cursor.skipValue();
      }
    }
    return new FetchedDocument(
        JsonCursor.require(id, "hit", "_id"),
        JsonCursor.require(version, "hit", "_version"),
        0,
        JsonCursor.require(source, "hit", "_source"),
        Map.of());
  }
}
