package com.kavra.search.cluster.search.protocol;

import com.kavra.search.model.codec.Codec;
import com.kavra.search.scheduler.overload.WorkerLoad;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One node's answer to a {@link ReadRequest}.
 *
 * @param queueDelayNanos how long a new simple search would wait on the node
 * @param load null below feature version 6, and may be if the node has not answered
 * @param jitterPercent 0 without a {@code load}. Otherwise the excess share of its CPU time that
 *     the node loses, or an equivalent.
 * @param servingPercent the percentage of its usual reads that the node asks for
 * @param pinned whether the node keeps the snapshots until the read is released
 * @param covers one for each target of the request; empty unless the node has answered
 * @param body the result over the covered partitions; null if there are none
 */
public record ReadResponse<R>(
    Status status,
    long queueDelayNanos,
    @Nullable WorkerLoad load,
    int jitterPercent,
    int servingPercent,
    ReadTiming timing,
    boolean pinned,
    List<PartitionCoverage> covers,
    @Nullable R body) {

  private static final Status[] STATUSES = Status.values();

  /** Set in the encoded status if a load follows it. */
  private static final int LOAD_FLAG = 0x40;

  private static final Codec<WorkerLoad> LOAD_CODEC =
      Codec.of(
          (writer, load) ->
              writer
                  .writeVarInt(load.busyPercent())
                  .writeVarLong(load.standingDelayNanos())
                  .writeVarLong(load.idleNanos())
                  .writeBoolean(load.isOverloaded()),
          reader ->
              new WorkerLoad(
                  reader.readVarInt(),
                  reader.readVarLong(),
                  reader.readVarLong(),
                  reader.readBoolean()));

  /** Whether the node looked at the request's targets. */
  public enum Status {
    ANSWERED,

    /**
     * The node is shedding load, and did no work. With a queue delay of 0, it still accepts cheaper
     * reads.
     */
    OVERLOADED,

    /** A shard has a newer schema than the request, so names and fields must be resolved again. */
    STALE_SCHEMA
  }

  /** Returns whether the node read every requested partition, and none needs a follow-up. */
  public boolean isComplete() {
    for (PartitionCoverage cover : covers) {
      if (!cover.isComplete()) {
        return false;
      }
    }
    return isAnswered();
  }

  public boolean isAnswered() {
    return status == Status.ANSWERED;
  }

  static <R> Codec<ReadResponse<R>> createCodec(Codec<R> bodyCodec) {
    return Codec.of(
        (writer, response) -> {
          WorkerLoad load = response.load;
          writer.writeVarInt(response.status.ordinal() | (load == null ? 0 : LOAD_FLAG));
          if (load != null) {
            LOAD_CODEC.write(writer, load);
            writer.writeVarInt(response.jitterPercent);
          }
          writer.writeVarLong(response.queueDelayNanos).writeVarInt(response.servingPercent);
          ReadTiming.CODEC.write(writer, response.timing);
          writer
              .writeBoolean(response.pinned)
              .writeList(response.covers, PartitionCoverage.CODEC::write)
              .writeNullable(response.body, bodyCodec::write);
        },
        reader -> {
          int flaggedStatus = reader.readVarInt();
          WorkerLoad load = (flaggedStatus & LOAD_FLAG) == 0 ? null : LOAD_CODEC.read(reader);
          int jitterPercent = load == null ? 0 : reader.readVarInt();
          return new ReadResponse<>(
              STATUSES[flaggedStatus & ~LOAD_FLAG],
              reader.readVarLong(),
              load,
              jitterPercent,
              reader.readVarInt(),
              ReadTiming.CODEC.read(reader),
              reader.readBoolean(),
              reader.readList(PartitionCoverage.CODEC::read),
              reader.readNullable(bodyCodec::read));
        });
  }
}
