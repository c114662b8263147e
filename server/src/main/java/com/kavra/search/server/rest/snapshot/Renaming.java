package com.kavra.search.server.rest.snapshot;

import static com.google.common.base.Preconditions.checkArgument;

import com.kavra.search.model.ErrorType;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/** Replaces the matches of a client's regular expression in a name, with bounded backtracking. */
record Renaming(String fieldPrefix, String pattern, String replacement)
    implements UnaryOperator<String> {
  private static final int MAX_TEXT_LENGTH = 255;
  private static final int MAX_CHARACTER_READS = 100_000;

  /** Reads {@code PREFIX_pattern} and {@code PREFIX_replacement} from {@code fields}. */
  static UnaryOperator<String> parse(String fieldPrefix, Map<String, String> fields) {
    String pattern = fields.get(fieldPrefix + "_pattern");
    String replacement = fields.get(fieldPrefix + "_replacement");
    if (pattern == null && replacement == null) {
      return UnaryOperator.identity();
    }
    if (pattern == null
        || replacement == null
        || Math.max(pattern.length(), replacement.length()) > MAX_TEXT_LENGTH) {
      throw ErrorType.VALIDATION.createException(
          "[%s_pattern] and [%s_replacement] must both be given, with at most %d characters each",
          fieldPrefix, fieldPrefix, MAX_TEXT_LENGTH);
    }
    return new Renaming(fieldPrefix, pattern, replacement);
  }

  @Override
  public String apply(String name) {
    try {
      return Pattern.compile(pattern).matcher(new ReadLimitedText(name)).replaceAll(replacement);
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "cannot apply %s_pattern [%s] and %s_replacement [%s] to [%s]: %s",
          fieldPrefix, pattern, fieldPrefix, replacement, name, e.getMessage());
    }
  }

  private static final class ReadLimitedText implements CharSequence {
    private final String text;
    private int readCount;

    ReadLimitedText(String text) {
      this.text = text;
    }

    @Override
    public char charAt(int index) {
      checkArgument(
          ++readCount <= MAX_CHARACTER_READS,
          "the pattern takes more than %s steps",
          MAX_CHARACTER_READS);
      return text.charAt(index);
    }

    @Override
    public int length() {
      return text.length();
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return text.subSequence(start, end);
    }

    @Override
    public String toString() {
      return text;
    }
  }
}
