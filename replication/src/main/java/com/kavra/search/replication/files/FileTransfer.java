package com.kavra.search.replication.files;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.codec.Crc32c;
import com.kavra.search.replication.files.FileMessages.Chunk;
import com.kavra.search.replication.files.FileMessages.ChunkRequest;
import com.kavra.search.replication.files.FileMessages.FileInfo;
import com.kavra.search.scheduler.PageCache;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.transport.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/**
 * Shares sets of immutable files with other nodes, and copies theirs. Thread-safe.
 *
 * <p>Each chunk carries a checksum. A copy resumes by sending the checksums of the chunks that the
 * target directory already holds, so it is right whatever an earlier attempt or a crash left there.
 */
public final class FileTransfer {
  private static final int RELEASE_INTERVAL_BYTES = 32 * FileMessages.CHUNK_BYTES;

  /** More chunks would queue on a slow link, ahead of searches and log entries. */
  private static final int MAX_REQUESTS_PER_PEER = 3;

  private final Transport transport;
  private final SerialExecutor timerExecutor;
  private final Executor fileExecutor;
  private final ByteRateLimiter rateLimiter;
  private final Map<NodeId, AsyncSemaphore> requestsByPeer = new ConcurrentHashMap<>();
  private final Map<String, FileSet> sharedSets = new ConcurrentHashMap<>();

  /** {@code bytesPerSecond} limits all downloads of this node together. */
  public FileTransfer(
      Transport transport,
      SerialExecutor timerExecutor,
      Executor fileExecutor,
      long bytesPerSecond) {
    this.transport = transport;
    this.timerExecutor = timerExecutor;
    this.fileExecutor = fileExecutor;
    this.rateLimiter = new ByteRateLimiter(bytesPerSecond, timerExecutor.getMonotonicNanos());
    transport.register(
        FileMessages.LIST_FILES,
        (_, name) -> CompletableFuture.supplyAsync(() -> listFiles(name), fileExecutor));
    transport.register(
        FileMessages.READ_CHUNK,
        (_, request) -> CompletableFuture.supplyAsync(() -> readChunk(request), fileExecutor));
  }

  /**
   * Lets other nodes copy {@code files}, and releases any set that had this name. A name that is
   * shared again, also after a restart, must stand for the same bytes.
   */
  public void share(String name, FileSet files) {
    FileSet previous = sharedSets.put(name, files);
    if (previous != null) {
      previous.releaseAction().run();
    }
  }

  /** Releases the set with this name, if any. Copies of it that are still running fail. */
  public void unshare(String name) {
    FileSet files = sharedSets.remove(name);
    if (files != null) {
      files.releaseAction().run();
    }
  }

  /**
   * Starts to make {@code directory} an exact copy of the set that {@code source} shares as {@code
   * name}. Existing files are modified in place, and files outside the set are deleted.
   */
  public FileDownload download(NodeId source, String name, Path directory) {
    ChunkedDownload download =
        new ChunkedDownload(
            transport,
            timerExecutor,
            fileExecutor,
            rateLimiter,
            new ChunkedDownload.Source(
                source,
                name,
                requestsByPeer.computeIfAbsent(
                    source, _ -> new AsyncSemaphore(MAX_REQUESTS_PER_PEER))),
            new DownloadDirectory(directory));
    download.start();
    return download;
  }

  private List<FileInfo> listFiles(String name) {
    FileSet files = getSharedSet(name);
    List<FileInfo> listing = new ArrayList<>();
    try {
      for (String fileName : files.fileNames()) {
        listing.add(new FileInfo(fileName, Files.size(files.directory().resolve(fileName))));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return listing;
  }

  private Chunk readChunk(ChunkRequest request) {
    FileSet files = getSharedSet(request.setName());
    if (!files.fileNames().contains(request.fileName())
        || request.length() > FileMessages.CHUNK_BYTES) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException("invalid chunk request: %s", request);
    }
    Path path = files.directory().resolve(request.fileName());
    try (FileChannel channel = FileChannel.open(path)) {
      byte[] content = DurableFiles.readFully(channel, request.offset(), request.length());
      releasePages(path, request.offset() + request.length());
      int checksum = Crc32c.computeChecksum(content);
      Integer localChecksum = request.localChecksum();
      return new Chunk(
          checksum, localChecksum != null && localChecksum == checksum ? null : content);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A file with another link may belong to a segment that searches read. */
  private static void releasePages(Path path, long end) throws IOException {
    if (end > 0
        && end % RELEASE_INTERVAL_BYTES == 0
        && path.getFileSystem().supportedFileAttributeViews().contains("unix")
        && Files.getAttribute(path, "unix:nlink").equals(1)) {
      PageCache.releaseIfScarce(path, end - RELEASE_INTERVAL_BYTES, RELEASE_INTERVAL_BYTES);
    }
  }

  private FileSet getSharedSet(String name) {
    FileSet files = sharedSets.get(name);
    if (files == null) {
      throw ErrorType.NOT_FOUND.createException(
          "node %s does not share file set [%s]", transport.getLocalNodeId(), name);
    }
    return files;
  }
}
