package com.kavra.search.model.codec;

import com.kavra.search.model.ErrorType;

/**
 * The rule for the strings of a request outside its documents. UTF-8 cannot encode an unpaired
 * surrogate, and any substitute would name another term, id or index.
 */
public final class RequestStrings {
  private RequestStrings() {}

  /** Throws a 400 that names {@code fieldName} if {@code text} has an unpaired surrogate. */
  public static void checkSurrogates(String fieldName, String text) {
    for (int index = 0; index < text.length(); ) {
      int codePoint = text.codePointAt(index);
      if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
        throw ErrorType.PARSING.createException(
            "[%s] has the unpaired surrogate U+%04X at offset %d", fieldName, codePoint, index);
      }
      index += Character.charCount(codePoint);
    }
  }
}
