package com.kavra.search.server.rest.document;

import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.model.document.WriteResult;
import com.kavra.search.server.http.ErrorJson;
import com.kavra.search.server.http.RestResponse;
import java.util.List;
import tools.jackson.core.JsonGenerator;

/**
 * Renders the outcomes of writes. {@code _shards} counts the one replicated shard that a write goes
 * to, not its replicas: success always means that a majority of them has the write.
 */
final class WriteResponses {
  /** Rendering this many items takes about 0.2 ms. */
  private static final int MAX_INLINE_ITEM_COUNT = 1000;

  private WriteResponses() {}

  static RestResponse renderSingle(WriteOutcome outcome, boolean forcedRefresh) {
    return switch (outcome) {
      case WriteOutcome.Failure failure -> RestResponse.ofError(failure.error());
      case WriteOutcome.Success success ->
          RestResponse.ofJson(
              getStatus(success.result()),
              json -> {
                writeSuccess(json.writeStartObject(), success, forcedRefresh);
                json.writeEndObject();
              });
    };
  }

  /** Renders a bulk; {@code outcomes} has one element for each of {@code items}. */
  static RestResponse renderBulk(
      List<BulkItem> items, List<WriteOutcome> outcomes, long tookMillis, boolean forcedRefresh) {
    return RestResponse.ofJson(
            200,
            json -> {
              json.writeStartObject()
                  .writeNumberProperty("took", tookMillis)
                  .writeBooleanProperty(
                      "errors", outcomes.stream().anyMatch(WriteOutcome.Failure.class::isInstance))
                  .writeArrayPropertyStart("items");
              for (int index = 0; index < items.size(); index++) {
                writeItem(json, items.get(index), outcomes.get(index), forcedRefresh);
              }
              json.writeEndArray().writeEndObject();
            })
        .withLarge(items.size() > MAX_INLINE_ITEM_COUNT);
  }

  private static void writeItem(
      JsonGenerator json, BulkItem item, WriteOutcome outcome, boolean forcedRefresh) {
    json.writeStartObject().writeObjectPropertyStart(item.kind().getActionName());
    switch (outcome) {
      case WriteOutcome.Success success -> {
        writeSuccess(json, success, forcedRefresh);
        json.writeNumberProperty("status", getStatus(success.result()));
      }
      case WriteOutcome.Failure failure -> {
        json.writeStringProperty("_index", item.index())
            .writeStringProperty("_id", item.id())
            .writeNumberProperty("status", failure.error().getType().getHttpStatus());
        ErrorJson.writeError(json, failure.error());
      }
    }
    json.writeEndObject().writeEndObject();
  }

  private static void writeSuccess(
      JsonGenerator json, WriteOutcome.Success success, boolean forcedRefresh) {
    int shardCount = success.result() == WriteResult.NOOP ? 0 : 1;
    json.writeStringProperty("_index", success.index())
        .writeStringProperty("_id", success.id())
        .writeNumberProperty("_version", success.version())
        .writeStringProperty("result", getResultName(success.result()));
    if (forcedRefresh) {
      json.writeBooleanProperty("forced_refresh", true);
    }
    json.writeObjectPropertyStart("_shards")
        .writeNumberProperty("total", shardCount)
        .writeNumberProperty("successful", shardCount)
        .writeNumberProperty("failed", 0)
        .writeEndObject()
        .writeNumberProperty("_seq_no", success.seqNo())
        .writeNumberProperty("_primary_term", WriteCondition.PRIMARY_TERM);
  }

  private static String getResultName(WriteResult result) {
    return switch (result) {
      case CREATED -> "created";
      case UPDATED -> "updated";
      case DELETED -> "deleted";
      case NOT_FOUND -> "not_found";
      case NOOP -> "noop";
    };
  }

  private static int getStatus(WriteResult result) {
    return switch (result) {
      case CREATED -> 201;
      case NOT_FOUND -> 404;
      case UPDATED, DELETED, NOOP -> 200;
    };
  }
}
