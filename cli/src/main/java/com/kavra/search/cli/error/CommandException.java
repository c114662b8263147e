package com.kavra.search.cli.error;

/** A failure whose message alone tells the user what went wrong. */
public final class CommandException extends RuntimeException {
  public CommandException(String message) {
    super(message);
  }

  public CommandException(String message, Throwable cause) {
    super(message, cause);
  }
}
