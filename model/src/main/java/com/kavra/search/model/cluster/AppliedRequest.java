package com.kavra.search.model.cluster;

import org.jspecify.annotations.Nullable;

/**
 * A request whose changes the controller has committed. The map keeps the latest {@link
 * #MAX_RETAINED_COUNT}, so that a repeated or delayed attempt changes nothing.
 *
 * @param operationId also the id of the move or schema change that the request started, if any
 * @param failure why the controller has since abandoned that schema change, or null
 */
public record AppliedRequest(long requestId, long operationId, @Nullable String failure) {
  /** Twice the number of requests that a controller accepts at a time. */
  public static final int MAX_RETAINED_COUNT = 4000;
}
