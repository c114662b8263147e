package com.kavra.search.cluster.search.fanout;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;

/**
 * A read has passed its deadline although no node failed or stalled, so another node would be as
 * slow.
 */
public final class ReadTimeoutException extends KavraException {
  ReadTimeoutException(String reason) {
    super(ErrorType.UNAVAILABLE, reason);
  }
}
