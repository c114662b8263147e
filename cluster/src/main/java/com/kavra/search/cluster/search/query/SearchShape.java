package com.kavra.search.cluster.search.query;

/** Groups searches that one template of an application produces, for fair queueing. */
final class SearchShape {
  private static final int MAX_HASHED_BYTES = 8192;
  private static final int FIELD_KEY_HASH = "field".hashCode();

  private SearchShape() {}

  /**
   * Like {@link #computeShape(byte[], int)}, and separates searches whose {@code
   * statisticsKeyCount} differs by powers of two. Each scored term has a key and costs time, which
   * {@code costClass} does not show if the terms are rare.
   */
  static int computeShape(byte[] json, int costClass, int statisticsKeyCount) {
    return 31 * computeShape(json, costClass) + Integer.highestOneBit(statisticsKeyCount);
  }

  /**
   * Hashes the first keys of a valid search body, which name its query types and fields, and no
   * value but that of {@code field}. {@code costClass} separates the costly values of a template
   * from its ordinary ones. Every sub-request is hashed on an I/O thread, so this uses no parser.
   */
  static int computeShape(byte[] json, int costClass) {
    int hash = costClass;
    int stringHash = 0;
    boolean isInString = false;
    boolean isEscaped = false;
    boolean isFieldName = false;
    for (int i = 0; i < Math.min(json.length, MAX_HASHED_BYTES); i++) {
      byte character = json[i];
      if (character == '"' && !isEscaped) {
        isInString = !isInString;
        if (isInString) {
          stringHash = 0;
        } else if (isFieldName) {
          hash = 31 * hash + stringHash;
          isFieldName = false;
        }
      } else if (isInString) {
        stringHash = 31 * stringHash + character;
      } else if (character == ':') {
        hash = 31 * hash + stringHash;
        isFieldName = stringHash == FIELD_KEY_HASH;
      }
      isEscaped = character == '\\' && !isEscaped;
    }
    return hash;
  }
}
