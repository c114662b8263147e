package com.kavra.search.server.rest.common;

import com.kavra.search.model.ErrorType;

/** Steps through the lines of a newline-delimited JSON body without copying them. */
public final class LineReader {
  private final byte[] body;
  private int offset;

  /** The index of the current line's newline. */
  private int end = -1;

  private int lineNumber;

  /** Fails if the last line is unterminated, which is the sign of a body that was cut short. */
  public LineReader(byte[] body, String requestName) {
    if (body.length == 0 || body[body.length - 1] != '\n') {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "The %s request must be terminated by a newline [\\n]; with curl, use --data-binary and not -d",
          requestName);
    }
    this.body = body;
  }

  /** Moves to the next line, and returns false if there is none. */
  public boolean advance() {
    if (end == body.length - 1) {
      return false;
    }
    offset = end + 1;
    end = offset;
    while (body[end] != '\n') {
      end++;
    }
    lineNumber++;
    return true;
  }

  public int getOffset() {
    return offset;
  }

  /** Returns the length of the line without its LF or CRLF. */
  public int getLength() {
    return end > offset && body[end - 1] == '\r' ? end - offset - 1 : end - offset;
  }

  /** Returns the number of the line, from 1. */
  public int getLineNumber() {
    return lineNumber;
  }

  public boolean isBlank() {
    for (int index = offset; index < end; index++) {
      if (body[index] != ' ' && body[index] != '\t' && body[index] != '\r') {
        return false;
      }
    }
    return true;
  }
}
