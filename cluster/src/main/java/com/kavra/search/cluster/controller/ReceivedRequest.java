package com.kavra.search.cluster.controller;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.cluster.SchemaChange;
import com.kavra.search.scheduler.SerialExecutor;
import java.time.Duration;
import java.util.Set;

/** An attempt at the controller, with the limits that its sender has set. */
record ReceivedRequest(
    ControllerService.Envelope envelope, SerialExecutor executor, long arrivalNanos) {
  /** Becomes {@link ControllerReply.StaleMap}. */
  static final class StaleMapException extends KavraException {
    StaleMapException() {
      super(ErrorType.UNAVAILABLE, "the request changes an index that its sender did not know");
    }
  }

  RequestId getId() {
    return envelope.id();
  }

  boolean isExpired() {
    Long timeoutNanos = envelope.timeoutNanos();
    return timeoutNanos != null && executor.getMonotonicNanos() - arrivalNanos >= timeoutNanos;
  }

  /** Returns the end of a wait that starts now and takes at most {@code maxWait}. */
  long computeDeadline(Duration maxWait) {
    long nowNanos = executor.getMonotonicNanos();
    Long timeoutNanos = envelope.timeoutNanos();
    return nowNanos
        + (timeoutNanos == null
            ? maxWait.toNanos()
            : Math.min(maxWait.toNanos(), timeoutNanos - (nowNanos - arrivalNanos)));
  }

  void checkNotExpired() {
    if (isExpired()) {
      throw ErrorType.UNAVAILABLE.createException(
          "the request passed its [timeout] in the queue of the controller");
    }
  }

  void checkIndicesKnown(SchemaChange change) {
    if (envelope.request() instanceof ControllerRequest.ByName
        && !Set.copyOf(envelope.knownIndexIds()).containsAll(change.getIndexIds())) {
      throw new StaleMapException();
    }
  }
}
