package com.kavra.search.simulation.engine;

import com.kavra.search.engine.EngineFactory;
import com.kavra.search.engine.ShardEngine;
import com.kavra.search.engine.vector.CodebookCache;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.replication.simulated.SimulatedMachine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/** Opens {@link MemoryEngine}s, and reads and writes their one kind of file. */
public final class MemoryEngineFactory implements EngineFactory {
  private final CodebookCache codebookCache = new CodebookCache();

  /** The size in a checkpoint of a document with a padded id. */
  public static final int PADDED_DOCUMENT_BYTES = MemoryEngine.MIN_PADDED_ID_LENGTH + 24;

  private static final String FILE_NAME = "content";
  private static final String SHARD_DIRECTORY_PREFIX = "shard-";

  /** A checkpoint or an export. */
  record Content(byte[] state, List<MemoryPartition> partitions) {
    void write(Path directory) {
      try {
        writeFile(getFile(Files.createDirectories(directory)));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    void writeFile(Path file) throws IOException {
      BinaryWriter writer =
          new BinaryWriter()
              .writeByteArray(state)
              .writeList(partitions, MemoryPartition.CODEC::write);
      writer.writeInt(Arrays.hashCode(writer.toByteArray()));
      Files.write(file, writer.toByteArray());
    }

    static Path getFile(Path directory) {
      return directory.resolve(FILE_NAME);
    }

    static Content read(Path directory) throws IOException {
      return readFile(getFile(directory));
    }

    static Content readFile(Path file) throws IOException {
      byte[] bytes = Files.readAllBytes(file);
      int length = bytes.length - Integer.BYTES;
      if (length < 0
          || new BinaryReader(bytes, length, Integer.BYTES).readInt()
              != Arrays.hashCode(Arrays.copyOf(bytes, length))) {
        throw new IOException("checksum mismatch in " + file);
      }
      BinaryReader reader = new BinaryReader(bytes);
      return new Content(reader.readByteArray(), reader.readList(MemoryPartition.CODEC::read));
    }
  }

  /** The column memory that the engines of a node share. A document takes one byte. */
  static final class NodeColumns {
    final List<MemoryEngine> openEngines = new ArrayList<>();
    long limitBytes = Long.MAX_VALUE;

    /** Whether new documents are refused at the limit, and not only past that of one engine. */
    boolean isEnforced;

    /** The bytes that running exports and downloads have yet to write. */
    long exportBytes;

    LongSupplier incomingBytesSupplier = () -> 0;

    /** The exports that were allowed to take the disk space that writes need. */
    int reserveExportCount;

    long getCheckpointBytes() {
      return isEnforced
          ? openEngines.stream().mapToLong(MemoryEngine::countUnflushedStates).sum()
              * PADDED_DOCUMENT_BYTES
          : 0;
    }

    long getRequiredFreeBytes() {
      long reserveBytes = SimulatedMachine.RAFT_SETTINGS.storage().minFreeDiskBytes();
      return Math.max(reserveBytes, reserveBytes / 2 + getCheckpointBytes());
    }

    long getUsedBytes() {
      return openEngines.stream().mapToLong(engine -> engine.getStatistics().columnBytes()).sum();
    }
  }

  private final Executor fileExecutor;
  private final EngineObserver observer;
  private final NodeColumns columns = new NodeColumns();

  public MemoryEngineFactory(Executor fileExecutor, EngineObserver observer) {
    this.fileExecutor = fileExecutor;
    this.observer = observer;
  }

  @Override
  public CodebookCache getCodebookCache() {
    return codebookCache;
  }

  @Override
  public long getColumnLimitBytes() {
    return columns.limitBytes;
  }

  @Override
  public long getLimitedColumnBytes() {
    return columns.getUsedBytes();
  }

  /**
   * Makes the engines refuse new documents while they hold {@code documentCount} together, use
   * {@link PartitionFiles}, and report the disk space of their next checkpoints. Their documents
   * must have padded ids.
   */
  public void setColumnLimit(long documentCount) {
    columns.limitBytes = documentCount;
    columns.isEnforced = true;
  }

  @Override
  public void setIncomingBytesSupplier(LongSupplier supplier) {
    columns.incomingBytesSupplier = supplier;
  }

  /** Returns how many exports were allowed to take the disk space that writes need. */
  public int getReserveExportCount() {
    return columns.reserveExportCount;
  }

  /** Returns the free disk space without which the node refuses writes. */
  public long getRequiredFreeBytes() {
    return columns.getRequiredFreeBytes();
  }

  @Override
  public byte[] readCheckpointState(Path checkpointDirectory) throws IOException {
    return Content.read(checkpointDirectory).state();
  }

  @Override
  public Map<String, String> readCheckpointFileIds(Path checkpointDirectory) {
    return Map.of();
  }

  @Override
  public void verifyCheckpointFile(Path checkpointDirectory, String fileName) throws IOException {
    Content.read(checkpointDirectory);
  }

  @Override
  public ShardEngine open(
      Path workingDirectory,
      Path checkpointDirectory,
      IndexSchema schema,
      Executor writerExecutor,
      Runnable layoutListener)
      throws IOException {
    PartitionFiles files = new PartitionFiles(workingDirectory);
    List<MemoryPartition> partitions =
        checkpointDirectory == null ? List.of() : files.loadCheckpoint(checkpointDirectory);
    return new MemoryEngine(
        findShard(workingDirectory), partitions, files, columns, fileExecutor, observer);
  }

  private static ShardId findShard(Path directory) {
    String name = directory.getFileName().toString();
    return name.startsWith(SHARD_DIRECTORY_PREFIX)
        ? new ShardId(Integer.parseInt(name.substring(SHARD_DIRECTORY_PREFIX.length())))
        : findShard(directory.getParent());
  }
}
