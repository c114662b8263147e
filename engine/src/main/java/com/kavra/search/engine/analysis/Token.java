package com.kavra.search.engine.analysis;

/**
 * One token of an analyzed text.
 *
 * @param startOffset the index of its first char in the text
 * @param endOffset the index after its last char
 * @param positionLength the number of positions that it spans; more than 1 only for a synonym
 */
public record Token(
    String term, int startOffset, int endOffset, String type, int position, int positionLength) {
  public Token withTerm(String newTerm) {
    return new Token(newTerm, startOffset, endOffset, type, position, positionLength);
  }
}
