package com.kavra.search.model.mapping;

import com.kavra.search.model.NamePatterns;
import com.kavra.search.model.codec.Json;
import java.util.Arrays;
import java.util.List;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;

/**
 * Applies a {@link SourceFilter} to one document by copying byte ranges, so that no value is
 * decoded or reformatted. As in OpenSearch, an object or array that ends up empty is dropped unless
 * it is a member that was included itself.
 */
final class SourceProjection {
  /** Stored documents were validated on write. */
  private static final JsonFactory FACTORY =
      Json.MAPPER
          .tokenStreamFactory()
          .rebuild()
          .disable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .build();

  private final SourceFilter filter;
  private final byte[] source;
  private final JsonParser parser;
  private final Runnable preemptionPoll;

  /** Never longer than {@code source}: it is {@code source} with ranges left out. */
  private final byte[] output;

  private int length;

  SourceProjection(SourceFilter filter, byte[] source, Runnable preemptionPoll) {
    this.preemptionPoll = preemptionPoll;
    this.filter = filter;
    this.source = source;
    this.parser = FACTORY.createParser(ObjectReadContext.empty(), source);
    this.output = new byte[source.length];
  }

  byte[] project(String path) {
    try (parser) {
      parser.nextToken();
      copyObject(path.isEmpty() ? "" : path + ".", filter.includes().isEmpty());
    }
    return Arrays.copyOf(output, length);
  }

  /** Copies the selected fields and returns whether there was one. */
  private boolean copyObject(String prefix, boolean isParentIncluded) {
    output[length++] = '{';
    int contentStart = length;
    while (parser.nextToken() != JsonToken.END_OBJECT) {
      int nameStart = getTokenOffset();
      String path = prefix.isEmpty() ? parser.currentName() : prefix + parser.currentName();
      JsonToken token = parser.nextToken();
      boolean isIncluded = isParentIncluded || matchesPathOrParent(filter.includes(), path);
      if (matchesPathOrParent(filter.excludes(), path) || (!isIncluded && !token.isStructStart())) {
        parser.skipChildren();
        continue;
      }
      int rollbackLength = length;
      appendSeparator(contentStart);
      appendRange(nameStart, getTokenOffset());
      if (!copyValue(path, isIncluded) && !isIncluded) {
        length = rollbackLength;
      }
    }
    output[length++] = '}';
    return length - contentStart > 1;
  }

  /** Copies the selected elements and returns whether there was one. */
  private boolean copyArray(String path, boolean isIncluded) {
    output[length++] = '[';
    int contentStart = length;
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      if (isIncluded || parser.currentToken().isStructStart()) {
        int rollbackLength = length;
        appendSeparator(contentStart);
        if (!copyValue(path, isIncluded)) {
          length = rollbackLength;
        }
      }
    }
    output[length++] = ']';
    return length - contentStart > 1;
  }

  private boolean copyValue(String path, boolean isIncluded) {
    JsonToken token = parser.currentToken();
    if (token.isStructStart() && (!isIncluded || mayExcludeBelow(path + "."))) {
      return token == JsonToken.START_OBJECT
          ? copyObject(path + ".", isIncluded)
          : copyArray(path, isIncluded);
    }
    int start = getTokenOffset();
    parser.skipChildren();
    appendRange(start, findTokenEnd());
    return true;
  }

  private boolean mayExcludeBelow(String prefix) {
    for (String pattern : filter.excludes()) {
      preemptionPoll.run();
      int starIndex = pattern.indexOf('*');
      if (pattern.startsWith(prefix)
          || (starIndex >= 0 && prefix.regionMatches(0, pattern, 0, starIndex))) {
        return true;
      }
    }
    return false;
  }

  private int findTokenEnd() {
    int position = getTokenOffset();
    if (parser.currentToken() != JsonToken.VALUE_STRING) {
      return position + parser.getStringLength();
    }
    do {
      position += source[position] == '\\' ? 2 : 1;
    } while (source[position] != '"');
    return position + 1;
  }

  private int getTokenOffset() {
    return (int) parser.currentTokenLocation().getByteOffset();
  }

  private void appendSeparator(int contentStart) {
    if (length > contentStart) {
      output[length++] = ',';
    }
  }

  private void appendRange(int start, int end) {
    System.arraycopy(source, start, output, length, end - start);
    length += end - start;
  }

  /** A field name may itself contain dots, so each of its parents is tried too. */
  private boolean matchesPathOrParent(List<String> patterns, String path) {
    for (String pattern : patterns) {
      int end = path.length();
      do {
        preemptionPoll.run();
        if (NamePatterns.matches(pattern, path.substring(0, end))) {
          return true;
        }
        end = path.lastIndexOf('.', end - 1);
      } while (end > 0);
    }
    return false;
  }
}
