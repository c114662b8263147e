package com.kavra.search.model.script;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Writes a script's values as JSON in UTF-8. It stores at most {@code maxBytes}, and counts the
 * bytes and the work of the rest. It uses no library, because the bytes are part of what a log
 * entry does. Not thread-safe.
 */
public final class ScriptJsonWriter {
  /** The characters that are encoded at a time. */
  private static final int CHUNK_LENGTH = 8 << 10;

  private final WorkMeter meter;
  private final int maxBytes;
  private final StringBuilder json = new StringBuilder();
  private final List<byte[]> chunks = new ArrayList<>();
  private long byteCount;

  public ScriptJsonWriter(WorkMeter meter, int maxBytes) {
    this.meter = meter;
    this.maxBytes = maxBytes;
  }

  /** Writes {@code object}, or throws a 4xx. */
  public void writeObject(Map<String, @Nullable Object> object) {
    appendValue(object, 0);
    encodeChunk();
  }

  public long getByteCount() {
    return byteCount;
  }

  /** Returns the JSON, which must have at most {@code maxBytes}. */
  public byte[] toByteArray() {
    checkState(
        byteCount <= maxBytes, "the JSON has %s bytes, but maxBytes is %s", byteCount, maxBytes);
    return chunks.size() == 1 ? chunks.getFirst() : Bytes.concat(chunks.toArray(byte[][]::new));
  }

  private void appendValue(@Nullable Object value, int depth) {
    meter.chargeVisit(depth);
    encodeChunkIfFull();
    String separator = "";
    switch (value) {
      case Map<?, ?> map -> {
        json.append('{');
        for (Map.Entry<?, ?> entry : map.entrySet()) {
          json.append(separator);
          appendString(ScriptValues.asString(entry.getKey()));
          json.append(':');
          appendValue(entry.getValue(), depth + 1);
          separator = ",";
        }
        json.append('}');
      }
      case List<?> list -> {
        json.append('[');
        for (Object element : list) {
          json.append(separator);
          appendValue(element, depth + 1);
          separator = ",";
        }
        json.append(']');
      }
      case CharSequence text -> appendString(text);
      case Number number when !Double.isFinite(number.doubleValue()) ->
          throw new ScriptException(
              "the script stores [" + number + "], which is not a JSON number");
      case null, default -> {
        String literal = value instanceof NumberLiteral(String text) ? text : String.valueOf(value);
        meter.chargeUnits(literal.length());
        json.append(literal);
      }
    }
  }

  private void appendString(CharSequence text) {
    meter.chargeUnits(text.length());
    json.append('"');
    for (int index = 0; index < text.length(); ) {
      int codePoint = Character.codePointAt(text, index);
      index += Character.charCount(codePoint);
      if (codePoint == '"' || codePoint == '\\') {
        json.append('\\').appendCodePoint(codePoint);
      } else if (codePoint == '\n') {
        json.append("\\n");
      } else if (codePoint < ' '
          || (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE)) {
        String digits = HexFormat.of().toHexDigits((char) codePoint);
        meter.chargeUnits(digits.length());
        json.append("\\u").append(digits);
      } else {
        json.appendCodePoint(codePoint);
      }
      encodeChunkIfFull();
    }
    json.append('"');
  }

  /** Must not be called between the two surrogates of a code point. */
  private void encodeChunkIfFull() {
    if (json.length() >= CHUNK_LENGTH) {
      encodeChunk();
    }
  }

  private void encodeChunk() {
    byte[] chunk = json.toString().getBytes(UTF_8);
    json.setLength(0);
    byteCount += chunk.length;
    if (byteCount <= maxBytes) {
      chunks.add(chunk);
    } else {
      chunks.clear();
    }
  }
}
