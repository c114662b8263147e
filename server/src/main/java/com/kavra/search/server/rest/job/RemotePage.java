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
  private long shardCount;
  private @Nullable Long successfulShardCount;

  RemotePage(JsonCursor cursor) {
    readObject(cursor, "");
  }

  /** OpenSearch counts an unassigned shard neither as failed nor as successful. */
  boolean isComplete() {
    return hasHits
        && !isPartial
        && (successfulShardCount == null ? shardCount == 0 : successfulShardCount >= shardCount);
  }

  private void readObject(JsonCursor cursor, String prefix) {
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (prefix + key) {
        case "hits", "_shards", "_clusters" -> readObject(cursor, prefix + key + ".");
        case "_scroll_id" -> scrollId = cursor.readString();
        case "timed_out" -> isPartial |= cursor.readBoolean();
        case "_shards.failed", "_clusters.skipped", "_clusters.partial", "_clusters.failed" ->
            isPartial |= cursor.readLong() > 0;
        case "_shards.total" -> shardCount = cursor.readLong();
        case "_shards.successful" -> successfulShardCount = cursor.readLong();
        case "hits.total" -> {
          if (cursor.isObject()) {
            readObject(cursor, "hits.total.");
          } else {
            totalCount = cursor.readLong();
          }
        }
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
