package com.kavra.search.replication.files;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.kavra.search.replication.files.FileMessages.FileInfo;
import com.kavra.search.replication.files.FileMessages.FileRange;
import com.kavra.search.scheduler.PageCache;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The local side of a copy. Methods block, and may run concurrently for different chunks. */
final class DownloadDirectory {

  /** Other nodes read what was just written, so this many intervals stay in the page cache. */
  private static final int CACHED_INTERVAL_COUNT = 8;

  private static final int BLOCK_BYTES = 2 << 20;
  private static final ByteBuffer ZERO_BLOCK = ByteBuffer.allocateDirect(BLOCK_BYTES);

  private final Path directory;
  private final RelayedFiles relayedFiles;
  private final SpaceReservations reservations;
  private final LongUnaryOperator minFreeBytes;
  private final SpaceLender lender;
  private final Map<String, Long> initialSizesByFileName = new ConcurrentHashMap<>();
  private final Map<String, Long> sizesByFileName = new ConcurrentHashMap<>();
  private final Queue<FileRange> cachedIntervalEnds = new ConcurrentLinkedQueue<>();

  DownloadDirectory(
      Path directory,
      RelayedFiles relayedFiles,
      SpaceReservations reservations,
      LongUnaryOperator minFreeBytes,
      SpaceLender lender) {
    this.lender = lender;
    this.directory = directory.toAbsolutePath().normalize();
    this.relayedFiles = relayedFiles;
    this.reservations = reservations;
    this.minFreeBytes = minFreeBytes;
  }

  RelayedFiles getRelayedFiles() {
    return relayedFiles;
  }

  /** Creates {@code files}, no longer than their final size, and deletes every other file. */
  void prepareFiles(List<FileInfo> files) {
    try {
      DurableFiles.createDirectories(directory);
      Set<Path> expectedPaths = new HashSet<>();
      long missingBytes = 0;
      for (FileInfo file : files) {
        Path path = resolveFile(file.name());
        expectedPaths.add(path);
        sizesByFileName.put(file.name(), file.sizeBytes());
        Files.createDirectories(Objects.requireNonNull(path.getParent()));
        try (FileChannel channel = FileChannel.open(path, CREATE, WRITE)) {
          channel.truncate(file.sizeBytes());
          missingBytes += file.sizeBytes() - channel.size();
          initialSizesByFileName.put(file.name(), channel.size());
        }
        relayedFiles.openFile(file.name(), path);
      }
      for (Path path : listTree()) {
        if (!expectedPaths.contains(path) && !Files.isDirectory(path)) {
          Files.delete(path);
        }
      }
      reservations.reserveSpace(this, directory, missingBytes, minFreeBytes, lender);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Returns the bytes of a range, or null if the file ended before the range when the copy began.
   */
  byte @Nullable [] readChunk(FileRange range) {
    try (FileChannel channel = FileChannel.open(resolveFile(range.fileName()))) {
      return initialSizesByFileName.getOrDefault(range.fileName(), 0L) < range.getEnd()
          ? null
          : DurableFiles.readFully(channel, range.offset(), range.length());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void writeChunk(FileRange range, byte[] content, int checksum) {
    Path path = resolveFile(range.fileName());
    try (FileChannel channel = FileChannel.open(path, WRITE)) {
      allocateBlocks(channel, range);
      DurableFiles.writeFully(channel, ByteBuffer.wrap(content), range.offset());
      relayedFiles.recordStoredChunk(range, checksum);
      if (range.getEnd() > initialSizesByFileName.getOrDefault(range.fileName(), 0L)) {
        reservations.recordWrite(this, range.length());
      }
      if (PageCache.isIntervalEnd(
          range.getEnd(), Objects.requireNonNull(sizesByFileName.get(range.fileName())))) {
        // One fsync at the end would stall the fsyncs of the logs.
        channel.force(false);
        releaseOldestInterval(range);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Ends the reservation that {@link #prepareFiles} made. */
  void releaseSpace() {
    reservations.releaseSpace(this);
  }

  /** Makes every file and directory durable. */
  void syncTree() {
    try {
      for (Path path : listTree()) {
        if (Files.isDirectory(path)) {
          DurableFiles.syncDirectory(path);
        } else {
          try (FileChannel channel = FileChannel.open(path, WRITE)) {
            channel.force(true);
          }
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Extends the file over {@code range} with aligned blocks of zeros. The kernel sizes a cached
   * page by the write that creates it, so the file gets huge pages, like one that a merge wrote.
   * Without them a search takes about a tenth longer.
   */
  private synchronized void allocateBlocks(FileChannel channel, FileRange range)
      throws IOException {
    long fileBytes = Objects.requireNonNull(sizesByFileName.get(range.fileName()));
    for (long start = channel.size(); start < range.getEnd(); start = channel.size()) {
      long length = Math.min(BLOCK_BYTES - start % BLOCK_BYTES, fileBytes - start);
      DurableFiles.writeFully(channel, ZERO_BLOCK.slice(0, (int) length), start);
    }
  }

  private void releaseOldestInterval(FileRange newest) {
    cachedIntervalEnds.add(newest);
    FileRange oldest =
        cachedIntervalEnds.size() > CACHED_INTERVAL_COUNT ? cachedIntervalEnds.poll() : null;
    if (oldest != null) {
      PageCache.releaseInterval(resolveFile(oldest.fileName()), oldest.getEnd());
    }
  }

  private List<Path> listTree() throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.toList();
    }
  }

  private Path resolveFile(String fileName) {
    Path path = directory.resolve(fileName).normalize();
    if (!path.startsWith(directory) || path.equals(directory)) {
      throw new IllegalArgumentException(
          "file name [%s] is outside the download directory".formatted(fileName));
    }
    return path;
  }
}
