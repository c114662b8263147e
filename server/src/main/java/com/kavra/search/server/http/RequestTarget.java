package com.kavra.search.server.http;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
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
 * @param length of the whole URI as sent
 */
public record RequestTarget(
    String path, List<String> segments, Map<String, String> parameters, int length) {
  /** Parses a URI with one character for each byte, as Netty reads it. */
  public static RequestTarget parse(String uri) {
    int queryIndex = uri.indexOf('?');
    String path = queryIndex < 0 ? uri : uri.substring(0, queryIndex);
    if (!path.startsWith("/")) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException("uri [%s] must start with /", path);
    }
    try {
      return new RequestTarget(
          path, splitPath(path), queryIndex < 0 ? Map.of() : decodeParameters(uri), uri.length());
    } catch (IllegalArgumentException e) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException("malformed uri: %s", e.getMessage());
    }
  }

  public int countPathCommas() {
    int commaCount = 0;
    for (String segment : segments) {
      commaCount += CharMatcher.is(',').countIn(segment);
    }
    return commaCount;
  }

  private static List<String> splitPath(String path) {
    List<String> segments = new ArrayList<>(4);
    for (int start = 1, end; start < path.length(); start = end + 1) {
      end = path.indexOf('/', start);
      if (end < 0) {
        end = path.length();
      }
      String segment = path.substring(start, end);
      if (segment.indexOf('%') >= 0) {
        segment = QueryStringDecoder.decodeComponent(segment.replace("+", "%2B"), ISO_8859_1);
      }
      segments.add(decodeUtf8(segment));
    }
    return segments;
  }

  private static Map<String, String> decodeParameters(String uri) {
    Map<String, String> parameters = new HashMap<>();
    new QueryStringDecoder(uri, ISO_8859_1)
        .parameters()
        .forEach((name, values) -> parameters.put(decodeUtf8(name), decodeUtf8(values.getLast())));
    return parameters;
  }

  /** Replacing malformed bytes would map different ids to one document, so they are an error. */
  private static String decodeUtf8(String octets) {
    if (CharMatcher.ascii().matchesAllOf(octets)) {
      return octets;
    }
    byte[] bytes = octets.getBytes(ISO_8859_1);
    checkArgument(Utf8.isWellFormed(bytes), "[%s] is not encoded in UTF-8", octets);
    return new String(bytes, UTF_8);
  }
}
