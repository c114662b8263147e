package com.kavra.search.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.kavra.search.model.ErrorType;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The decoded URI of a request.
 *
 * @param path as sent, for messages
 * @param segments split before they are decoded, so that an id may contain {@code %2F}
 */
record RequestTarget(String path, List<String> segments, Map<String, String> parameters) {
  static RequestTarget parse(String rawUri) {
    // Netty reads one character for each byte; curl sends UTF-8 without percent-encoding.
    String uri = new String(rawUri.getBytes(ISO_8859_1), UTF_8);
    int queryIndex = uri.indexOf('?');
    String path = queryIndex < 0 ? uri : uri.substring(0, queryIndex);
    if (!path.startsWith("/")) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException("uri [%s] must start with /", path);
    }
    try {
      return new RequestTarget(
          path, splitPath(path), queryIndex < 0 ? Map.of() : decodeParameters(uri));
    } catch (IllegalArgumentException e) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException("malformed uri: %s", e.getMessage());
    }
  }

  private static List<String> splitPath(String path) {
    List<String> segments = new ArrayList<>(4);
    for (int start = 1, end; start < path.length(); start = end + 1) {
      end = path.indexOf('/', start);
      if (end < 0) {
        end = path.length();
      }
      String segment = path.substring(start, end);
      segments.add(
          segment.indexOf('%') < 0
              ? segment
              : QueryStringDecoder.decodeComponent(segment.replace("+", "%2B")));
    }
    return segments;
  }

  private static Map<String, String> decodeParameters(String uri) {
    Map<String, String> parameters = new HashMap<>();
    new QueryStringDecoder(uri)
        .parameters()
        .forEach((name, values) -> parameters.put(name, values.getLast()));
    return parameters;
  }
}
