package com.kavra.search.cluster.shard.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.shard.ownership.ExportId;
import com.kavra.search.cluster.shard.ownership.MoveId;
import com.kavra.search.cluster.shard.ownership.PartitionState;
import com.kavra.search.cluster.shard.ownership.ShardLocation;
import com.kavra.search.cluster.shard.protocol.BatchResult;
import com.kavra.search.cluster.shard.protocol.ChangeBatch;
import com.kavra.search.cluster.shard.protocol.CommandResult;
import com.kavra.search.cluster.shard.protocol.EntryResult;
import com.kavra.search.cluster.shard.protocol.ItemResult;
import com.kavra.search.cluster.shard.protocol.ShardCommand;
import com.kavra.search.cluster.shard.protocol.ShardEntry;
import com.kavra.search.cluster.shard.protocol.WriteBatch;
import com.kavra.search.engine.DocumentState;
import com.kavra.search.engine.EngineFactory;
import com.kavra.search.engine.OperationOutcome;
import com.kavra.search.engine.WriteBudget;
import com.kavra.search.engine.WriteOperation;
import com.kavra.search.engine.storage.LeafEngineFactory;
import com.kavra.search.engine.storage.state.EngineSettings;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.document.DocumentParser;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.document.WriteResult;
import com.kavra.search.model.mapping.AnalysisSettings;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.mapping.MappingParser;
import com.kavra.search.replication.StoredCommands;
import com.kavra.search.replication.files.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One replica on the real engine, with a log in memory and all background work on the test's
 * thread.
 */
final class TestShard implements AutoCloseable {
  static final IndexSchema SCHEMA =
      new IndexSchema(
          1,
          MappingParser.parse(
              Json.MAPPER.readTree(
                  "{\"properties\":{\"title\":{\"type\":\"text\"},\"price\":{\"type\":\"long\"}}}")),
          AnalysisSettings.EMPTY);

  private static final WriteBudget BUDGET = WriteBudget.createForHeap(512 << 20);

  private final ShardId id;
  private final ShardDirectory directory;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final List<byte[]> log = new ArrayList<>();
  private final long sessionId;
  private ShardStateMachine machine;
  private IndexSchema writeSchema = SCHEMA;
  private int checkpointIndex;
  private int truncatedEntryCount;
  private long nextSequenceNumber;

  TestShard(Path parentDirectory, int number) {
    this(parentDirectory, number, FeatureVersion.LATEST);
  }

  TestShard(Path parentDirectory, int number, FeatureVersion version) {
    id = new ShardId(number);
    directory = new ShardDirectory(parentDirectory.resolve("shard-" + number));
    machine = openStateMachine();
    applyCommand(new ShardCommand.ChangeSchema(SCHEMA.withFeatureVersion(version)));
    sessionId =
        ((CommandResult.SessionOpened) applyCommand(new ShardCommand.OpenSession())).sessionId();
  }

  ShardLocation getLocation() {
    return new ShardLocation(id, List.of());
  }

  ShardStateMachine getStateMachine() {
    return machine;
  }

  PartitionState getState(PartitionId partition) {
    return machine.getMetadata().getPartitions().getState(partition);
  }

  @Nullable DocumentState getDocument(PartitionId partition, String documentId) {
    return machine.getEngine().getDocumentState(partition, documentId);
  }

  /** Sets the schema under which later batches are created. */
  void setWriteSchema(IndexSchema schema) {
    writeSchema = schema;
  }

  CommandResult applyCommand(ShardCommand command) {
    return (CommandResult) applyEntry(new ShardEntry.Command(command, FeatureVersion.LATEST));
  }

  BatchResult applyBatch(WriteBatch batch, boolean isBufferFull) {
    return ((EntryResult.Writes)
            applyEntry(
                new ShardEntry.Writes(
                    1000,
                    isBufferFull,
                    isBufferFull ? BUDGET.withFullBuffer() : BUDGET,
                    List.of(batch))))
        .results()
        .getFirst();
  }

  /** Returns the next batch of this shard's session, with a low watermark of 0. */
  WriteBatch createBatch(PartitionId firstPartition, String documentId, WriteAction action) {
    WriteOperation operation =
        action instanceof WriteAction.Update update
            ? WriteOperation.createUpdate(
                documentId,
                update,
                WriteCondition.NONE,
                DocumentParser.parse(writeSchema.mapping(), update.patch()))
            : WriteOperation.create(documentId, action, WriteCondition.NONE);
    BinaryWriter writer = new BinaryWriter().writeVarInt(firstPartition.toOrdinal());
    WriteOperation.CODEC.write(writer, operation);
    return new WriteBatch(
        sessionId,
        nextSequenceNumber++,
        0,
        writeSchema.epoch(),
        operation.isColumnUpdate(),
        1,
        writer.toByteArray());
  }

  ItemResult applyWrite(PartitionId firstPartition, String documentId, WriteAction action) {
    return decodeResult(applyBatch(createBatch(firstPartition, documentId, action), false));
  }

  /** Exports the partition of {@code move} straight into the import store of {@code target}. */
  ShardCommand.Import stageExport(MoveId move, TestShard target) {
    ExportId export = new ExportId(move, 1, log.size());
    stageFiles(
        export,
        target,
        path -> machine.getEngine().exportPartitions(Map.of(move.partition(), path)));
    return new ShardCommand.Import(
        export,
        List.of(),
        SCHEMA,
        machine.getEngine().getExportedUnindexedFieldState(move.partition()));
  }

  void stageFiles(
      ExportId export, TestShard target, Function<Path, CompletableFuture<Void>> writeFiles) {
    awaitResult(
        target
            .machine
            .getImports()
            .stageExport(export, path -> completedFuture(awaitResult(writeFiles.apply(path)))),
        target);
  }

  /** Returns the changes of a moving partition that {@code target} lacks. */
  ChangeBatch collectChanges(MoveId move, TestShard target) {
    long firstSequenceNumber = target.machine.getEngine().getNextSequenceNumber(move.partition());
    BinaryWriter states = new BinaryWriter();
    for (Map.Entry<Long, String> change :
        machine
            .getMetadata()
            .findOutgoingMove(move.partition())
            .getChangedIds(firstSequenceNumber)) {
      DocumentState.CODEC.write(states, getDocument(move.partition(), change.getValue()));
    }
    return new ChangeBatch(
        firstSequenceNumber,
        machine.getEngine().getNextSequenceNumber(move.partition()),
        states.toByteArray(),
        null);
  }

  void writeCheckpoint() {
    awaitResult(machine.writeCheckpoint(new byte[0]));
    checkpointIndex = log.size();
  }

  void installCheckpoint(Path download) {
    awaitResult(machine.installCheckpoint(download));
  }

  /**
   * Makes the directory that of an earlier release, whose log ends with {@code entries}, and
   * restarts.
   */
  void upgradeWithEntries(ShardEntry... entries) throws IOException {
    Files.delete(directory.root().resolve("replay-limit-none"));
    Files.createDirectory(directory.getLogDirectory());
    for (ShardEntry entry : entries) {
      log.add(entry.encode());
    }
    restart();
  }

  /** Omits the checkpoint's entries from the stored log. */
  void truncateLog() {
    truncatedEntryCount = checkpointIndex;
  }

  /** Recovers from the last checkpoint and replays the rest of the log. */
  void restart() {
    close();
    machine = openStateMachine();
    machine.prepareReplay(log.stream().skip(checkpointIndex).iterator());
    for (int i = checkpointIndex; i < log.size(); i++) {
      machine.apply(i + 1, log.get(i));
    }
    machine.publish(log.size());
  }

  @Override
  public void close() {
    awaitResult(machine.close());
  }

  static ItemResult decodeResult(BatchResult result) {
    assertThat(result.status()).isEqualTo(BatchResult.Status.APPLIED);
    return ItemResult.CODEC.decode(result.encodedResults());
  }

  static WriteAction createIndexAction(long price) {
    return new WriteAction.Index(("{\"title\":\"lamp\",\"price\":" + price + "}").getBytes(UTF_8));
  }

  static WriteAction createPriceUpdate(long price) {
    return new WriteAction.Update(("{\"price\":" + price + "}").getBytes(UTF_8), null, false);
  }

  /** Returns the result of a write that produced {@code version} and {@code sequenceNumber}. */
  static ItemResult createSuccess(WriteResult result, long version, long sequenceNumber) {
    return new ItemResult.Finished(new OperationOutcome.Success(result, version, sequenceNumber));
  }

  EntryResult applyEntry(ShardEntry entry) {
    log.add(entry.encode());
    EntryResult result = machine.apply(log.size(), log.getLast());
    machine.publish(log.size());
    return result;
  }

  /** Opens the replica with an engine that cannot create files, and returns the outcome. */
  CompletableFuture<ShardStateMachine> openWithFailingDisk() {
    close();
    CompletableFuture<ShardStateMachine> opening = startOpening();
    tasks.remove().run();
    DurableFiles.deleteRecursivelyUnchecked(directory.getEnginesDirectory());
    try {
      Files.createFile(directory.getEnginesDirectory());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    awaitResult(opening.handle((_, _) -> true));
    return opening;
  }

  private ShardStateMachine openStateMachine() {
    return awaitResult(startOpening());
  }

  private CompletableFuture<ShardStateMachine> startOpening() {
    EngineFactory engineFactory =
        new LeafEngineFactory(
            Runnable::run, tasks::add, tasks::add, EngineSettings.createDefault());
    StoredCommands commands =
        consumer -> {
          for (int i = truncatedEntryCount; i < log.size(); i++) {
            consumer.accept(log.get(i), i + 1);
          }
        };
    return ShardStateMachine.open(directory, commands, engineFactory, tasks::add, tasks::add);
  }

  <T> T awaitResult(CompletableFuture<T> future) {
    return awaitResult(future, this);
  }

  private static <T> T awaitResult(CompletableFuture<T> future, TestShard shard) {
    while (!shard.tasks.isEmpty()) {
      shard.tasks.remove().run();
    }
    assertThat(future).isCompleted();
    return future.join();
  }
}
