package com.kavra.search.model;

import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * A failure that is reported to the client. It has no stack trace of its own, because conflicts and
 * rejections are ordinary outcomes that occur at the request rate.
 */
public class KavraException extends RuntimeException {
  private static final int MAX_COMPACT_REASON_LENGTH = 400;

  private final ErrorType type;
  private final String reason;

  public KavraException(ErrorType type, String reason) {
    this(type, reason, null);
  }

  public KavraException(ErrorType type, String reason, @Nullable Throwable cause) {
    super(reason, cause, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    this.type = type;
    this.reason = reason;
  }

  /** Removes the wrappers that {@code CompletableFuture} puts around a failure. */
  public static Throwable unwrap(Throwable failure) {
    Throwable cause = failure.getCause();
    boolean isWrapper =
        failure instanceof CompletionException || failure instanceof ExecutionException;
    return isWrapper && cause != null ? unwrap(cause) : failure;
  }

  /** Returns the unwrapped {@code failure} if it is a KavraException, else an internal error. */
  public static KavraException from(Throwable failure) {
    Throwable cause = unwrap(failure);
    return cause instanceof KavraException known
        ? known
        : new KavraException(ErrorType.INTERNAL, cause.toString(), cause);
  }

  /**
   * Returns this error as one of the many that a bulk request may hold: without a cause, and with
   * the middle of a long reason left out.
   */
  public KavraException toCompactForm() {
    if (reason.length() <= MAX_COMPACT_REASON_LENGTH) {
      return getCause() == null ? this : new KavraException(type, reason);
    }
    int partLength = MAX_COMPACT_REASON_LENGTH / 2;
    return new KavraException(
        type,
        reason.substring(0, reason.offsetByCodePoints(partLength, -1))
            + "..."
            + reason.substring(reason.offsetByCodePoints(reason.length() - partLength, 2)));
  }

  public ErrorType getType() {
    return type;
  }

  @Override
  public String getMessage() {
    return reason;
  }
}
