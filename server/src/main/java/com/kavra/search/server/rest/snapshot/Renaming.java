package com.kavra.search.server.rest.snapshot;

import static com.google.common.base.Preconditions.checkArgument;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.codec.MeteredText;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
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
    AtomicInteger readCount = new AtomicInteger();
    Runnable readCheck =
        () ->
            checkArgument(
                readCount.incrementAndGet() <= MAX_CHARACTER_READS,
                "the pattern takes more than %s steps",
                MAX_CHARACTER_READS);
    try {
      return Pattern.compile(pattern)
          .matcher(new MeteredText(name, readCheck))
          .replaceAll(replacement);
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "cannot apply %s_pattern [%s] and %s_replacement [%s] to [%s]: %s",
          fieldPrefix, pattern, fieldPrefix, replacement, name, e.getMessage());
    }
  }
}
