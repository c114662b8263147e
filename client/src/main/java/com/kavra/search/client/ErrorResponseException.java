package com.kavra.search.client;

/** A request that had to succeed got a status other than 2xx. */
public final class ErrorResponseException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  ErrorResponseException(int status, String reason) {
    super("the server answered " + status + ": " + reason);
  }
}
