package com.kavra.search.server.rest.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Strings;
import com.google.common.primitives.Doubles;
import com.kavra.search.cluster.write.DecodedText;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.codec.RequestTrees;
import com.kavra.search.model.job.JobAction;
import com.kavra.search.model.job.JobRequest;
import com.kavra.search.model.job.JobState;
import com.kavra.search.model.mapping.SourceFilter;
import com.kavra.search.model.script.ScriptRequest;
import com.kavra.search.model.script.UpdateScript;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.model.search.SearchRequestParser;
import com.kavra.search.server.http.RestRequest;
import com.kavra.search.server.rest.common.Parameters;
import com.kavra.search.server.rest.document.WriteEndpoints;
import com.kavra.search.server.rest.search.SearchBodies;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Collects one job from its URL parameters and its body. Every method throws a 400 for bad input.
 */
final class JobRequestParser {
  private static final int DEFAULT_BATCH_SIZE = 1000;

  private final RestRequest request;
  private final ObjectNode search = Json.MAPPER.createObjectNode();
  private long batchSize = DEFAULT_BATCH_SIZE;
  private long maxDocumentCount;
  private boolean proceedsAfterConflicts;
  private @Nullable ScriptRequest script;
  private @Nullable String sourceExpression;
  private @Nullable String destination;
  private @Nullable RemoteConnection remote;
  private @Nullable JsonNode remoteQuery;
  private boolean isCreateOnly;
  private JobAction.CopyMode versionMode = JobAction.CopyMode.ALWAYS;

  JobRequestParser(RestRequest request) {
    this.request = request;
    Parameters.checkPreference(request);
    Parameters.checkChoice(request, "wait_for_active_shards", "1");
    Parameters.checkChoice(request, "conflicts", "abort", "proceed");
    SearchRequestParser.checkBodySize(request.getBody().length);
    proceedsAfterConflicts = "proceed".equals(request.findParameter("conflicts"));
    maxDocumentCount =
        Math.min(
            requireNonNullElse(request.findLong("max_docs"), Long.MAX_VALUE),
            requireNonNullElse(request.findLong("size"), Long.MAX_VALUE));
  }

  static double parseRate(RestRequest request) {
    Double rate =
        Doubles.tryParse(requireNonNullElse(request.findParameter("requests_per_second"), "-1"));
    if (rate == null || !(rate == JobState.UNTHROTTLED || (rate > 0 && Double.isFinite(rate)))) {
      throw request.rejectParameter("requests_per_second", "a positive number, or -1 for no limit");
    }
    return rate;
  }

  JobRequest parseUpdate() {
    if (request.getBody().length > 0) {
      readBody(
          (key, cursor) -> {
            if (key.equals("script")) {
              readScript(cursor);
            } else {
              readQueryField("update_by_query", key, cursor);
            }
          });
    }
    readQueryParameter();
    return buildRequest(new JobAction.Update(script));
  }

  JobRequest parseDeletion() {
    if (request.getBody().length > 0 || request.findParameter("q") == null) {
      readBody((key, cursor) -> readQueryField("delete_by_query", key, cursor));
    }
    readQueryParameter();
    var _ = JsonCursor.require(search.get("query"), "delete_by_query", "query");
    return buildRequest(new JobAction.Delete());
  }

  JobRequest parseReindex() {
    readBody(
        (key, cursor) -> {
          switch (key) {
            case "source" -> readFields(cursor, this::readSourceField);
            case "dest" -> readFields(cursor, this::readDestinationField);
            case "script" -> readScript(cursor);
            default -> readCommonField("reindex", key.equals("size") ? "max_docs" : key, cursor);
          }
        });
    if (remote != null) {
      remoteQuery = search.remove("query");
    }
    if (isCreateOnly && versionMode != JobAction.CopyMode.ALWAYS) {
      throw ErrorType.VALIDATION.createException(
          "[op_type] create supports only [version_type] internal");
    }
    return buildRequest(
        new JobAction.Copy(
            JsonCursor.require(destination, "dest", "index"),
            isCreateOnly ? JobAction.CopyMode.NEVER : versionMode,
            script));
  }

  JobRequest parseLiveReindex() {
    return buildRequest(
        new JobAction.Replace(
            request.getPathVariable("destination"), request.getBoolean("delete_source", false)));
  }

  /** Returns {@code source.index} of a parsed reindex. */
  String getSourceExpression() {
    return JsonCursor.require(Strings.emptyToNull(sourceExpression), "source", "index");
  }

  @Nullable RemoteConnection findRemote() {
    return remote;
  }

  /** Returns {@code source.query} of a remote reindex. Only the remote cluster parses it. */
  @Nullable JsonNode findRemoteQuery() {
    return remoteQuery;
  }

  private void readQueryParameter() {
    if (request.findParameter("q") != null) {
      search.set("query", SearchBodies.readQueryString(request));
    }
  }

  private void readBody(BiConsumer<String, JsonCursor> fieldReader) {
    var _ =
        JsonCursor.parse(
            request.getRequiredBody(),
            cursor -> {
              readFields(cursor, fieldReader);
              return this;
            });
  }

  private static void readFields(JsonCursor cursor, BiConsumer<String, JsonCursor> fieldReader) {
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      fieldReader.accept(key, cursor);
    }
  }

  private void readQueryField(String context, String key, JsonCursor cursor) {
    switch (key) {
      case "query", "size" -> readSourceField(key, cursor);
      case "_source" -> cursor.skipValue();
      default -> readCommonField(context, key, cursor);
    }
  }

  private void readCommonField(String context, String key, JsonCursor cursor) {
    switch (key) {
      case "conflicts" -> proceedsAfterConflicts = cursor.readChoice("abort", "proceed");
      case "max_docs" -> maxDocumentCount = Math.min(maxDocumentCount, cursor.readLong());
      default -> throw JsonCursor.rejectField(context, key);
    }
  }

  private void readSourceField(String key, JsonCursor cursor) {
    switch (key) {
      case "index" -> sourceExpression = String.join(",", cursor.readList(cursor::readString));
      case "query" -> search.set("query", RequestTrees.parseObject(cursor.readRawObject()));
      case "size" -> batchSize = cursor.readLong();
      case "remote" -> remote = RemoteConnection.read(cursor);
      case "_source" -> {
        SourceFilter filter = SourceFilter.read(cursor);
        if (!filter.fetch()) {
          throw ErrorType.VALIDATION.createException("[_source] cannot be false in a reindex");
        }
        ObjectNode fields = search.putObject("_source");
        filter.includes().forEach(fields.putArray("includes")::add);
        filter.excludes().forEach(fields.putArray("excludes")::add);
      }
      default -> throw JsonCursor.rejectField("source", key);
    }
  }

  private void readDestinationField(String key, JsonCursor cursor) {
    switch (key) {
      case "index" -> destination = cursor.readString();
      case "op_type" -> isCreateOnly = cursor.readChoice("index", "create");
      case "routing" -> cursor.skipValue();
      case "version_type" ->
          versionMode =
              switch (cursor.readString()) {
                case "internal" -> JobAction.CopyMode.ALWAYS;
                case "external", "external_gt" -> JobAction.CopyMode.IF_VERSION_HIGHER;
                case "external_gte" -> JobAction.CopyMode.IF_VERSION_NOT_LOWER;
                default -> throw cursor.rejectValue("internal, external or external_gte");
              };
      default -> throw JsonCursor.rejectField("dest", key);
    }
  }

  private void readScript(JsonCursor cursor) {
    if (cursor.isNull()) {
      return;
    }
    byte[] body = request.getRequiredBody();
    script = DecodedText.readScript(cursor, body, 0, body.length);
    var _ = UpdateScript.compileSource(script.source());
  }

  private JobRequest buildRequest(JobAction action) {
    if (maxDocumentCount < 1) {
      throw ErrorType.VALIDATION.createException(
          "[max_docs] must be positive, got [%d]", maxDocumentCount);
    }
    long size =
        Math.min(maxDocumentCount, requireNonNullElse(request.findLong("scroll_size"), batchSize));
    if (size < 1) {
      throw ErrorType.VALIDATION.createException(
          "[scroll_size] and [size] must be positive, got [%d]", size);
    }
    if (!(action instanceof JobAction.Copy)) {
      search.put("_source", false);
    }
    ParsedSearch parsed =
        ParsedSearch.parse(Json.MAPPER.writeValueAsBytes(search.put("size", size)));
    return new JobRequest(
        action,
        new String(parsed.json(), UTF_8),
        parsed.request().size(),
        maxDocumentCount,
        proceedsAfterConflicts,
        WriteEndpoints.getTimeout(request).toMillis());
  }
}
