package com.kavra.search.cluster.write;

import com.kavra.search.engine.io.ArraySizes;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.scheduler.memory.HeapAccount;
import org.jspecify.annotations.Nullable;

/**
 * Counts the {@code _source} in the outcomes of one request, against its own limit and its node's.
 * A size is known only once its write has applied, so a limit refuses later writes. Thread-safe.
 */
final class ReturnedSourceAccount {
  private static final long MAX_REQUEST_BYTES = 16 << 20;

  private final HeapAccount nodeAccount;
  private long requestBytes;
  private long heapBytes;
  private boolean isClosed;

  ReturnedSourceAccount(HeapAccount nodeAccount) {
    this.nodeAccount = nodeAccount;
  }

  synchronized void addBytes(int byteCount) {
    if (!isClosed) {
      requestBytes += byteCount;
      long arrayBytes = ArraySizes.estimateHeapBytes(byteCount);
      heapBytes += arrayBytes;
      nodeAccount.addBytes(arrayBytes);
    }
  }

  /** Returns the 429 for the unsent writes of the request, or null below both limits. */
  synchronized @Nullable KavraException findRefusal() {
    if (requestBytes >= MAX_REQUEST_BYTES) {
      return createRefusal("the other items of this request", MAX_REQUEST_BYTES);
    }
    return nodeAccount.isAtLimit()
        ? createRefusal("the unanswered requests of this node", nodeAccount.getLimitBytes())
        : null;
  }

  synchronized void releaseBytes() {
    isClosed = true;
    nodeAccount.addBytes(-heapBytes);
  }

  private static KavraException createRefusal(String scope, long limitBytes) {
    return ErrorType.BUSY.createException(
        "not attempted, because %s already return over %d bytes of [_source]; send the item again",
        scope, limitBytes);
  }
}
