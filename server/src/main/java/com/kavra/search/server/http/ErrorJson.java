package com.kavra.search.server.http;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.core.JsonGenerator;

/** Writes the {@code error} field in OpenSearch's two forms. */
public final class ErrorJson {
  /** A message may quote the client's input, which may be megabytes long. */
  private static final int MAX_REASON_LENGTH = 2000;

  private static final Pattern BRACKETED_NAME = Pattern.compile("\\[([^\\]]{1,255})]");

  private ErrorJson() {}

  /** Writes the form of a bulk item. */
  public static void writeError(JsonGenerator json, KavraException error) {
    json.writeObjectPropertyStart("error");
    writeCause(json, error);
    json.writeEndObject();
  }

  /** Writes the form of a whole request. */
  public static void writeErrorWithRootCause(JsonGenerator json, KavraException error) {
    json.writeObjectPropertyStart("error").writeArrayPropertyStart("root_cause").writeStartObject();
    writeCause(json, error);
    json.writeEndObject().writeEndArray();
    writeCause(json, error);
    json.writeEndObject();
  }

  private static void writeCause(JsonGenerator json, KavraException error) {
    String reason = error.getMessage();
    json.writeStringProperty("type", error.getType().getTypeName());
    json.writeStringProperty(
        "reason",
        reason.length() > MAX_REASON_LENGTH
            ? reason.substring(0, MAX_REASON_LENGTH) + "..."
            : reason);
    if (error.getType() == ErrorType.INDEX_NOT_FOUND) {
      // Only the type and the message of an error cross the transport.
      Matcher matcher = BRACKETED_NAME.matcher(reason);
      if (matcher.find()) {
        json.writeStringProperty("index", matcher.group(1));
      }
    }
  }
}
