package com.kavra.search.model.query;

/**
 * The edit distance that a term may have, by its length. {@code AUTO} is (3, 6); a fixed distance
 * uses 0 and {@link Integer#MAX_VALUE} as lengths.
 *
 * @param oneEditLength the shortest term, in code points, that may have one edit
 * @param twoEditsLength the shortest term that may have two edits
 * @param prefixLength the number of leading code points that must match exactly
 * @param transpositions whether swapping two adjacent characters is one edit
 */
public record Fuzziness(
    int oneEditLength, int twoEditsLength, int prefixLength, boolean transpositions) {
  /** Returns the edit distance allowed for {@code term}: 0, 1 or 2. An empty term has none. */
  public int getMaxEdits(String term) {
    int length = term.codePointCount(0, term.length());
    return length == 0 || length < oneEditLength ? 0 : length < twoEditsLength ? 1 : 2;
  }

  /** Returns these options with the same edit distance for terms of every length. */
  public Fuzziness withMaxEdits(int maxEdits) {
    return new Fuzziness(
        maxEdits >= 1 ? 0 : Integer.MAX_VALUE,
        maxEdits >= 2 ? 0 : Integer.MAX_VALUE,
        prefixLength,
        transpositions);
  }
}
