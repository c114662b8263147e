package com.kavra.search.cluster.shard.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import com.google.common.primitives.Bytes;
import com.kavra.search.cluster.shard.ownership.ExportId;
import com.kavra.search.cluster.shard.ownership.MoveId;
import com.kavra.search.cluster.shard.ownership.MovePhase;
import com.kavra.search.cluster.shard.ownership.PartitionPhase;
import com.kavra.search.cluster.shard.ownership.PartitionState;
import com.kavra.search.cluster.shard.ownership.PartitionTable;
import com.kavra.search.cluster.shard.ownership.ShardLocation;
import com.kavra.search.cluster.shard.protocol.ChangeBatch;
import com.kavra.search.cluster.shard.protocol.ComparisonState;
import com.kavra.search.cluster.shard.protocol.EmptiedShard;
import com.kavra.search.cluster.shard.protocol.JobReceipts;
import com.kavra.search.cluster.shard.protocol.ShardCommand.InspectImport;
import com.kavra.search.engine.ShardEngine;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.model.mapping.AnalysisSettings;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.mapping.Mapping;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of a shard apart from its documents. A checkpoint stores all of it. Confined
 * to the writer thread, and changed only by applying the log.
 */
public final class ShardMetadata {
  private static final Codec<StoredFields> STORED_FIELDS_CODEC = Codec.ofRecord(StoredFields.class);

  /** Every search reply lists them. Dropping the oldest costs one build of the statistics. */
  private static final int MAX_EMPTIED_SHARD_COUNT = 16;

  private final SessionTable sessions;
  private final JobTable jobs = new JobTable();
  private final SortedMap<PartitionId, OutgoingMove> outgoingMoves = new TreeMap<>();
  private volatile IndexSchema schema =
      new IndexSchema(0, Mapping.EMPTY, AnalysisSettings.EMPTY)
          .withFeatureVersion(FeatureVersion.IMPLICIT);
  private final ListMultimap<PartitionId, byte[]> changeParts =
      MultimapBuilder.treeKeys().arrayListValues().build();
  private final List<MoveId> movesWithoutFiles = new ArrayList<>();

  /**
   * By the partition and epoch of each move that awaits its import, the inspection with the highest
   * source term.
   */
  private final Table<PartitionId, Long, InspectImport> latestInspections = TreeBasedTable.create();

  private ServingState servingState = ServingState.SERVING;
  private volatile ComparisonState comparisonState = ComparisonState.INITIAL;
  private @Nullable List<List<PartitionId>> outgoingGroups;
  private long recoveryNumber;
  private PartitionTable partitions = PartitionTable.EMPTY;
  private List<EmptiedShard> emptiedShards = List.of();

  private record StoredFields(
      IndexSchema schema,
      @JsonProperty("isIndexDeleted") boolean isSuspended,
      List<StoredPartition> partitions,
      // Stored format versions 1 and 2 lack the following.
      @JsonSetter(nulls = Nulls.AS_EMPTY) long recoveryNumber,
      @JsonSetter(nulls = Nulls.AS_EMPTY) List<StoredChangePart> changeParts,
      @JsonSetter(nulls = Nulls.AS_EMPTY) List<MoveId> movesWithoutFiles,
      // Absent before feature version 4.
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ComparisonState comparisonState,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
          List<EmptiedShard> emptiedShards,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
          List<JobReceipts> jobs,
      // Absent before feature version 5.
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
          List<InspectImport> latestInspections) {}

  @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
  private record StoredChangePart(PartitionId partition, byte[] bytes) {}

  private record StoredPartition(PartitionId id, PartitionState state) {}

  /** Creates the state of a shard whose log is empty. */
  ShardMetadata() {
    this(new SessionTable());
  }

  private ShardMetadata(SessionTable sessions) {
    this.sessions = sessions;
  }

  public IndexSchema getSchema() {
    return schema;
  }

  /** Returns the version of the entries that a leader appends. Thread-safe. */
  public FeatureVersion getFeatureVersion() {
    return schema.featureVersion();
  }

  public ServingState getServingState() {
    return servingState;
  }

  public PartitionTable getPartitions() {
    return partitions;
  }

  /** Returns the moves of the partitions that are exporting or fenced, in partition order. */
  public Collection<OutgoingMove> getOutgoingMoves() {
    return Collections.unmodifiableCollection(outgoingMoves.values());
  }

  /** Returns the partitions of {@link #getOutgoingMoves}, in groups that cut over together. */
  List<List<PartitionId>> getOutgoingGroups() {
    if (outgoingGroups == null) {
      Map<Object, List<PartitionId>> groups = new LinkedHashMap<>();
      for (PartitionId partition : outgoingMoves.keySet()) {
        ShardLocation target = partitions.getState(partition).successor();
        groups
            .computeIfAbsent(
                target != null && getFeatureVersion().isAtLeast(FeatureVersion.V6)
                    ? target.shardId()
                    : partition,
                _ -> new ArrayList<>())
            .add(partition);
      }
      outgoingGroups = List.copyOf(groups.values());
    }
    return outgoingGroups;
  }

  public @Nullable OutgoingMove findOutgoingMove(PartitionId partition) {
    return outgoingMoves.get(partition);
  }

  /** Returns whether a write session has been unused since {@code logIndex}. */
  public boolean hasSessionIdleSince(long logIndex) {
    return sessions.hasSessionIdleSince(logIndex);
  }

  /** Returns the heap of the write sessions and their results. */
  public long getSessionBytes() {
    return sessions.getMemoryBytes();
  }

  /**
   * Returns the heap of the changed ids of outgoing moves, and of the change parts of incoming
   * ones.
   */
  public long computeMoveBytes() {
    long byteCount = 0;
    for (OutgoingMove move : outgoingMoves.values()) {
      byteCount += move.getMemoryBytes();
    }
    for (byte[] part : changeParts.values()) {
      byteCount += part.length;
    }
    return byteCount;
  }

  /** Returns where {@code move} stands on this shard as its source, or null if it has not begun. */
  public @Nullable MovePhase findSourcePhase(MoveId move) {
    PartitionState state = partitions.getState(move.partition());
    OutgoingMove outgoing = outgoingMoves.get(move.partition());
    if (outgoing != null && outgoing.getId().equals(move)) {
      if (outgoing.isAbortRequested()) {
        return MovePhase.ABORTING;
      }
      return state.phase() == PartitionPhase.FENCED ? MovePhase.CUTTING_OVER : MovePhase.EXPORTING;
    }
    if (state.hasCompletedMove(move.epoch())) {
      return MovePhase.COMPLETED;
    }
    return move.epoch() <= state.epoch() ? MovePhase.ABORTED : null;
  }

  /**
   * Returns whether the move of {@code export} awaits an import, which cannot be of that export.
   */
  public boolean isExportSuperseded(ExportId export) {
    InspectImport inspection =
        latestInspections.get(export.move().partition(), export.move().epoch());
    return inspection != null && inspection.supersedesExport(export);
  }

  /** Returns whether no later log entry can attach {@code export}. */
  public boolean isExportObsolete(ExportId export) {
    return partitions.hasSeenEpoch(export.move()) || isExportSuperseded(export);
  }

  void supersedeEarlierExports(InspectImport inspection) {
    if (inspection.sourceTerm() > 0 && !partitions.hasSeenEpoch(inspection.move())) {
      latestInspections
          .row(inspection.move().partition())
          .merge(
              inspection.move().epoch(),
              inspection,
              BinaryOperator.maxBy(Comparator.comparingLong(InspectImport::sourceTerm)));
    }
  }

  SessionTable getSessions() {
    return sessions;
  }

  /**
   * Adopts {@code newSchema} here and in {@code engine}, if its epoch is higher. With an equal
   * epoch, it can still end the service of the previous one: the source of a move may have the new
   * fields.
   */
  void upgradeSchema(IndexSchema newSchema, ShardEngine engine) {
    if (newSchema.epoch() > schema.epoch()) {
      if (!schema.featureVersion().isAtLeast(newSchema.featureVersion())
          && !partitions.getStates().isEmpty()) {
        // The replicas may have applied the entries of earlier releases differently.
        setComparisonState(comparisonState.withPhase(ComparisonState.Phase.REQUESTED));
      }
      schema = newSchema;
      engine.setSchema(newSchema);
    }
    stopServingEpochsBefore(newSchema.getOldestServedEpoch());
  }

  /**
   * Returns whether writes of {@code schemaEpoch} apply. Those of the current epoch prove that it
   * is published, and may have its new fields, so the previous epoch is refused from then on.
   */
  boolean admitWrites(long schemaEpoch) {
    stopServingEpochsBefore(schemaEpoch);
    return !servingState.isSuspended()
        && schemaEpoch >= schema.getOldestServedEpoch()
        && schemaEpoch <= schema.epoch();
  }

  private void stopServingEpochsBefore(long epoch) {
    if (epoch == schema.epoch() && schema.previousSize() != null) {
      schema = schema.withPreviousSize(null);
    }
  }

  void resumeAfterRecovery(long newRecoveryNumber) {
    servingState = ServingState.SERVING;
    recoveryNumber = newRecoveryNumber;
    movesWithoutFiles.clear();
  }

  /** Returns the imports that the running recovery has applied without their files. Modifiable. */
  List<MoveId> getMovesWithoutFiles() {
    return movesWithoutFiles;
  }

  public JobTable getJobs() {
    return jobs;
  }

  /** Opens a write session, and returns its id. */
  long openSession(long logIndex) {
    return sessions.openSession(recoveryNumber, logIndex);
  }

  void suspendServing() {
    servingState = ServingState.SUSPENDED;
  }

  void putPartitionStates(Map<PartitionId, PartitionState> states) {
    partitions = partitions.withStates(states);
    states.forEach(
        (partition, state) -> {
          if (!latestInspections.isEmpty() && latestInspections.containsRow(partition)) {
            latestInspections.row(partition).keySet().removeIf(epoch -> epoch <= state.epoch());
          }
        });
    if (!changeParts.isEmpty()) {
      changeParts
          .keySet()
          .removeIf(
              partition -> partitions.getState(partition).phase() != PartitionPhase.IMPORTING);
    }
  }

  /**
   * Stores a part of a large change for an importing partition. Returns the whole change if that
   * was its last part and {@code checksum} matches, and otherwise null.
   */
  byte @Nullable [] addChangePart(
      PartitionId partition, byte[] part, int partIndex, int partCount, int checksum) {
    List<byte[]> parts = changeParts.get(partition);
    if (partIndex > parts.size()) {
      return null;
    }
    parts.subList(partIndex, parts.size()).clear();
    parts.add(part);
    if (parts.size() != partCount) {
      return null;
    }
    byte[] states = Bytes.concat(parts.toArray(byte[][]::new));
    parts.clear();
    return ChangeBatch.computeChecksum(states) == checksum ? states : null;
  }

  void putPartitionState(PartitionId partition, PartitionState state) {
    putPartitionStates(Map.of(partition, state));
  }

  /** Returns the shards whose last partition has moved here, the oldest first. */
  List<EmptiedShard> getEmptiedShards() {
    return emptiedShards;
  }

  void addEmptiedShards(List<EmptiedShard> shards) {
    if (shards.isEmpty() || shards.equals(emptiedShards)) {
      return;
    }
    SequencedMap<ShardId, Long> counts = new LinkedHashMap<>();
    for (EmptiedShard shard : Iterables.concat(emptiedShards, shards)) {
      counts.putLast(
          shard.shardId(),
          Math.max(shard.textChangeCount(), counts.getOrDefault(shard.shardId(), 0L)));
    }
    emptiedShards =
        counts.entrySet().stream()
            .skip(Math.max(0, counts.size() - MAX_EMPTIED_SHARD_COUNT))
            .map(entry -> new EmptiedShard(entry.getKey(), entry.getValue()))
            .toList();
  }

  void addOutgoingMove(OutgoingMove move) {
    outgoingMoves.put(move.getId().partition(), move);
    outgoingGroups = null;
  }

  void removeOutgoingMove(PartitionId partition) {
    outgoingMoves.remove(partition);
    outgoingGroups = null;
  }

  /** Callable on any thread. */
  ComparisonState getComparisonState() {
    return comparisonState;
  }

  void setComparisonState(ComparisonState state) {
    comparisonState = state;
  }

  void writeTo(BinaryWriter writer) {
    sessions.writeTo(writer);
    List<StoredPartition> storedPartitions =
        partitions.getStates().entrySet().stream()
            .map(entry -> new StoredPartition(entry.getKey(), entry.getValue()))
            .toList();
    STORED_FIELDS_CODEC.write(
        writer,
        new StoredFields(
            schema,
            servingState.isSuspended(),
            storedPartitions,
            recoveryNumber,
            changeParts.entries().stream()
                .map(entry -> new StoredChangePart(entry.getKey(), entry.getValue()))
                .toList(),
            movesWithoutFiles,
            comparisonState.equals(ComparisonState.INITIAL) ? null : comparisonState,
            emptiedShards,
            jobs.exportJobs(_ -> true),
            List.copyOf(latestInspections.values())));
    writer.writeList(outgoingMoves.values(), (output, move) -> move.writeTo(output));
  }

  static ShardMetadata readFrom(BinaryReader reader) {
    ShardMetadata metadata = new ShardMetadata(SessionTable.readFrom(reader));
    StoredFields fields = STORED_FIELDS_CODEC.read(reader);
    metadata.schema = fields.schema();
    metadata.comparisonState =
        Objects.requireNonNullElse(fields.comparisonState(), ComparisonState.INITIAL);
    metadata.servingState = fields.isSuspended() ? ServingState.SUSPENDED : ServingState.SERVING;
    metadata.recoveryNumber = fields.recoveryNumber();
    metadata.emptiedShards = fields.emptiedShards();
    metadata.jobs.loadJobs(fields.jobs());
    metadata.movesWithoutFiles.addAll(fields.movesWithoutFiles());
    fields.changeParts().forEach(part -> metadata.changeParts.put(part.partition(), part.bytes()));
    SortedMap<PartitionId, PartitionState> states = new TreeMap<>();
    fields.partitions().forEach(partition -> states.put(partition.id(), partition.state()));
    metadata.partitions = PartitionTable.EMPTY.withStates(states);
    fields.latestInspections().forEach(metadata::supersedeEarlierExports);
    reader.readList(OutgoingMove::readFrom).forEach(metadata::addOutgoingMove);
    return metadata;
  }
}
