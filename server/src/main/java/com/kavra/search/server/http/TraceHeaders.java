package com.kavra.search.server.http;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import org.jspecify.annotations.Nullable;

/** The headers by which a client recognizes its request in the response and in the slow log. */
public record TraceHeaders(@Nullable String opaqueId, @Nullable String traceParent) {
  public static final TraceHeaders NONE = new TraceHeaders(null, null);

  private static final AsciiString OPAQUE_ID = AsciiString.cached("X-Opaque-Id");
  private static final AsciiString TRACE_PARENT = AsciiString.cached("traceparent");
  private static final int MAX_LENGTH = 256;
  private static final CharMatcher CONTROL_CHARACTERS =
      CharMatcher.inRange('\0', '\u001f').or(CharMatcher.is('\u007f'));

  public static TraceHeaders readHeaders(HttpHeaders headers) {
    String opaqueId = readValue(headers, OPAQUE_ID);
    String traceParent = readValue(headers, TRACE_PARENT);
    return opaqueId == null && traceParent == null ? NONE : new TraceHeaders(opaqueId, traceParent);
  }

  public void writeHeaders(HttpHeaders headers) {
    if (opaqueId != null) {
      headers.set(OPAQUE_ID, opaqueId);
    }
    if (traceParent != null) {
      headers.set(TRACE_PARENT, traceParent);
    }
  }

  private static @Nullable String readValue(HttpHeaders headers, AsciiString name) {
    String value = headers.get(name);
    return value == null
        ? null
        : CONTROL_CHARACTERS.replaceFrom(Ascii.truncate(value, MAX_LENGTH, ""), '?');
  }
}
