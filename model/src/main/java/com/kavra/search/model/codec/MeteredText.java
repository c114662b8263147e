package com.kavra.search.model.codec;

/**
 * A text that reports each read of a character. {@code readListener} throws to stop a regular
 * expression.
 */
public final class MeteredText implements CharSequence {
  private final String text;
  private final Runnable readListener;

  public MeteredText(String text, Runnable readListener) {
    this.text = text;
    this.readListener = readListener;
  }

  @Override
  public char charAt(int index) {
    readListener.run();
    return text.charAt(index);
  }

  @Override
  public int length() {
    return text.length();
  }

  @Override
  public CharSequence subSequence(int start, int end) {
    return text.substring(start, end);
  }

  @Override
  public String toString() {
    return text;
  }
}
