package com.kavra.search.replication.files;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.NodeId;
import com.kavra.search.replication.files.FileMessages.Chunk;
import com.kavra.search.replication.files.FileMessages.ChunkRequest;
import com.kavra.search.replication.files.FileMessages.FileInfo;
import com.kavra.search.replication.files.FileMessages.FileRange;
import com.kavra.search.replication.files.FileMessages.RelayRequest;
import com.kavra.search.replication.files.FileMessages.SourceReply;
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
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;

/**
 * Shares sets of immutable files with other nodes, and copies theirs. Thread-safe.
 *
 * <p>Each chunk carries a checksum. A copy resumes by sending the checksums of the chunks that the
 * target directory already holds, so it is right whatever an earlier attempt or a crash left there.
 *
 * <p>Nodes that need the same files at the same time divide the chunks among themselves, and each
 * is a {@link Relay} for its share. The source then sends the files once, over all their links. See
 * journal/file-copies.md.
 */
public final class FileTransfer {
  private record DownloadKey(NodeId source, String setName) {}

  /** More chunks would queue on a slow link, ahead of searches and log entries. */
  private static final int MAX_REQUESTS_PER_PEER = 3;

  private final Transport transport;
  private final SerialExecutor timerExecutor;
  private final Executor fileExecutor;
  private final ByteRateLimiter rateLimiter;
  private final long diskReserveBytes;
  private final Map<NodeId, AsyncSemaphore> requestsByPeer = new ConcurrentHashMap<>();
  private final SpaceReservations reservations = new SpaceReservations();
  private final SharedSets sharedSets = new SharedSets();
  private final Map<DownloadKey, RelayedFiles> relayedDownloads = new ConcurrentHashMap<>();
  private volatile SpaceLender lender = SpaceLender.NONE;

  /**
   * {@code bytesPerSecond} limits all downloads of this node together. {@code diskReserveBytes} is
   * the free space without which its logs refuse writes.
   */
  public FileTransfer(
      Transport transport,
      SerialExecutor timerExecutor,
      Executor fileExecutor,
      long bytesPerSecond,
      long diskReserveBytes) {
    this.diskReserveBytes = diskReserveBytes;
    this.transport = transport;
    this.timerExecutor = timerExecutor;
    this.fileExecutor = fileExecutor;
    this.rateLimiter = new ByteRateLimiter(bytesPerSecond, timerExecutor.getMonotonicNanos());
    transport.register(
        FileMessages.LIST_FILES,
        (sender, name) -> answerAsSource(sender, name, 0, () -> listFiles(name)));
    transport.register(
        FileMessages.READ_CHUNK,
        (sender, request) ->
            answerAsSource(
                sender, request.setName(), request.range().number(), () -> readChunk(request)));
    transport.register(FileMessages.RELAY_CHUNK, (_, request) -> relayChunk(request));
  }

  /** Returns the disk space that the running downloads have yet to fill. */
  public long getIncomingBytes() {
    return reservations.getRemainingBytes();
  }

  /** Sets who is asked if the disk lacks the space for a {@link #download}. */
  public void setSpaceLender(SpaceLender newLender) {
    lender = newLender;
  }

  /** Divides the rate limit between {@code nodeCount} downloading nodes that share a disk. */
  public void shareRateLimit(int nodeCount) {
    rateLimiter.setRateDivisor(Math.max(1, nodeCount));
  }

  /**
   * Lets other nodes copy {@code files}, and releases any set that had this name. A name that is
   * shared again, also after a restart, must stand for the same bytes.
   */
  public void share(String name, FileSet files) {
    FileSet previous = sharedSets.putSet(name, files);
    if (previous != null) {
      previous.releaseAction().run();
    }
  }

  /** Releases the set with this name, if any. Copies of it that are still running fail. */
  public void unshare(String name) {
    FileSet files = sharedSets.removeSet(name);
    if (files != null) {
      files.releaseAction().run();
    }
  }

  /**
   * Starts to make {@code directory} an exact copy of the set that {@code source} shares as {@code
   * name}. Existing files are modified in place, and files outside the set are deleted.
   */
  public FileDownload download(NodeId source, String name, Path directory) {
    return startDownload(source, name, directory, /* minFreeBytes= */ _ -> 0, lender);
  }

  /**
   * Like {@link #download}, but fails with {@link InsufficientSpaceException} unless the logs can
   * afterwards accept writes of half of the disk reserve. A source on this node deletes its files
   * after the copy, so they count toward that half.
   *
   * @param unflushedBytes the disk space that flushes and checkpoints are about to need
   * @param reservedBytes supplies the disk space that merges and exports have reserved, on any
   *     thread
   */
  public FileDownload downloadLeavingReserve(
      NodeId source, String name, Path directory, long unflushedBytes, LongSupplier reservedBytes) {
    long writeLimitBytes = Math.max(diskReserveBytes, unflushedBytes + diskReserveBytes / 2);
    boolean isLocal = source.equals(transport.getLocalNodeId());
    return startDownload(
        source,
        name,
        directory,
        sizeBytes ->
            reservedBytes.getAsLong()
                + writeLimitBytes
                + Math.max(diskReserveBytes / 2 - (isLocal ? sizeBytes : 0), diskReserveBytes / 32),
        SpaceLender.NONE);
  }

  private FileDownload startDownload(
      NodeId source,
      String name,
      Path directory,
      LongUnaryOperator minFreeBytes,
      SpaceLender downloadLender) {
    DownloadKey key = new DownloadKey(source, name);
    RelayedFiles relayedFiles = new RelayedFiles(timerExecutor, fileExecutor);
    relayedDownloads.put(key, relayedFiles);
    var _ = relayedFiles.awaitClose().thenRun(() -> relayedDownloads.remove(key, relayedFiles));
    AsyncSemaphore sourceRequests =
        requestsByPeer.computeIfAbsent(source, _ -> new AsyncSemaphore(MAX_REQUESTS_PER_PEER));
    ChunkedDownload download =
        new ChunkedDownload(
            timerExecutor,
            fileExecutor,
            rateLimiter,
            new ChunkSource(transport, timerExecutor, source, name, sourceRequests),
            new DownloadDirectory(
                directory, relayedFiles, reservations, minFreeBytes, downloadLender));
    download.start();
    return download;
  }

  private <T> CompletableFuture<SourceReply<T>> answerAsSource(
      NodeId sender, String name, int chunkNumber, Supplier<T> reader) {
    List<Relay> relays =
        sender.equals(transport.getLocalNodeId())
            ? List.of()
            : sharedSets.recordProgress(sender, name, chunkNumber);
    return CompletableFuture.supplyAsync(
        () -> new SourceReply<>(reader.get(), relays), fileExecutor);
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
    FileRange range = request.range();
    if (!files.fileNames().contains(range.fileName())
        || range.length() > FileMessages.CHUNK_BYTES) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException("invalid chunk request: %s", request);
    }
    Path path = files.directory().resolve(range.fileName());
    try (FileChannel channel = FileChannel.open(path)) {
      byte[] content = DurableFiles.readFully(channel, range.offset(), range.length());
      if (PageCache.isIntervalEnd(range.getEnd(), channel.size())) {
        PageCache.releaseInterval(path, range.getEnd());
      }
      return Chunk.create(content).omitKnownContent(request);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private CompletableFuture<Optional<Chunk>> relayChunk(RelayRequest request) {
    ChunkRequest chunk = request.chunk();
    RelayedFiles files = relayedDownloads.get(new DownloadKey(request.source(), chunk.setName()));
    if (files == null) {
      throw ErrorType.NOT_FOUND.createException(
          "node %s does not download file set [%s]", transport.getLocalNodeId(), chunk.setName());
    }
    return files
        .readChunk(chunk.range())
        .thenApply(stored -> stored.map(content -> content.omitKnownContent(chunk)));
  }

  private FileSet getSharedSet(String name) {
    FileSet files = sharedSets.findSet(name);
    if (files == null) {
      throw ErrorType.NOT_FOUND.createException(
          "node %s does not share file set [%s]", transport.getLocalNodeId(), name);
    }
    return files;
  }
}
