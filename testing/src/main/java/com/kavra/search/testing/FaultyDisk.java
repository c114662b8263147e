package com.kavra.search.testing;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.lucene.util.IOFunction;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A directory of a real file system whose writes can fail, hang, or be lost in a power failure.
 * Hard links and read-only memory maps work as usual. Thread-safe.
 *
 * <p>File content is durable only after a successful fsync of the file, and a creation, rename or
 * deletion only after one of its directory. Truncations are durable at once.
 */
public final class FaultyDisk {
  private final Path realRoot;
  private final FaultyFileSystemProvider provider;
  private final AtomicReference<@Nullable Predicate<Path>> syncFault = new AtomicReference<>();
  private final AtomicReference<@Nullable Predicate<Path>> writeFault = new AtomicReference<>();
  private final AtomicInteger injectedErrorCount = new AtomicInteger();
  private final Map<Object, UnsyncedPages> pagesByInode = new ConcurrentHashMap<>();

  /** Its lock is held during each change of a directory. */
  private final DurableEntries durableEntries;

  /** Each modification holds the read lock, and a power loss the write lock. */
  private final ReadWriteLock powerLock = new ReentrantReadWriteLock();

  private volatile CompletableFuture<Void> resumption = CompletableFuture.completedFuture(null);

  private volatile boolean isFailing;

  public FaultyDisk(Path directory) {
    realRoot = directory.toAbsolutePath();
    try {
      durableEntries = new DurableEntries(realRoot);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    provider = new FaultyFileSystemProvider(directory.getFileSystem(), this);
  }

  /** Returns the directory. Faults apply to the paths that are derived from the result. */
  public Path getRoot() {
    return provider.wrapPath(realRoot);
  }

  /**
   * Fails the next fsync of a file or directory that {@code filter} accepts. As on Linux, the
   * file's modified pages stay readable, and no later fsync writes them unless they are modified
   * again.
   */
  public void failNextSync(Predicate<Path> filter) {
    syncFault.set(filter);
  }

  /** Fails the next write to a file that {@code filter} accepts. */
  public void failNextWrite(Predicate<Path> filter) {
    writeFault.set(filter);
  }

  /** Sets whether every modification and fsync fails. Reads continue. */
  public void setFailing(boolean isFailing) {
    this.isFailing = isFailing;
  }

  /** Returns how many writes and fsyncs have been made to fail. */
  public int getInjectedErrorCount() {
    return injectedErrorCount.get();
  }

  /** Blocks every modification and fsync until {@link #resumeWrites}. Reads continue. */
  public synchronized void blockWrites() {
    if (resumption.isDone()) {
      resumption = new CompletableFuture<>();
    }
  }

  public synchronized void resumeWrites() {
    resumption.complete(null);
  }

  /**
   * Reverts every file and directory to its durable content. The code under test must have stopped.
   */
  public void losePower() throws IOException {
    losePower(() -> {});
  }

  /** Reverts the files, and runs {@code haltAction} before any further modification. */
  void losePower(Runnable haltAction) throws IOException {
    powerLock.writeLock().lock();
    try {
      Map<Path, Object> inodesByFile = new HashMap<>();
      try (Stream<Path> paths = Files.walk(realRoot)) {
        for (Path file : paths.filter(Files::isRegularFile).toList()) {
          inodesByFile.put(file, DurableEntries.readInode(file));
        }
      }
      inodesByFile.putAll(durableEntries.revertTree());
      for (Map.Entry<Path, Object> file : inodesByFile.entrySet()) {
        UnsyncedPages pages = pagesByInode.get(file.getValue());
        if (pages != null && Files.isRegularFile(file.getKey())) {
          pages.revertFile(file.getKey());
        }
      }
      pagesByInode.clear();
      haltAction.run();
    } finally {
      powerLock.writeLock().unlock();
    }
  }

  boolean containsPath(Path realPath) {
    return realPath.toAbsolutePath().startsWith(realRoot);
  }

  /** Runs {@code modification}, after waiting if {@code realPath} is on a blocked disk. */
  <T> T runModification(Path realPath, IOSupplier<T> modification) throws IOException {
    if (containsPath(realPath)) {
      resumption.join();
      if (isFailing) {
        throw new IOException("injected input/output error on " + realPath);
      }
    }
    powerLock.readLock().lock();
    try {
      return modification.get();
    } finally {
      powerLock.readLock().unlock();
    }
  }

  /**
   * Like {@link #runModification}, for one that adds, removes or syncs the entries of a directory.
   */
  <T> T runDirectoryModification(Path realPath, IOFunction<DurableEntries, T> modification)
      throws IOException {
    return runModification(
        realPath,
        () -> {
          synchronized (durableEntries) {
            return modification.apply(durableEntries);
          }
        });
  }

  /** Returns the state of a file that was just opened. An empty file may reuse an inode. */
  UnsyncedPages trackFile(Path realFile) throws IOException {
    long sizeBytes = Files.size(realFile);
    UnsyncedPages pages =
        pagesByInode.computeIfAbsent(
            DurableEntries.readInode(realFile), _ -> new UnsyncedPages(sizeBytes));
    if (sizeBytes == 0) {
      pages.recordTruncation(0);
    }
    return pages;
  }

  void injectSyncError(Path realPath) throws IOException {
    injectError(syncFault, realPath);
  }

  void injectWriteError(Path realPath) throws IOException {
    injectError(writeFault, realPath);
  }

  private void injectError(AtomicReference<@Nullable Predicate<Path>> fault, Path realPath)
      throws IOException {
    Predicate<Path> filter = fault.get();
    if (filter != null && filter.test(realPath) && fault.compareAndSet(filter, null)) {
      injectedErrorCount.incrementAndGet();
      throw new IOException("injected input/output error on " + realPath);
    }
  }
}
