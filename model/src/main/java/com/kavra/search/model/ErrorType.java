package com.kavra.search.model;

import com.google.errorprone.annotations.FormatMethod;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The kinds of failure that a client can see, with their HTTP status and {@code error.type}. */
public enum ErrorType {
  ILLEGAL_ARGUMENT(400, "illegal_argument_exception"),
  PARSING(400, "parsing_exception"),
  MAPPER_PARSING(400, "mapper_parsing_exception"),
  STRICT_DYNAMIC_MAPPING(400, "strict_dynamic_mapping_exception"),
  VALIDATION(400, "action_request_validation_exception"),
  INVALID_QUERY(400, "query_shard_exception"),
  INVALID_INDEX_NAME(400, "invalid_index_name_exception"),
  ALREADY_EXISTS(400, "resource_already_exists_exception"),
  INVALID_REPOSITORY(400, "repository_exception"),
  INVALID_SNAPSHOT_NAME(400, "invalid_snapshot_name_exception"),
  UNAUTHENTICATED(401, "security_exception"),
  FORBIDDEN(403, "security_exception"),
  INDEX_BLOCKED(403, "cluster_block_exception"),
  NOT_FOUND(404, "resource_not_found_exception"),
  INDEX_NOT_FOUND(404, "index_not_found_exception"),
  DOCUMENT_MISSING(404, "document_missing_exception"),
  REPOSITORY_MISSING(404, "repository_missing_exception"),
  SNAPSHOT_MISSING(404, "snapshot_missing_exception"),
  METHOD_NOT_ALLOWED(405, "method_not_allowed_exception"),
  UNSUPPORTED_CONTENT_TYPE(406, "content_type_header_exception"),
  REQUEST_TIMEOUT(408, "request_timeout_exception"),
  VERSION_CONFLICT(409, "version_conflict_engine_exception"),
  /** An upgrade cannot be finalized yet. */
  UPGRADE_INCOMPLETE(409, "upgrade_incomplete_exception"),
  TOO_LARGE(413, "content_too_long_exception"),

  /** A queue or buffer is full. A write was not applied and never will be (I4). */
  BUSY(429, "rejected_execution_exception"),

  /** The request can be retried. A write was not applied and never will be (I4). */
  UNAVAILABLE(503, "unavailable_shards_exception"),

  /** A write may or may not apply, at most once. Not 503, because clients resend on that status. */
  WRITE_OUTCOME_UNKNOWN(500, "write_outcome_unknown"),
  SNAPSHOT_FAILED(500, "snapshot_exception"),
  INTERNAL(500, "internal_server_error"),

  /**
   * Not 503, after which clients repeat the search at once on other nodes. Only the REST layer
   * creates it, so it never crosses the transport.
   */
  SEARCH_TIMEOUT(429, "timeout_exception"),
  /** A point in time has expired, or was deleted or lost. */
  SEARCH_CONTEXT_MISSING(404, "search_context_missing_exception"),
  /** The attempt of a job is not its current one. */
  JOB_SUPERSEDED(409, "job_superseded_exception");

  private final int httpStatus;
  private final String typeName;

  ErrorType(int httpStatus, String typeName) {
    this.httpStatus = httpStatus;
    this.typeName = typeName;
  }

  public int getHttpStatus() {
    return httpStatus;
  }

  /** Returns whether clients send a request again after this error, which has no effect (I4). */
  public boolean isRetryable() {
    return httpStatus == 429 || httpStatus == 503;
  }

  public String getTypeName() {
    return typeName;
  }

  /** Returns an exception of this type with a formatted message. */
  @FormatMethod
  public KavraException createException(String format, @Nullable Object... arguments) {
    return new KavraException(this, String.format(Locale.ROOT, format, arguments));
  }
}
