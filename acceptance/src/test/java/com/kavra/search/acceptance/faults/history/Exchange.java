package com.kavra.search.acceptance.faults.history;

/**
 * One HTTP request and its response. The items of a bulk request share one.
 *
 * @param startNanos a time before the request was sent, on the clients' common monotonic clock
 * @param endNanos a time after the response arrived or the client timed out
 */
public record Exchange(int nodeIndex, long startNanos, long endNanos) {}
