package com.kavra.search.benchmark.http;

import java.time.Duration;

/** A request, and the receiver of its one outcome. Callbacks run on the pool's event loop. */
public interface Exchange {
  /**
   * An HTTP request with an ASCII body.
   *
   * @param needsBody whether to keep the body of a 2xx response; others are always kept
   * @param timeout how long after sending the client closes the connection
   */
  record Request(String method, String path, String body, boolean needsBody, Duration timeout) {}

  /** Why there is no response. */
  enum Failure {
    /** No connection became free in time. The server never saw the request. */
    NOT_SENT,
    TIMEOUT,
    CONNECTION_CLOSED
  }

  Request getRequest();

  void handleResponse(int status, byte[] body);

  void handleFailure(Failure failure);
}
