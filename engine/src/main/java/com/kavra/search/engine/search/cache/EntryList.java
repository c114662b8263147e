package com.kavra.search.engine.search.cache;

import org.jspecify.annotations.Nullable;

/**
 * A doubly linked list whose links belong to the entries, so that removing one needs no lookup.
 * Guarded by the cache's lock.
 */
final class EntryList {

  /** A position in a ring. It links to itself while it is in no list. */
  static final class Link {
    private final @Nullable CacheEntry entry;
    private Link previous = this;
    private Link next = this;

    Link(@Nullable CacheEntry entry) {
      this.entry = entry;
    }

    void unlink() {
      previous.next = next;
      next.previous = previous;
      previous = this;
      next = this;
    }
  }

  private final Link sentinel = new Link(null);

  /** Returns the oldest entry, or null if the list is empty. */
  @Nullable CacheEntry getFirst() {
    return sentinel.next.entry;
  }

  /** Moves {@code link} to the end of this list. */
  void addLast(Link link) {
    link.unlink();
    link.previous = sentinel.previous;
    link.next = sentinel;
    sentinel.previous.next = link;
    sentinel.previous = link;
  }
}
