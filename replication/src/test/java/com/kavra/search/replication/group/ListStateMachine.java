package com.kavra.search.replication.group;

import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.replication.CheckpointRequiredException;
import com.kavra.search.replication.CorruptCheckpointException;
import com.kavra.search.replication.GroupStatus;
import com.kavra.search.replication.StateMachine;
import com.kavra.search.replication.files.DurableFiles;
import com.kavra.search.replication.files.FileSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/** A list of numbers. A command appends one, and returns its position. */
public final class ListStateMachine implements StateMachine<Integer> {
  private static final String FILE_NAME = "checkpoint";

  private final Path directory;
  private final Executor fileExecutor;
  private Runnable applyAction = () -> {};
  private volatile List<Long> values = new ArrayList<>();
  private volatile int publishedCount;
  private volatile List<Long> publishedValues = values;
  private byte[] recoveredGroupState;
  private volatile boolean commandsNeedFiles;
  private long unappliableValue = -1;
  private int pinCount;
  private volatile int installCount;
  long backlogBytes;
  boolean isBacklogStalled;
  boolean isBacklogOverrun;
  boolean needsLaterCommands;
  boolean isCheckpointOptional;
  int checkpointCount;

  /** A checkpoint is written once this has completed. */
  CompletableFuture<Void> checkpointPermission = CompletableFuture.completedFuture(null);

  public ListStateMachine(Path directory, Executor fileExecutor) {
    this.directory = directory;
    this.fileExecutor = fileExecutor;
    runFileOperation(
        () -> {
          DurableFiles.createDirectories(directory);
          if (Files.exists(directory.resolve(FILE_NAME))) {
            recoveredGroupState = loadState(readCheckpoint(directory));
          }
        });
  }

  public static byte[] createCommand(long value, int paddingBytes) {
    return new BinaryWriter().writeLong(value).writeByteArray(new byte[paddingBytes]).toByteArray();
  }

  public byte[] getRecoveredGroupState() {
    return recoveredGroupState;
  }

  public synchronized List<Long> getPublishedValues() {
    return List.copyOf(publishedValues.subList(0, publishedCount));
  }

  public int getPublishedCount() {
    return publishedCount;
  }

  public int getInstallCount() {
    return installCount;
  }

  /** Makes this replica unable to apply the command with {@code value}. */
  public void requireCheckpointFor(long value) {
    unappliableValue = value;
  }

  /** Makes every command count as an import, which the log alone cannot replay. */
  public void requireFilesForCommands() {
    commandsNeedFiles = true;
  }

  @Override
  public boolean needsFiles(byte[] command) {
    return commandsNeedFiles;
  }

  @Override
  public boolean prepareReplay(Iterator<byte[]> commands) {
    return !needsLaterCommands;
  }

  @Override
  public boolean tryWaiveCheckpoint() {
    if (isCheckpointOptional) {
      unappliableValue = -1;
    }
    return isCheckpointOptional;
  }

  void setApplyAction(Runnable action) {
    applyAction = action;
  }

  @Override
  public synchronized Integer apply(long index, byte[] command) {
    applyAction.run();
    long value = new BinaryReader(command).readLong();
    if (value == unappliableValue) {
      throw new CheckpointRequiredException("no data for value " + value);
    }
    values.add(value);
    return values.size() - 1;
  }

  @Override
  public synchronized void publish(long appliedIndex) {
    publishedValues = values;
    publishedCount = values.size();
  }

  @Override
  public void onStatusChanged(GroupStatus status) {}

  @Override
  public CompletableFuture<Void> writeCheckpoint(byte[] groupState) {
    checkpointCount++;
    BinaryWriter writer =
        new BinaryWriter().writeByteArray(groupState).writeList(values, BinaryWriter::writeLong);
    byte[] content = writer.writeInt(Arrays.hashCode(writer.toByteArray())).toByteArray();
    return checkpointPermission.thenRunAsync(
        () ->
            runFileOperation(
                () -> DurableFiles.writeAtomically(directory.resolve(FILE_NAME), content)),
        fileExecutor);
  }

  @Override
  public FileSet pinCheckpoint() {
    Path pinDirectory = directory.resolve("pin-" + pinCount++);
    runFileOperation(
        () -> {
          DurableFiles.deleteRecursively(pinDirectory);
          Files.createDirectory(pinDirectory);
          Files.createLink(pinDirectory.resolve(FILE_NAME), directory.resolve(FILE_NAME));
        });
    return new FileSet(
        pinDirectory,
        List.of(FILE_NAME),
        () -> runFileOperation(() -> DurableFiles.deleteRecursively(pinDirectory)));
  }

  boolean hasPinnedCheckpoint() {
    return IntStream.range(0, pinCount)
        .anyMatch(number -> Files.exists(directory.resolve("pin-" + number)));
  }

  @Override
  public CompletableFuture<byte[]> installCheckpoint(Path source) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            byte[] content = readCheckpoint(source);
            DurableFiles.writeAtomically(directory.resolve(FILE_NAME), content);
            return loadInstalledState(content);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        fileExecutor);
  }

  @Override
  public CompletableFuture<Void> verifyCheckpoint(FileSet files) {
    return CompletableFuture.runAsync(
        () -> runFileOperation(() -> readCheckpoint(files.directory())), fileExecutor);
  }

  private static byte[] readCheckpoint(Path parent) throws IOException {
    byte[] content = Files.readAllBytes(parent.resolve(FILE_NAME));
    int length = content.length - Integer.BYTES;
    if (new BinaryReader(content, length, Integer.BYTES).readInt()
        != Arrays.hashCode(Arrays.copyOf(content, length))) {
      throw new CorruptCheckpointException(parent, new IOException("checksum mismatch"));
    }
    return content;
  }

  private synchronized byte[] loadInstalledState(byte[] content) {
    installCount = installCount + 1;
    return loadState(content);
  }

  private byte[] loadState(byte[] content) {
    BinaryReader reader = new BinaryReader(content);
    byte[] groupState = reader.readByteArray();
    values = reader.readList(BinaryReader::readLong);
    return groupState;
  }

  private interface FileOperation {
    void run() throws IOException;
  }

  private static void runFileOperation(FileOperation operation) {
    try {
      operation.run();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public boolean isBacklogStalled() {
    return isBacklogStalled;
  }

  @Override
  public boolean isBacklogOverrun() {
    return isBacklogOverrun;
  }

  @Override
  public long getBacklogBytes() {
    return backlogBytes;
  }
}
