package com.kavra.search.model.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.kavra.search.model.NamePatterns;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.codec.JsonScanner;
import java.util.Arrays;
import java.util.List;

/**
 * Applies a {@link SourceFilter} to one valid document by copying byte ranges, so that no value is
 * decoded or reformatted. As in OpenSearch, an object or array that ends up empty is dropped unless
 * it is a member that was included itself.
 */
final class SourceProjection {
  private final SourceFilter filter;
  private final byte[] source;
  private final Runnable preemptionPoll;

  /** Never longer than {@code source}: it is {@code source} with ranges left out. */
  private final byte[] output;

  private int length;

  /** The offset of the next unread byte of {@code source}. */
  private int position;

  SourceProjection(SourceFilter filter, byte[] source, Runnable preemptionPoll) {
    this.preemptionPoll = preemptionPoll;
    this.filter = filter;
    this.source = source;
    this.output = new byte[source.length];
  }

  byte[] project(String path) {
    position = JsonScanner.skipSeparators(source, 0);
    copyObject(path.isEmpty() ? "" : path + ".", filter.includes().isEmpty());
    return Arrays.copyOf(output, length);
  }

  /** Copies the selected fields and returns whether there was one. */
  private boolean copyObject(String prefix, boolean isParentIncluded) {
    output[length++] = source[position++];
    int contentStart = length;
    while (advanceToToken() != '}') {
      int nameStart = position;
      if (prefix.isEmpty()
          && isParentIncluded
          && !mayStartPattern(filter.excludes(), source[nameStart + 1])) {
        position =
            JsonScanner.skipValue(
                source,
                JsonScanner.skipSeparators(source, JsonScanner.skipString(source, nameStart)));
        appendSeparator(contentStart);
        appendRange(nameStart, position);
        continue;
      }
      String path = prefix.isEmpty() ? readName() : prefix + readName();
      boolean isContainer = isContainerStart(advanceToToken());
      boolean isIncluded = isParentIncluded || matchesPathOrParent(filter.includes(), path);
      if (matchesPathOrParent(filter.excludes(), path)
          || !(isIncluded || (isContainer && mayMatchBelow(filter.includes(), path)))) {
        position = JsonScanner.skipValue(source, position);
        continue;
      }
      int rollbackLength = length;
      appendSeparator(contentStart);
      appendRange(nameStart, position);
      if (!copyValue(path, isIncluded) && !isIncluded) {
        length = rollbackLength;
      }
    }
    output[length++] = source[position++];
    return length - contentStart > 1;
  }

  /** Copies the selected elements and returns whether there was one. */
  private boolean copyArray(String path, boolean isIncluded) {
    output[length++] = source[position++];
    int contentStart = length;
    while (advanceToToken() != ']') {
      if (isIncluded || isContainerStart(source[position])) {
        int rollbackLength = length;
        appendSeparator(contentStart);
        if (!copyValue(path, isIncluded)) {
          length = rollbackLength;
        }
      } else {
        position = JsonScanner.skipValue(source, position);
      }
    }
    output[length++] = source[position++];
    return length - contentStart > 1;
  }

  private boolean copyValue(String path, boolean isIncluded) {
    int start = position;
    if (isContainerStart(source[start])
        && (!isIncluded || mayMatchBelow(filter.excludes(), path))) {
      return source[start] == '{'
          ? copyObject(path + ".", isIncluded)
          : copyArray(path, isIncluded);
    }
    position = JsonScanner.skipValue(source, start);
    appendRange(start, position);
    return true;
  }

  /** Returns false only if no pattern matches a path that has {@code path} as a parent. */
  private boolean mayMatchBelow(List<String> patterns, String path) {
    for (String pattern : patterns) {
      preemptionPoll.run();
      int starIndex = pattern.indexOf('*');
      if ((pattern.startsWith(path) && pattern.startsWith(".", path.length()))
          || (starIndex >= 0 && path.regionMatches(0, pattern, 0, starIndex))) {
        return true;
      }
    }
    return false;
  }

  /** Spares most members the decoding of their names, as beside an excluded vector. */
  private static boolean mayStartPattern(List<String> patterns, byte firstByte) {
    boolean mayStart = firstByte < 0 || firstByte == '\\' || firstByte == '"';
    for (int i = 0; !mayStart && i < patterns.size(); i++) {
      String pattern = patterns.get(i);
      mayStart = pattern.isEmpty() || pattern.charAt(0) == '*' || pattern.charAt(0) == firstByte;
    }
    return mayStart;
  }

  /** Skips white space and separators, and returns the first byte of the next token. */
  private byte advanceToToken() {
    position = JsonScanner.skipSeparators(source, position);
    return source[position];
  }

  private static boolean isContainerStart(byte firstByte) {
    return firstByte == '{' || firstByte == '[';
  }

  private String readName() {
    int start = position;
    position = JsonScanner.skipString(source, start);
    String name = new String(source, start + 1, position - start - 2, UTF_8);
    return name.indexOf('\\') < 0
        ? name
        : Json.MAPPER.readTree(source, start, position - start).asString();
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
    for (int end = path.length(); !patterns.isEmpty(); ) {
      String candidate = path.substring(0, end);
      for (String pattern : patterns) {
        preemptionPoll.run();
        if (NamePatterns.matches(pattern, candidate)) {
          return true;
        }
      }
      end = path.lastIndexOf('.', end - 1);
      if (end <= 0) {
        break;
      }
    }
    return false;
  }
}
