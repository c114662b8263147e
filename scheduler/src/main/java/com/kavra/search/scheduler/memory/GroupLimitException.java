package com.kavra.search.scheduler.memory;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;

/** The 413 of a request whose {@linkplain MemoryAccount#joinGroup accounts} fit only separately. */
public final class GroupLimitException extends KavraException {
  GroupLimitException(long groupBytes, long maxRequestBytes) {
    super(
        ErrorType.TOO_LARGE,
        "the parts of the request need at least %d bytes of memory on one node, and the limit for one request is %d bytes; ask for fewer documents or buckets"
            .formatted(groupBytes, maxRequestBytes));
  }
}
