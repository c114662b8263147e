package com.kavra.search.model.document;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.FieldType;
import com.kavra.search.model.mapping.MappedMember;
import com.kavra.search.model.mapping.Mapping;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Parses the form of most patches and many documents without the cost of a JSON parser: compact
 * objects and arrays of mapped strings, booleans and decimal numbers, in ASCII without escapes. It
 * declines any other input, valid or not, so it never decides that JSON is malformed. See
 * journal/storage-speed.md.
 */
final class FlatDocumentScanner {
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long EACH_BYTE = 0x0101010101010101L;

  /** With these, no limit of the JSON parser can apply. */
  private static final int MAX_JSON_BYTES = 1 << 20;

  static final int MAX_NUMBER_LENGTH = 64;

  /** Objects and arrays can have a token for each byte, so they need a lower limit. */
  private static final int MAX_STRUCTURED_JSON_BYTES = 256 << 10;

  private static final int MAX_DEPTH = 16;
  private static final int MAX_PREDICTED_MEMBER_COUNT = 16;
  private static final @Nullable MappedMember[] NO_MEMBERS = {};

  private final byte[] json;
  private final ValueCollector values;

  /** The objects and arrays around the position. */
  private int depth;

  /** The members of the last nested element, in order, which the next one is likely to have. */
  private @Nullable MappedMember[] elementMembers = NO_MEMBERS;

  private @Nullable MappedMember elementObject;

  private int position;

  private FlatDocumentScanner(Mapping mapping, byte[] json, FeatureVersion version) {

    this.json = json;
    this.values = new ValueCollector(mapping, /* isLenient= */ false, version);
  }

  /** Returns null, or has the outcome of {@link DocumentParser#parse}. */
  static @Nullable ParsedDocument tryParse(Mapping mapping, byte[] json, FeatureVersion version) {
    FlatDocumentScanner scanner = new FlatDocumentScanner(mapping, json, version);
    return json.length <= MAX_JSON_BYTES
            && scanner.tryScanObject(mapping.getRootMember(), /* hasPlainPath= */ true)
            && scanner.position == json.length
            && scanner.values.getFieldChanges().isEmpty()
        ? scanner.values.createDocument(json, null)
        : null;
  }

  private boolean tryScanObject(MappedMember object, boolean hasPlainPath) {
    if (!skip('{')) {
      return false;
    }
    // The members so far, which reveal a repeated key. Few objects need the set.
    long seenBits = 0;
    BitSet seenIndexes = null;
    int memberCount = 0;
    do {
      MappedMember member = skip('"') ? scanName(object, memberCount++) : null;
      if (member == null || !skipSeparator(':')) {
        return false;
      }
      boolean isRepeated;
      if (member.index() < Long.SIZE) {
        isRepeated = (seenBits >>> member.index() & 1) != 0;
        seenBits |= 1L << member.index();
      } else {
        seenIndexes = seenIndexes != null ? seenIndexes : new BitSet();
        isRepeated = seenIndexes.get(member.index());
        seenIndexes.set(member.index());
      }
      if (isRepeated
          || !(isAt('[') ? tryScanArray(member) : tryScanValue(member, hasPlainPath, '}'))) {
        return false;
      }
    } while (skipSeparator(','));
    return skip('}');
  }

  /** Reads the rest of the name of the member at {@code memberIndex} of an object. */
  @SuppressWarnings("ReferenceEquality") // A tree has one instance of each object.
  private @Nullable MappedMember scanName(MappedMember object, int memberIndex) {
    boolean isPredicted = object.isNested() && memberIndex < MAX_PREDICTED_MEMBER_COUNT;
    if (isPredicted && object != elementObject) {
      elementObject = object;
      elementMembers = new MappedMember[MAX_PREDICTED_MEMBER_COUNT];
    }
    MappedMember expected = isPredicted ? elementMembers[memberIndex] : null;
    int end = expected == null ? json.length : position + expected.nameBytes().length;
    if (expected != null
        && end < json.length
        && json[end] == '"'
        && Arrays.equals(json, position, end, expected.nameBytes(), 0, end - position)) {
      position = end + 1;
      return expected;
    }
    String name = scanString();
    MappedMember member = name == null ? null : object.findMember(name);
    if (isPredicted) {
      elementMembers[memberIndex] = member;
    }
    return member;
  }

  private boolean tryScanArray(MappedMember member) {
    // For any other type, an array can be one value.
    FieldType type = member.fields().isEmpty() ? null : member.fields().getFirst().type();
    if (type == FieldType.KNN_VECTOR) {
      return tryScanVector(member.fields().getFirst());
    }
    if (!tryEnterStructure() || !(type == null || type.isNumeric() || type.hasTerms())) {
      return false;
    }
    position++;
    values.recordOtherMember();
    do {
      if (!tryScanValue(member, /* hasPlainPath= */ false, ']')) {
        return false;
      }
    } while (skipSeparator(','));
    depth--;
    return skip(']');
  }

  private boolean tryScanVector(FieldMapping field) {
    VectorScanner scanner = new VectorScanner(json, position);
    float[] vector =
        json.length <= MAX_STRUCTURED_JSON_BYTES
            ? scanner.scanVector(field.getVectorSpace().dimension())
            : null;
    if (vector == null) {
      return false;
    }
    try {
      field.getVectorSpace().checkVector(vector);
      values.addVector(field, vector, position, scanner.getPosition() - position);
    } catch (IllegalArgumentException _) {
      return false;
    }
    position = scanner.getPosition();
    return true;
  }

  private boolean tryScanValue(MappedMember member, boolean hasPlainPath, char terminator) {
    if (!member.fields().isEmpty()) {
      return tryScanScalar(member.fields(), hasPlainPath, terminator);
    }
    if (!isAt('{') || !tryEnterStructure()) {
      return false;
    }
    if (member.isNested()) {
      values.recordOtherMember();
      values.getElements().enterElement(member.path());
    }
    boolean isScanned = tryScanObject(member, hasPlainPath && !member.isNested());
    if (isScanned && member.isNested()) {
      values.getElements().leaveElement();
    }
    depth--;
    return isScanned;
  }

  private boolean tryEnterStructure() {
    return json.length <= MAX_STRUCTURED_JSON_BYTES && ++depth < MAX_DEPTH;
  }

  private boolean tryScanScalar(List<FieldMapping> fields, boolean hasPlainPath, char terminator) {
    if (!fields.getFirst().options().getCopyTargets().isEmpty()) {
      return false;
    }
    int offset = position;
    boolean isQuoted = skip('"');
    String text =
        isQuoted
            ? scanString()
            : isAt('t') ? scanWord("true") : isAt('f') ? scanWord("false") : scanNumber();
    if (text == null || !(isAt(',') || isAt(terminator))) {
      return false;
    }
    values.addScalar(
        fields,
        new ValueCollector.Literal(text, isQuoted, offset, position - offset),
        hasPlainPath);
    return true;
  }

  private @Nullable String scanWord(String word) {
    for (int i = 0; i < word.length(); i++) {
      if (!skip(word.charAt(i))) {
        return null;
      }
    }
    return word;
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
