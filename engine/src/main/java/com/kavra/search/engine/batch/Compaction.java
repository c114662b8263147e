package com.kavra.search.engine.batch;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Selects the elements of a batch whose flag is not 0. Thread-safe.
 *
 * <p>A filter first computes all flags, in a loop of its own, and then calls this class. A loop
 * that does both stores to an address that depends on each load, which keeps the processor from
 * overlapping the cache misses of the loads. See journal/query-execution.md.
 *
 * <p>If the JVM has the {@code jdk.incubator.vector} module, a thread exercises the SIMD version,
 * and switches to it once it is the faster one. Until the JIT has compiled it, and on a processor
 * without a suitable instruction, it is many times slower.
 */
public final class Compaction {
  private static final int MAX_TRIAL_COUNT = 200;
  private static final int CALLS_PER_TRIAL = 300;
  private static final Duration TRIAL_INTERVAL = Duration.ofMillis(50);

  private static final int[] INDEXES = IntStream.range(0, Scratch.BATCH_SIZE).toArray();

  @SuppressWarnings("NonFinalStaticField") // Either value is correct, so a stale one is too.
  private static Kernel kernel = Compaction::compactOneByOne;

  static {
    if (ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent()) {
      Thread.ofPlatform().daemon().name("kavra-simd-trial").start(Compaction::tryVectorKernel);
    }
  }

  /** An implementation of {@link #copyFlagged}. */
  @FunctionalInterface
  interface Kernel {
    int compact(int[] values, int[] flags, int count, int[] target);
  }

  private Compaction() {}

  /**
   * Copies the flagged of the first {@code count} of {@code values} to the start of {@code target},
   * which may be either input, and returns their number. The rest of the first {@code count}
   * elements of {@code target} become arbitrary.
   */
  public static int copyFlagged(int[] values, int[] flags, int count, int[] target) {
    return kernel.compact(values, flags, count, target);
  }

  /** Moves the flagged values to the start, and returns their number. */
  public static int retainFlagged(int[] values, int[] flags, int count) {
    return kernel.compact(values, flags, count, values);
  }

  /** Lists the indexes of the flags that are not 0, and returns their number. */
  public static int listFlagged(int[] flags, int count, int[] indexes) {
    return kernel.compact(INDEXES, flags, count, indexes);
  }

  /** Lists the indexes of the words that are not 0, and returns their number. */
  public static int listNonZero(long[] words, int count, int[] indexes) {
    for (int i = 0; i < count; i++) {
      indexes[i] = Long.bitCount(words[i]);
    }
    return listFlagged(indexes, count, indexes);
  }

  static int compactOneByOne(int[] values, int[] flags, int count, int[] target) {
    return compactRange(values, flags, 0, count, target, 0);
  }

  /** Appends the flagged values of a range after {@code targetCount} earlier ones. */
  static int compactRange(
      int[] values, int[] flags, int start, int end, int[] target, int targetCount) {
    int keptCount = targetCount;
    for (int i = start; i < end; i++) {
      int flag = flags[i];
      target[keptCount] = values[i];
      keptCount += (flag | -flag) >>> 31;
    }
    return keptCount;
  }

  private static void tryVectorKernel() {
    Kernel candidate = VectorCompaction::compact;
    int[] flags = new SplittableRandom(0).ints(Scratch.BATCH_SIZE, 0, 2).toArray();
    for (int trial = 0; trial < MAX_TRIAL_COUNT; trial++) {
      if (2 * measureNanos(candidate, flags) < measureNanos(kernel, flags)) {
        kernel = candidate;
        return;
      }
      Uninterruptibles.sleepUninterruptibly(TRIAL_INTERVAL);
    }
  }

  /** Uses many lengths, so that the compiled code covers them all. */
  private static long measureNanos(Kernel measured, int[] flags) {
    int[] target = new int[flags.length];
    long startNanos = System.nanoTime();
    for (int call = 0; call < CALLS_PER_TRIAL; call++) {
      measured.compact(INDEXES, flags, call * 3, target);
    }
    return System.nanoTime() - startNanos;
  }
}
