package com.kavra.search.engine.io;

/**
 * Software prefetching, for which Java has no instruction. A short loop of loads that do not depend
 * on each other lets the processor wait for many cache misses at once, where the real work would
 * meet them one by one. Methods named {@code touch...} do such loads and return a meaningless sum,
 * which is passed to {@link #consume} so that the compiler cannot remove them.
 */
public final class Prefetch {
  /** The size of a cache line. */
  public static final int LINE_BYTES = 64;

  /** How much of a record is worth loading: the hardware prefetcher follows a longer read. */
  public static final int RECORD_BYTES = 14 * LINE_BYTES;

  private static final long IMPROBABLE_SUM = 0x5DEECE66D1234567L;

  @SuppressWarnings({"unused", "NonFinalStaticField"})
  private static volatile long sink;

  private Prefetch() {}

  /** Almost never stores, so that threads do not contend for the field. */
  public static void consume(long sum) {
    if (sum == IMPROBABLE_SUM) {
      sink = sum;
    }
  }
}
