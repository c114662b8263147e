package com.kavra.search.engine.leaf;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** A count that starts at 1, and runs an action when it reaches 0. Thread-safe. */
public final class ReferenceCount {
  private final AtomicInteger count = new AtomicInteger(1);

  /** Null once it has run, so that a closed count keeps nothing reachable. */
  private volatile @Nullable Runnable closeAction;

  public ReferenceCount(Runnable closeAction) {
    this.closeAction = closeAction;
  }

  /** Adds a reference and returns true, unless the count has reached 0. */
  public boolean tryRetain() {
    return count.getAndUpdate(current -> current == 0 ? 0 : current + 1) > 0;
  }

  /** Adds a reference. The caller must already hold one. */
  public void retain() {
    checkState(tryRetain(), "retained after the last release");
  }

  public void release() {
    int previousCount = count.getAndUpdate(current -> Math.max(0, current - 1));
    checkState(previousCount > 0, "released more often than retained");
    if (previousCount == 1) {
      Runnable action = requireNonNull(closeAction);
      closeAction = null;
      action.run();
    }
  }

  public boolean isClosed() {
    return count.get() == 0;
  }
}
