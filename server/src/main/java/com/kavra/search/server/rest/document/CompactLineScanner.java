package com.kavra.search.server.rest.document;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.kavra.search.model.script.ScriptJson;
import com.kavra.search.model.script.ScriptRequest;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads the forms in which clients send nearly all bulk lines, without the cost of creating a JSON
 * parser for each (journal/http-layer.md). A method returns null for any other input, valid or not,
 * and the caller then uses the JSON parser. So this class never decides that a line is wrong.
 */
final class CompactLineScanner {
  private static final int MAX_NUMBER_DIGITS = 3;

  /** Below this, no limit of the JSON parser can apply. */
  private static final int MAX_PARAMS_BYTES = 1000;

  private static final WriteKind[] KINDS = WriteKind.values();
  private static final byte[][] ACTION_PREFIXES =
      Arrays.stream(KINDS)
          .map(kind -> encode("{\"" + kind.getActionName() + "\":{"))
          .toArray(byte[][]::new);
  private static final byte[] INDEX_KEY = encode("\"_index\":\"");
  private static final byte[] ID_KEY = encode("\"_id\":\"");
  private static final byte[] RETRY_KEY = encode("\"retry_on_conflict\":");
  private static final byte[] ACTION_SUFFIX = encode("}}");
  private static final byte[] DOC_PREFIX = encode("{\"doc\":{");

  private static final byte[] SCRIPT_PREFIX = encode("{\"script\":{");
  private static final byte[] SOURCE_KEY = encode("\"source\":\"");
  private static final byte[] PARAMS_KEY = encode("\"params\":{");
  private static final byte[] LANG_MEMBER = encode("\"lang\":\"painless\"");

  private final byte[] bytes;
  private final int end;
  private int position;

  CompactLineScanner(byte[] bytes, int offset, int length) {
    this.bytes = bytes;
    this.position = offset;
    this.end = offset + length;
  }

  /**
   * Reads an action with no whitespace, and with some of {@code _index}, {@code _id} and a short
   * {@code retry_on_conflict}, whose strings are ASCII without escapes.
   */
  @Nullable WriteBuilder scanAction(String defaultIndex) {
    WriteKind kind = scanKind();
    if (kind == null) {
      return null;
    }
    String index = null;
    String id = null;
    boolean hasRetryCount = false;
    do {
      if (id == null && skip(ID_KEY)) {
        id = scanString();
        if (id == null) {
          return null;
        }
      } else if (index == null && skip(INDEX_KEY)) {
        index = scanString();
        if (index == null) {
          return null;
        }
      } else if (!hasRetryCount && skip(RETRY_KEY) && skipSmallNumber()) {
        hasRetryCount = true;
      } else {
        return null;
      }
    } while (skip(','));
    WriteBuilder write = new WriteBuilder(kind, index == null ? defaultIndex : index);
    write.id = id;
    return skip(ACTION_SUFFIX) && position == end && !write.index.isEmpty() ? write : null;
  }

  /**
   * Returns the object in {@code {"doc":{...}}}. Only its end is found here; the write coordinator
   * parses it, and rejects it if it is malformed.
   */
  byte @Nullable [] scanPatch() {
    if (!skip(DOC_PREFIX)) {
      return null;
    }
    int start = position - 1;
    int depth = 1;
    while (depth > 0 && position < end) {
      switch (bytes[position++]) {
        case '{' -> depth++;
        case '}' -> depth--;
        case '"' -> skipRestOfString();
        default -> {}
      }
    }
    return depth == 0 && skip('}') && position == end
        ? Arrays.copyOfRange(bytes, start, end - 1)
        : null;
  }

  /** Reads {@code {"script":{...}}} whose parameters are decimal numbers and plain strings. */
  @Nullable ScriptRequest scanScript() {
    if (!skip(SCRIPT_PREFIX)) {
      return null;
    }
    String source = null;
    Map<String, @Nullable Object> params = new LinkedHashMap<>();
    boolean hasLanguage = false;
    boolean isValid;
    do {
      if (source == null && skip(SOURCE_KEY)) {
        source = scanString();
        isValid = source != null;
      } else if (params.isEmpty() && skip(PARAMS_KEY)) {
        isValid = tryScanParams(params);
      } else {
        isValid = !hasLanguage && skip(LANG_MEMBER);
        hasLanguage = true;
      }
    } while (isValid && skip(','));
    return isValid && source != null && skip(ACTION_SUFFIX) && position == end
        ? ScriptRequest.create(source, params)
        : null;
  }

  private boolean tryScanParams(Map<String, @Nullable Object> params) {
    if (end - position > MAX_PARAMS_BYTES) {
      return false;
    }
    do {
      String name = skip('"') ? scanString() : null;
      if (name == null || !skip(':')) {
        return false;
      }
      Object value = skip('"') ? scanString() : scanDecimal();
      if (value == null || params.put(name, value) != null) {
        return false;
      }
    } while (skip(','));
    return skip('}');
  }

  private @Nullable Object scanDecimal() {
    int start = position;
    var _ = skip('-');
    return (skip('0') || skipDigits()) && (!skip('.') || skipDigits())
        ? ScriptJson.parseScalar(new String(bytes, start, position - start, ISO_8859_1))
        : null;
  }

  private boolean skipDigits() {
    int start = position;
    while (skipDigit()) {}
    return position > start;
  }

  private @Nullable WriteKind scanKind() {
    for (int index = 0; index < KINDS.length; index++) {
      if (skip(ACTION_PREFIXES[index])) {
        return KINDS[index];
      }
    }
    return null;
  }

  private @Nullable String scanString() {
    int start = position;
    // Bytes are signed, so the comparison with a space also stops at any non-ASCII byte.
    while (position < end
        && bytes[position] >= ' '
        && bytes[position] != '"'
        && bytes[position] != '\\') {
      position++;
    }
    return skip('"') ? new String(bytes, start, position - 1 - start, ISO_8859_1) : null;
  }

  private void skipRestOfString() {
    while (position < end && bytes[position] != '"') {
      position += bytes[position] == '\\' ? 2 : 1;
    }
    position++;
  }

  /** Skips a number of a few digits. JSON allows no digit after a leading zero. */
  private boolean skipSmallNumber() {
    if (skip('0')) {
      return true;
    }
    int digitCount = 0;
    while (digitCount < MAX_NUMBER_DIGITS && skipDigit()) {
      digitCount++;
    }
    return digitCount > 0;
  }

  private boolean skipDigit() {
    return position < end
        && bytes[position] >= '0'
        && bytes[position] <= '9'
        && skip((char) bytes[position]);
  }

  private boolean skip(char expected) {
    boolean matches = position < end && bytes[position] == expected;
    position += matches ? 1 : 0;
    return matches;
  }

  private boolean skip(byte[] expected) {
    int expectedEnd = position + expected.length;
    boolean matches =
        expectedEnd <= end
            && Arrays.equals(bytes, position, expectedEnd, expected, 0, expected.length);
    position = matches ? expectedEnd : position;
    return matches;
  }

  private static byte[] encode(String text) {
    return text.getBytes(US_ASCII);
  }
}
