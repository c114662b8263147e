package com.kavra.search.scheduler.memory;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A node in the tree of {@link HeapAccounts}. Its limit is what its parent's limit leaves beside
 * the other accounts, within its {@link Share}. It only counts: its holder decides whether to
 * refuse, wait, flush or evict at the limit.
 *
 * <p>Thread-safe, and takes no lock. A change writes only this account's counter, and sums are
 * computed on demand, so holders do not contend with each other.
 */
public final class HeapAccount {
  /** An account leaves those of a later priority only their guarantees, and they must yield. */
  public enum Priority {
    /** Cannot be freed, so it never borrows the unused guarantee of another account. */
    STORED,
    /** Waits or flushes. Includes committed entries, which cannot be refused. */
    WRITE,
    /** Is refused. */
    REQUEST,
    /** Is evicted. */
    CACHE
  }

  /**
   * The bounds of a limit.
   *
   * @param guaranteedBytes holds whatever the other accounts use
   * @param preferredBytes holds while the parent is full, but the root is not
   */
  record Share(long guaranteedBytes, long preferredBytes, long maxBytes) {
    Share(long guaranteedBytes, long maxBytes) {
      this(guaranteedBytes, guaranteedBytes, maxBytes);
    }
  }

  private final String path;
  private final @Nullable HeapAccount parent;
  private final HeapAccount root;
  private final Priority priority;
  private final AtomicLong ownBytes = new AtomicLong();
  private final AtomicLong pledgedBytes = new AtomicLong();
  private volatile Share share;

  /** Complete before the tree is published. */
  private HeapAccount[] children = {};

  private HeapAccount(String path, @Nullable HeapAccount parent, Priority priority, Share share) {
    this.path = path;
    this.parent = parent;
    this.root = parent == null ? this : parent.root;
    this.priority = priority;
    this.share = share;
  }

  /** Returns an account with the constant limit {@code limitBytes}. */
  public static HeapAccount createRoot(long limitBytes) {
    return new HeapAccount("heap", null, Priority.STORED, new Share(0, limitBytes));
  }

  HeapAccount addChild(String name, Priority childPriority, Share childShare) {
    HeapAccount child = new HeapAccount(path + "/" + name, this, childPriority, childShare);
    children = Arrays.copyOf(children, children.length + 1);
    children[children.length - 1] = child;
    return child;
  }

  void setShare(Share newShare) {
    share = newShare;
  }

  /** Returns the names from the root to this account, separated by slashes. */
  public String getPath() {
    return path;
  }

  public List<HeapAccount> getChildren() {
    return List.of(children);
  }

  /** Counts {@code byteCount}, which may be negative, whatever the limit. */
  public void addBytes(long byteCount) {
    ownBytes.addAndGet(byteCount);
  }

  /** Counts {@code byteCount} and returns true, unless the total would pass {@code totalBytes}. */
  boolean tryAddBytes(long byteCount, long totalBytes) {
    long previousBytes;
    do {
      previousBytes = ownBytes.get();
      if (previousBytes + byteCount > totalBytes) {
        return false;
      }
    } while (!ownBytes.compareAndSet(previousBytes, previousBytes + byteCount));
    return true;
  }

  /** Sets the size of a holder that is measured periodically. */
  public void setUsedBytes(long byteCount) {
    ownBytes.set(byteCount);
  }

  /**
   * Counts future growth that cannot be refused, or, if negative, used bytes that will be dropped
   * on demand. Only the limits of {@link Priority#STORED} accounts depend on it.
   */
  public void addPledgedBytes(long byteCount) {
    pledgedBytes.addAndGet(byteCount);
  }

  /** Includes the descendants. */
  public long getUsedBytes() {
    return sumClaimedBytes(Priority.CACHE);
  }

  public long getGuaranteedBytes() {
    return share.guaranteedBytes;
  }

  /** Returns the highest value of {@link #getLimitBytes}. */
  public long getMaxBytes() {
    return share.maxBytes;
  }

  /** Returns the current limit, which may be below {@link #getUsedBytes}. */
  public long getLimitBytes() {
    return computeLimitBytes(priority, 0);
  }

  /** Reads no other account while this one is within its guarantee. */
  public boolean isAtLimit() {
    long usedBytes = getUsedBytes();
    return usedBytes >= share.guaranteedBytes && usedBytes >= getLimitBytes();
  }

  /**
   * Returns the limit that this account would have with the priority {@code viewer}, and with
   * {@code withheldBytes} less in its parent.
   */
  public long computeLimitBytes(Priority viewer, long withheldBytes) {
    Share bounds = share;
    if (parent == null) {
      return bounds.maxBytes;
    }
    long claimedBytes = sumClaimedBytes(viewer);
    long limitBytes = claimedBytes + parent.computeFreeBytes(viewer) - withheldBytes;
    if (limitBytes < bounds.preferredBytes) {
      limitBytes =
          Math.clamp(
              claimedBytes + root.computeFreeBytes(viewer), limitBytes, bounds.preferredBytes);
    }
    return Math.clamp(limitBytes, bounds.guaranteedBytes, bounds.maxBytes);
  }

  /** Returns what a descendant with the priority {@code viewer} may add. May be negative. */
  long computeFreeBytes(Priority viewer) {
    return computeLimitBytes(viewer, 0) - sumClaimedBytes(viewer);
  }

  /** Returns the bytes of this subtree that an account of priority {@code viewer} cannot take. */
  private long sumClaimedBytes(Priority viewer) {
    // The counters of requests change most often, so writers must not read them.
    boolean yields = priority.compareTo(viewer) > 0;
    long claimedBytes = yields ? 0 : ownBytes.get();
    for (HeapAccount child : children) {
      claimedBytes += child.sumClaimedBytes(viewer);
    }
    return yields || viewer == Priority.STORED
        ? Math.max(claimedBytes + (yields ? 0 : pledgedBytes.get()), share.guaranteedBytes)
        : claimedBytes;
  }
}
