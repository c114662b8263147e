package com.kavra.search.engine;

/**
 * The encoding of {@link DocumentState#deletedAtMillis}: the time of the delete, and from feature
 * version 6 a flag if the delete had an external version. A tombstone with the flag stays for
 * {@code index.gc_deletes}, because a copy of older data may still try to write its id.
 */
public final class TombstoneTimes {
  /** As a {@code retainedSinceMillis}, retains no tombstone. */
  public static final long RETAIN_NONE = Long.MAX_VALUE;

  private static final long EXTERNAL_FLAG = 1L << 62;

  private TombstoneTimes() {}

  public static long markExternal(long epochMillis) {
    return epochMillis | EXTERNAL_FLAG;
  }

  public static boolean isExternal(long deletedAtMillis) {
    return deletedAtMillis >= EXTERNAL_FLAG;
  }

  public static long getEpochMillis(long deletedAtMillis) {
    return deletedAtMillis & ~EXTERNAL_FLAG;
  }

  /**
   * Returns whether the delete had an external version, at {@code retainedSinceMillis} or later.
   */
  public static boolean isRetained(long deletedAtMillis, long retainedSinceMillis) {
    return isExternal(deletedAtMillis) && getEpochMillis(deletedAtMillis) >= retainedSinceMillis;
  }
}
