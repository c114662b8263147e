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
  /**
   * An account may take neither what the accounts of its own or an earlier kind use, nor the
   * guarantees of those of its own or a later kind.
   */
  public enum Kind {
    /** Cannot be freed. */
    STORED,
    /** Ends soon. At its limit, new work waits or is refused. */
    TRANSIENT,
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
  private final Kind kind;
  private final AtomicLong ownBytes = new AtomicLong();
  private final AtomicLong pledgedBytes = new AtomicLong();
  private volatile Share share;

  /** Complete before the tree is published. */
  private HeapAccount[] children = {};

  private HeapAccount(String path, @Nullable HeapAccount parent, Kind kind, Share share) {
    this.path = path;
    this.parent = parent;
    this.root = parent == null ? this : parent.root;
    this.kind = kind;
    this.share = share;
  }

  /** Returns an account with the constant limit {@code limitBytes}. */
  public static HeapAccount createRoot(long limitBytes) {
    return new HeapAccount("heap", null, Kind.STORED, new Share(0, limitBytes));
  }

  HeapAccount addChild(String name, Kind childKind, Share childShare) {
    HeapAccount child = new HeapAccount(path + "/" + name, this, childKind, childShare);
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
   * on demand. Only the limits of {@link Kind#STORED} accounts depend on it.
   */
  public void addPledgedBytes(long byteCount) {
    pledgedBytes.addAndGet(byteCount);
  }

  /** Includes the descendants. */
  public long getUsedBytes() {
    long usedBytes = ownBytes.get();
    for (HeapAccount child : children) {
      usedBytes += child.getUsedBytes();
    }
    return usedBytes;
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
    return computeLimitBytes(kind, 0);
  }

  /** Reads no other account while this one is within its guarantee. */
  public boolean isAtLimit() {
    long usedBytes = getUsedBytes();
    return usedBytes > share.guaranteedBytes && usedBytes >= getLimitBytes();
  }

  /** Like {@link #isAtLimit}, but it also holds once the transient work of other accounts ends. */
  public boolean isAtLastingLimit() {
    return isAtLimit() && getUsedBytes() >= computeLimitBytes(Kind.STORED, 0);
  }

  /**
   * Returns the limit that this account would have with {@code withheldBytes} less in its parent.
   */
  public long computeLimitBytes(long withheldBytes) {
    return computeLimitBytes(kind, withheldBytes);
  }

  private long computeLimitBytes(Kind viewer, long withheldBytes) {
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

  /** Returns what a descendant with the kind {@code viewer} may add. May be negative. */
  long computeFreeBytes(Kind viewer) {
    return computeLimitBytes(viewer, 0) - sumContentBytes(viewer);
  }

  /** Returns the bytes of this subtree that an account of kind {@code viewer} cannot take. */
  private long sumClaimedBytes(Kind viewer) {
    long contentBytes = sumContentBytes(viewer);
    return kind.compareTo(viewer) < 0
        ? contentBytes
        : Math.max(contentBytes, share.guaranteedBytes);
  }

  /** Returns {@link #sumClaimedBytes} without this account's own guarantee. */
  private long sumContentBytes(Kind viewer) {

    long claimedBytes =
        switch (kind) {
          case STORED -> ownBytes.get() + (viewer == Kind.STORED ? pledgedBytes.get() : 0);
          case TRANSIENT -> viewer == Kind.STORED ? 0 : ownBytes.get();
          case CACHE -> 0;
        };
    for (HeapAccount child : children) {
      claimedBytes += child.sumClaimedBytes(viewer);
    }
    return claimedBytes;
  }
}
