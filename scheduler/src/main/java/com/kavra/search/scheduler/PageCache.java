package com.kavra.search.scheduler;

import com.sun.management.OperatingSystemMXBean;
import java.lang.foreign.Arena;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;

/**
 * Keeps files that no search reads, such as exports, from evicting the searched ones from the
 * kernel's page cache. It has no effect outside Linux. See journal/partition-export.md.
 */
public final class PageCache {
  /** Above the share of free memory at which the kernel starts to evict. */
  private static final double MIN_FREE_SHARE = 0.08;

  private static final OperatingSystemMXBean SYSTEM =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

  private PageCache() {}

  /**
   * Evicts the pages of a range that are neither dirty nor mapped, unless memory is plentiful. Does
   * nothing if {@code file} is gone. Blocks.
   */
  public static void releaseIfScarce(Path file, long offset, long length) {
    if ((double) SYSTEM.getFreeMemorySize()
        < MIN_FREE_SHARE * (double) SYSTEM.getTotalMemorySize()) {
      releaseRange(file, offset, length);
    }
  }

  static void releaseRange(Path file, long offset, long length) {
    if (!KernelPriority.isSupported()) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      int descriptor =
          (int) Libc.OPEN.invokeExact(arena.allocateFrom(file.toString()), Libc.O_RDONLY);
      if (descriptor >= 0) {
        int _ =
            (int)
                Libc.ADVISE_FILE.invokeExact(descriptor, offset, length, Libc.POSIX_FADV_DONTNEED);
        int _ = (int) Libc.CLOSE.invokeExact(descriptor);
      }
    } catch (Throwable e) {
      throw new IllegalStateException("posix_fadvise failed for " + file, e);
    }
  }
}
