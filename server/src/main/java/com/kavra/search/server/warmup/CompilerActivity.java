package com.kavra.search.server.warmup;

import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;

/** Detects that the JIT compiler has worked off the methods that are hot. Not thread-safe. */
final class CompilerActivity {
  /** Longer than a large compilation, whose time is reported only at its end. */
  private static final Duration WINDOW = Duration.ofSeconds(4);

  private static final double MAX_BUSY_SHARE = 0.25;

  private final CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
  private long windowStartNanos = System.nanoTime();
  private long windowStartCompilationMillis = compiler.getTotalCompilationTime();

  /** Returns true if a window ends with this call, and the compiler was mostly idle in it. */
  boolean pollIdleWindow() {
    long elapsedMillis = Duration.ofNanos(System.nanoTime() - windowStartNanos).toMillis();
    if (elapsedMillis < WINDOW.toMillis()) {
      return false;
    }
    long busyMillis = compiler.getTotalCompilationTime() - windowStartCompilationMillis;
    windowStartNanos = System.nanoTime();
    windowStartCompilationMillis += busyMillis;
    return busyMillis <= MAX_BUSY_SHARE * elapsedMillis;
  }
}
