package com.kavra.search.model.document;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.Mapping;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Parses the form of most patches and many documents without the cost of a JSON parser: a compact
 * object of mapped strings and decimal numbers, in ASCII without escapes. It declines any other
 * input, valid or not, so it never decides that JSON is malformed. See journal/storage-speed.md.
 */
final class FlatDocumentScanner {
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long EACH_BYTE = 0x0101010101010101L;

  /** With these, no limit of the JSON parser can apply. */
  private static final int MAX_JSON_BYTES = 1 << 20;

  private static final int MAX_NUMBER_LENGTH = 64;

  private final Mapping mapping;
  private final byte[] json;
  private final ValueCollector values;

  /** A bit for the ordinal modulo 64 of each field so far, which reveals a repeated key. */
  private long seenFields;

  private int position;

  private FlatDocumentScanner(Mapping mapping, byte[] json, FeatureVersion version) {
    this.mapping = mapping;
    this.json = json;
    this.values = new ValueCollector(mapping, /* isLenient= */ false, version);
  }

  /** Returns null, or has the outcome of {@link DocumentParser#parse}. */
  static @Nullable ParsedDocument tryParse(Mapping mapping, byte[] json, FeatureVersion version) {
    FlatDocumentScanner scanner = new FlatDocumentScanner(mapping, json, version);
    return json.length <= MAX_JSON_BYTES
            && scanner.tryScanObject()
            && scanner.values.getFieldChanges().isEmpty()
        ? scanner.values.createDocument(json, null)
        : null;
  }

  private boolean tryScanObject() {
    if (!skip('{')) {
      return false;
    }
    do {
      if (!tryScanMember()) {
        return false;
      }
    } while (skipSeparator(','));
    return skip('}') && position == json.length;
  }

  private boolean tryScanMember() {
    String name = skip('"') ? scanString() : null;
    List<FieldMapping> fields =
        name == null || name.indexOf('.') >= 0 ? List.of() : mapping.findFieldsAt(name);
    if (fields.isEmpty() || !skipSeparator(':')) {
      return false;
    }
    FieldMapping field = fields.getFirst();
    if ((seenFields >>> field.ordinal() & 1) != 0 || !field.options().getCopyTargets().isEmpty()) {
      return false;
    }
    seenFields |= 1L << field.ordinal();
    int offset = position;
    boolean isQuoted = skip('"');
    String text = isQuoted ? scanString() : scanNumber();
    if (text == null || !(isAt(',') || isAt('}'))) {
      return false;
    }
    values.addScalar(
        fields,
        new ValueCollector.Literal(text, isQuoted, offset, position - offset),
        /* hasPlainPath= */ true);
    return true;
  }

  /** Reads the rest of a string whose opening quote was skipped. */
  private @Nullable String scanString() {
    int start = position;
    int end = start;
    while (end + Long.BYTES <= json.length && isPlainText((long) WORD.get(json, end))) {
      end += Long.BYTES;
    }
    // Bytes are signed, so the comparison with a space also stops at any non-ASCII byte.
    while (end < json.length && json[end] >= ' ' && json[end] != '"' && json[end] != '\\') {
      end++;
    }
    position = end;
    return skip('"') ? new String(json, start, end - start, ISO_8859_1) : null;
  }

  /** Each subtraction sets the high bit of a control character, a quote or a backslash. */
  private static boolean isPlainText(long word) {
    long controls = word - ' ' * EACH_BYTE;
    long quotes = (word ^ '"' * EACH_BYTE) - EACH_BYTE;
    long backslashes = (word ^ '\\' * EACH_BYTE) - EACH_BYTE;
    return ((word | controls | quotes | backslashes) & (EACH_BYTE << 7)) == 0;
  }

  private @Nullable String scanNumber() {
    int start = position;
    var _ = skip('-');
    boolean isValid = (skip('0') || skipDigits()) && (!skip('.') || skipDigits());
    return isValid && position - start <= MAX_NUMBER_LENGTH
        ? new String(json, start, position - start, ISO_8859_1)
        : null;
  }

  private boolean skipDigits() {
    int start = position;
    while (position < json.length && json[position] >= '0' && json[position] <= '9') {
      position++;
    }
    return position > start;
  }

  /** Also skips the one space that many serializers write after {@code separator}. */
  private boolean skipSeparator(char separator) {
    if (!skip(separator)) {
      return false;
    }
    var _ = skip(' ');
    return true;
  }

  private boolean skip(char expected) {
    boolean matches = isAt(expected);
    position += matches ? 1 : 0;
    return matches;
  }

  private boolean isAt(char expected) {
    return position < json.length && json[position] == expected;
  }
}
