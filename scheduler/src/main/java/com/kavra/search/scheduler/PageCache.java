package com.kavra.search.scheduler;

import com.sun.management.OperatingSystemMXBean;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;

/**
 * Advises the kernel's page cache: keeps sequential passes over files, such as copies, from
 * evicting the searched pages, and reads mapped pages ahead. It has no effect outside Linux. See
 * journal/file-copies.md and journal/source-reads.md.
 */
public final class PageCache {
  /** How a mapped range will be read. The codes are those of {@code madvise}. */
  public enum Advice {
    /**
     * A page fault loads no further pages. The kernel evicts the pages before other mapped ones.
     */
    RANDOM(1),
    /** A page fault loads many pages, which are evicted like those of {@link #RANDOM}. */
    SEQUENTIAL(2),
    /** Starts to read the pages, and does not wait. */
    WILL_NEED(3),
    /**
     * Waits until the pages are read and mapped. Unlike a page fault, that delays no safepoint. It
     * needs Linux 5.14.
     */
    POPULATE(22);

    private final int code;

    Advice(int code) {
      this.code = code;
    }
  }

  /** A sequential pass releases its pages in ranges of this size. */
  public static final int RELEASE_INTERVAL_BYTES = 8 << 20;

  private static final int MIN_RELEASED_FILE_BYTES = 1 << 20;

  /** Above the share of free memory at which the kernel starts to evict. */
  private static final double MIN_FREE_SHARE = 0.08;

  /** The share of the memory that the kernel, the JVM beside its heap, logs and columns take. */
  private static final double OVERHEAD_SHARE = 0.1;

  private static final OperatingSystemMXBean SYSTEM =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

  private PageCache() {}

  /** Returns whether reading a file into memory would soon evict other pages. */
  public static boolean isMemoryScarce() {
    return (double) SYSTEM.getFreeMemorySize()
        < MIN_FREE_SHARE * (double) SYSTEM.getTotalMemorySize();
  }

  /** Returns the memory of this machine or container, without this process's heap. */
  public static long estimateCapacityBytes() {
    return SYSTEM.getTotalMemorySize() - Runtime.getRuntime().maxMemory();
  }

  /** Returns the part of {@link #estimateCapacityBytes} that mapped files can keep. */
  public static long estimateMappedCapacityBytes() {
    long totalBytes = SYSTEM.getTotalMemorySize();
    return Math.max(
        totalBytes / 8, estimateCapacityBytes() - (long) (OVERHEAD_SHARE * (double) totalBytes));
  }

  /** Returns whether {@code position} ends an interval of a file that is worth releasing. */
  public static boolean isIntervalEnd(long position, long fileBytes) {
    return position >= MIN_RELEASED_FILE_BYTES
        && (position % RELEASE_INTERVAL_BYTES == 0 || position == fileBytes);
  }

  /**
   * If memory is scarce, evicts those pages of the interval that ends at {@code position} that are
   * neither dirty nor mapped. Searches map what they read. Does nothing if {@code file} is gone.
   * Blocks.
   */
  public static void releaseInterval(Path file, long position) {
    if (isMemoryScarce()) {
      releaseRange(
          file,
          (position - 1) / RELEASE_INTERVAL_BYTES * RELEASE_INTERVAL_BYTES,
          RELEASE_INTERVAL_BYTES);
    }
  }

  /**
   * Applies {@code advice} to a range of the whole {@code mapping} of a file. A failure is
   * harmless.
   */
  public static void adviseRange(MemorySegment mapping, long offset, long length, Advice advice) {
    if (!KernelPriority.isSupported()) {
      return;
    }
    try {
      long start = offset & -(int) Libc.GET_PAGE_SIZE.invokeExact();
      MemorySegment pages = mapping.asSlice(start, offset + length - start);
      int _ = (int) Libc.ADVISE_MEMORY.invokeExact(pages, pages.byteSize(), advice.code);
    } catch (Throwable e) {
      throw new IllegalStateException("madvise failed for " + mapping, e);
    }
  }

  /** Evicts the pages of a range of {@code file} that are neither dirty nor mapped. */
  public static void releaseRange(Path file, long offset, long length) {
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
