package com.kavra.search.model.search;

import java.util.List;

/** Which fields of the hits to highlight. The request's shared options are copied to each field. */
public record Highlight(List<Field> fields) {
  /**
   * The options of one field name or {@code *} pattern.
   *
   * @param fragmentSize the approximate length of a fragment, in characters
   * @param fragmentCount the most fragments; 0 returns each matching value whole
   * @param noMatchSize the characters to return from the start of a field without a match
   * @param requireFieldMatch whether only queries on this field are highlighted in it
   * @param escapeHtml whether the text between the tags is HTML-escaped
   * @param orderByScore whether the best fragment comes first, instead of the earliest
   */
  public record Field(
      String pattern,
      String preTag,
      String postTag,
      int fragmentSize,
      int fragmentCount,
      int noMatchSize,
      boolean requireFieldMatch,
      boolean escapeHtml,
      boolean orderByScore) {}
}
