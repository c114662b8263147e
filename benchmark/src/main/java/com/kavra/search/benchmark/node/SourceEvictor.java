package com.kavra.search.benchmark.node;

import static com.google.common.base.Preconditions.checkState;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.kavra.search.scheduler.PageCache;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Evicts a share of a node's source files from the page cache every second, as a machine with too
 * little memory for them would. Needs Linux, and the capability {@code CAP_SYS_NICE}.
 */
final class SourceEvictor implements Closeable {
  private static final Pattern SOURCE_MAPPING =
      Pattern.compile("(\\p{XDigit}+)-(\\p{XDigit}+) [^/]*(/.*\\.source\\d+)");

  private static final long SYS_PIDFD_OPEN = 434;
  private static final long SYS_CLOSE_RANGE = 436;
  private static final long SYS_PROCESS_MADVISE = 440;
  private static final long MADV_PAGEOUT = 21;
  private static final int SYSTEM_CALL_ARGUMENT_COUNT = 6;

  private static final MethodHandle SYSTEM_CALL =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
              FunctionDescriptor.of(
                  JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
              Linker.Option.firstVariadicArg(1))
          .asSpreader(long[].class, SYSTEM_CALL_ARGUMENT_COUNT);

  private record FileMapping(Path file, long address, long length) {}

  private final long processId;
  private final double evictedShare;
  private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
  private final Future<?> evictions;

  SourceEvictor(long processId, double evictedShare) {
    this.processId = processId;
    this.evictedShare = evictedShare;
    evictions = executor.scheduleWithFixedDelay(this::evictFiles, 0, 1, TimeUnit.SECONDS);
  }

  /** Throws if an eviction has failed, since the run then measured cached sources. */
  @Override
  public void close() throws IOException {
    executor.close();
    if (evictions.state() == Future.State.FAILED) {
      throw new IOException(
          "could not evict the sources of process " + processId, evictions.exceptionNow());
    }
  }

  private void evictFiles() {
    List<FileMapping> mappings = listMappings();
    long remainingBytes =
        (long) (evictedShare * (double) mappings.stream().mapToLong(FileMapping::length).sum());
    long descriptor = callSystem(SYS_PIDFD_OPEN, processId);
    try (Arena arena = Arena.ofConfined()) {
      for (int index = 0; index < mappings.size() && remainingBytes > 0; index++) {
        FileMapping mapping = mappings.get(index);
        // The first call evicts the pages that the node has mapped, and the second the others.
        MemorySegment range = arena.allocateFrom(JAVA_LONG, mapping.address, mapping.length);
        checkState(
            callSystem(SYS_PROCESS_MADVISE, descriptor, range.address(), 1, MADV_PAGEOUT) > 0
                || !listMappings().contains(mapping),
            "process_madvise failed for %s; it needs CAP_SYS_NICE",
            mapping.file);
        PageCache.releaseRange(mapping.file, 0, mapping.length);
        remainingBytes -= mapping.length;
      }
    } finally {
      long _ = callSystem(SYS_CLOSE_RANGE, descriptor, descriptor);
    }
  }

  /** Returns the oldest segment's files first, so that the same ones are evicted every time. */
  private List<FileMapping> listMappings() {
    try (Stream<String> lines = Files.lines(Path.of("/proc", Long.toString(processId), "maps"))) {
      return lines
          .map(SOURCE_MAPPING::matcher)
          .filter(Matcher::matches)
          .map(SourceEvictor::parseMapping)
          .sorted(Comparator.comparing(FileMapping::file))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static long callSystem(long... numberAndArguments) {
    try {
      return (long)
          SYSTEM_CALL.invokeExact(Arrays.copyOf(numberAndArguments, SYSTEM_CALL_ARGUMENT_COUNT));
    } catch (Throwable e) {
      throw new IllegalStateException("could not make system call " + numberAndArguments[0], e);
    }
  }

  private static FileMapping parseMapping(Matcher line) {
    long address = Long.parseLong(line.group(1), 16);
    return new FileMapping(
        Path.of(line.group(3)), address, Long.parseLong(line.group(2), 16) - address);
  }
}
