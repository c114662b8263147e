package com.kavra.search.cluster.write;

import com.kavra.search.cluster.shard.LeaderRoute;
import com.kavra.search.cluster.shard.protocol.BatchResult;
import com.kavra.search.cluster.shard.protocol.ItemResult;
import com.kavra.search.cluster.shard.protocol.WriteBatch;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A batch that was sent and may have been applied. It is sent again, unchanged, until the shard's
 * log answers or every attempt is known to have been refused. Confined to the coordinator's
 * executor.
 */
final class OutstandingBatch {
  final WriteBatch batch;

  /**
   * Null where the timeout has elapsed, because no limit counts the memory of an answered request.
   */
  private final @Nullable WriteGroup[] groups;

  private final int[] writeCounts;

  /** The attempts that have not been refused. At 0, the batch can never apply (I4). */
  int possiblyAppliedCount;

  /** The route of the latest attempt, or null once that attempt has failed. */
  @Nullable LeaderRoute awaitedRoute;

  int lastAttemptNumber;
  long lastAttemptNanos;

  /** Encodes {@code groups}, which share one schema epoch. */
  OutstandingBatch(
      long sessionId,
      long sequenceNumber,
      long lowWatermark,
      List<WriteGroup> groups,
      int encodedBytes) {
    this.groups = groups.toArray(new @Nullable WriteGroup[0]);
    writeCounts = new int[groups.size()];
    BinaryWriter writer = new BinaryWriter(encodedBytes);
    int writeCount = 0;
    boolean hasColumnUpdate = false;
    for (int i = 0; i < groups.size(); i++) {
      List<PendingWrite> writes = groups.get(i).selectBatchWrites();
      writeCounts[i] = writes.size();
      writeCount += writes.size();
      for (PendingWrite write : writes) {
        PendingWrite.Validated validated = groups.get(i).getSentForm(write);
        byte[] operation = validated.encodedOperation();
        writer
            .writeVarInt(new PartitionId(write.generation, validated.slot()).toOrdinal())
            .writeRawBytes(operation, 0, operation.length);
        hasColumnUpdate |= validated.isColumnUpdate();
      }
    }
    long schemaEpoch = groups.getFirst().getSchemaEpoch();
    batch =
        new WriteBatch(
            sessionId,
            sequenceNumber,
            lowWatermark,
            schemaEpoch,
            hasColumnUpdate,
            writeCount,
            writer.toByteArray());
  }

  /**
   * Passes each group that still waits, with a reader positioned at its results, to {@code
   * consumer}.
   */
  void distributeResults(BatchResult result, BiConsumer<WriteGroup, BinaryReader> consumer) {
    BinaryReader reader = new BinaryReader(result.encodedResults());
    for (int i = 0; i < groups.length; i++) {
      WriteGroup group = groups[i];
      if (group == null) {
        IntStream.range(0, writeCounts[i]).forEach(_ -> ItemResult.CODEC.read(reader));
      } else {
        consumer.accept(group, reader);
      }
    }
  }

  List<WriteGroup> getWaitingGroups() {
    return Arrays.stream(groups).filter(Objects::nonNull).toList();
  }

  /** Stops waiting for the groups that {@code filter} accepts, and returns them. */
  List<WriteGroup> expireGroups(Predicate<WriteGroup> filter) {
    List<WriteGroup> expired = new ArrayList<>();
    for (int i = 0; i < groups.length; i++) {
      WriteGroup group = groups[i];
      if (group != null && filter.test(group)) {
        groups[i] = null;
        expired.add(group);
      }
    }
    return expired;
  }

  boolean hasWaitingGroup() {
    return Arrays.stream(groups).anyMatch(Objects::nonNull);
  }
}
