package com.kavra.search.server.http;

import java.util.concurrent.CompletableFuture;

/** The implementation of an endpoint. */
@FunctionalInterface
public interface RestHandler {
  /**
   * Starts the request. It usually runs on an event loop and must not block. A thrown or returned
   * {@code KavraException} becomes an error response; any other failure is logged and answers 500.
   */
  CompletableFuture<RestResponse> handle(RestRequest request);
}
