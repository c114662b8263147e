package com.kavra.search.cluster.search.fanout;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;

/**
 * A read may have ended the nodes that ran it, so its coordinator must not repeat it. The status is
 * 429, because clients repeat a 503 on another node.
 */
public final class SuspectedCrashCauseException extends KavraException {
  SuspectedCrashCauseException(int silencedNodeCount) {
    super(
        ErrorType.BUSY,
        silencedNodeCount
            + " nodes stopped responding while they ran the request, which may be the cause; it was not sent to another one");
  }
}
