package com.kavra.search.engine.analysis;

/** Receives the tokens of a text in order. */
@FunctionalInterface
public interface TokenSink {
  /**
   * Receives one token, whose bytes are valid only during the call.
   *
   * @param positionIncrement the distance from the previous token, which is 0 for a synonym. A
   *     field's length counts only the tokens for which it is positive.
   */
  void addToken(byte[] utf8, int offset, int length, int positionIncrement);
}
