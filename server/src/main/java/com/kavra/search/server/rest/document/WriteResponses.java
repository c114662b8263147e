package com.kavra.search.server.rest.document;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.model.document.WriteResult;
import com.kavra.search.model.mapping.SourceFilter;
import com.kavra.search.server.http.ErrorJson;
import com.kavra.search.server.http.RawJson;
import com.kavra.search.server.http.RestResponse;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.io.JsonStringEncoder;

/**
 * Renders the outcomes of writes. {@code _shards} counts the one replicated shard that a write goes
 * to, not its replicas: success always means that a majority of them has the write.
 */
final class WriteResponses {
  private static final int EXPECTED_ITEM_BYTES = 200;

  private static final String ONE_SHARD = "\"_shards\":{\"total\":1,\"successful\":1,\"failed\":0}";
  private static final String NO_SHARD = ONE_SHARD.replace('1', '0');
  private static final List<String> ITEM_PREFIXES =
      Stream.of(WriteKind.values()).map(kind -> "{\"" + kind.getActionName() + "\":{").toList();
  private static final List<String> ITEM_SUFFIXES =
      Stream.of(WriteResult.values())
          .map(result -> ",\"status\":" + getStatus(result) + "}}")
          .toList();

  private WriteResponses() {}

  static RestResponse renderSingle(
      WriteOutcome outcome, SourceFilter sourceFilter, boolean forcedRefresh) {
    return switch (outcome) {
      case WriteOutcome.Failure failure -> RestResponse.ofError(failure.error());
      case WriteOutcome.Success success ->
          RestResponse.ofJson(
              getStatus(success.result()),
              json ->
                  writeSuccess(
                      json, "{", success, forcedRefresh, renderGet(success, sourceFilter) + "}"));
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
        .withExpectedBytes((long) items.size() * EXPECTED_ITEM_BYTES);
  }

  /** Returns about how long the entry of {@code item} is. An error may quote its names again. */
  static long estimateItemBytes(BulkItem item) {
    String id = item.id();
    return EXPECTED_ITEM_BYTES + 2L * (item.index().length() + (id == null ? 0 : id.length()));
  }

  private static void writeItem(
      JsonGenerator json, BulkItem item, WriteOutcome outcome, boolean forcedRefresh) {
    switch (outcome) {
      case WriteOutcome.Success success -> {
        String suffix = ITEM_SUFFIXES.get(success.result().ordinal());
        writeSuccess(
            json,
            ITEM_PREFIXES.get(item.kind().ordinal()),
            success,
            forcedRefresh,
            success.source() != null && item instanceof BulkItem.Valid valid
                ? renderGet(success, valid.sourceFilter()) + suffix
                : suffix);
      }
      case WriteOutcome.Failure failure -> {
        json.writeStartObject()
            .writeObjectPropertyStart(item.kind().getActionName())
            .writeStringProperty("_index", item.index())
            .writeStringProperty("_id", item.id())
            .writeNumberProperty("status", failure.error().getType().getHttpStatus());
        ErrorJson.writeError(json, failure.error());
        json.writeEndObject().writeEndObject();
      }
    }
  }

  /** One concatenation replaces a dozen calls of the generator (journal/http-layer.md). */
  private static void writeSuccess(
      JsonGenerator json,
      String prefix,
      WriteOutcome.Success success,
      boolean forcedRefresh,
      String suffix) {
    String text =
        prefix
            + "\"_index\":\""
            + escape(success.index())
            + "\",\"_id\":\""
            + escape(success.id())
            + "\",\"_version\":"
            + success.version()
            + ",\"result\":\""
            + getResultName(success.result())
            + (forcedRefresh ? "\",\"forced_refresh\":true," : "\",")
            + (success.result() == WriteResult.NOOP ? NO_SHARD : ONE_SHARD)
            + ",\"_seq_no\":"
            + success.seqNo()
            + ",\"_primary_term\":"
            + success.primaryTerm()
            + suffix;
    RawJson.writeValue(json, text.getBytes(UTF_8));
  }

  /** Returns the {@code get} member after a comma, or nothing if {@code success} has no source. */
  private static String renderGet(WriteOutcome.Success success, SourceFilter sourceFilter) {
    return success.source() == null
        ? ""
        : ",\"get\":{\"_seq_no\":"
            + success.seqNo()
            + ",\"_primary_term\":"
            + success.primaryTerm()
            + ",\"found\":true,\"_source\":"
            + new String(sourceFilter.apply(success.source(), () -> {}), UTF_8)
            + "}";
  }

  /** Returns {@code text} as the content of a JSON string. */
  private static String escape(String text) {
    for (int index = 0; index < text.length(); index++) {
      char next = text.charAt(index);
      if (next < ' ' || next == '"' || next == '\\') {
        return new String(JsonStringEncoder.getInstance().quoteAsCharArray(text));
      }
    }
    return text;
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
