package com.kavra.search.engine.buffer;

/** Thrown by a {@link FieldTokenSink} that is at its limit, to end the analysis. */
public final class TokenLimitException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public TokenLimitException() {
    super("the document's tokens exceed their memory limit");
  }
}
