package com.kavra.search.model.search;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import java.util.HexFormat;

/**
 * Identifies a point in time.
 *
 * @param homeNode stores the definition, and holds at least one of the snapshots
 * @param key random, so that a client cannot guess the id of another client
 */
public record PointInTimeId(NodeId homeNode, long key) {
  private static final int DIGITS_PER_LONG = 16;

  /** Parses the output of {@link #toString}, or throws a 400. */
  public static PointInTimeId parse(String text) {
    if (text.length() != 2 * DIGITS_PER_LONG || !text.chars().allMatch(HexFormat::isHexDigit)) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException("invalid point in time id [%.100s]", text);
    }
    return new PointInTimeId(
        NodeId.parse(text.substring(0, DIGITS_PER_LONG)),
        HexFormat.fromHexDigitsToLong(text.substring(DIGITS_PER_LONG)));
  }

  /** Returns the 404 for this id. {@code reason} follows the word "because". */
  public KavraException createMissingException(String reason) {
    return ErrorType.SEARCH_CONTEXT_MISSING.createException(
        "point in time [%s] does not exist, because %s; create a new one, and start again from the first page",
        this, reason);
  }

  @Override
  public String toString() {
    return homeNode + HexFormat.of().toHexDigits(key);
  }
}
