package com.kavra.search.model.document;

import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.FieldType;

/**
 * One value of one mapped field.
 *
 * @param text the value as text, without quotes or escapes
 * @param number for a numeric field, the encoded value; otherwise 0
 * @param offset the index in the source of the value's JSON token, quotes included
 * @param length the token's length in bytes
 * @param hasPlainPath whether neither the value nor an object that holds it is an array element or
 *     has a key with a dot, so that a patch with the same keys replaces exactly this value
 * @param element for a field of a nested level, the index of its element among those of that level
 *     in the document; otherwise 0
 */
public record FieldValue(
    FieldMapping field,
    String text,
    long number,
    int offset,
    int length,
    boolean hasPlainPath,
    int element) {
  /** Returns whether an integer field has dropped a fraction of this value. */
  public boolean isTruncated() {
    return field.type().isIntegral()
        && (text.indexOf('.') >= 0 || text.indexOf('-', 1) >= 0)
        && FieldType.LONG.dropsFraction(text);
  }
}
