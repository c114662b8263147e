package com.kavra.search.cluster.shard.protocol;

import com.kavra.search.model.KavraException;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.replication.RefusedException;
import com.kavra.search.transport.TransportException;
import java.util.concurrent.CompletableFuture;

/** The answer to a request that only a shard's leader can serve. */
public sealed interface LeaderReply<T> {
  /** The request took effect, and that is quorum-applied (I2). */
  record Accepted<T>(T value) implements LeaderReply<T> {}

  /** This attempt has no result. */
  record Failed<T>(Reason reason, String message) implements LeaderReply<T> {}

  /** Stored by ordinal. After every reason but the last, this attempt can never apply (I4). */
  enum Reason {
    /**
     * The node is unreachable, does not host the shard, does not lead it, or has lost its majority.
     */
    NOT_LEADER,
    BUSY,
    /** The leader cannot accept the request now, for example because its disk is full. */
    UNAVAILABLE,
    /** The write would not fit the heap of a voter that holds nothing else. */
    TOO_LARGE,

    /** The queue of messages to the node is full, so the node may be paused or cut off. */
    QUEUE_FULL,
    /** The request reached the log and was not confirmed. */
    OUTCOME_UNKNOWN
  }

  /** Returns the reply for the outcome of a {@link ReplicatedGroup} operation. */
  static <T> CompletableFuture<LeaderReply<T>> from(CompletableFuture<T> operation) {
    return operation
        .<LeaderReply<T>>thenApply(Accepted::new)
        .exceptionally(LeaderReply::fromFailure);
  }

  /** Returns the reply for the failure of a message or of a {@link ReplicatedGroup} operation. */
  static <T> LeaderReply<T> fromFailure(Throwable failure) {
    Throwable cause = KavraException.unwrap(failure);
    Reason reason = Reason.OUTCOME_UNKNOWN;
    if (cause instanceof RefusedException refusal) {
      reason =
          switch (refusal.getReason()) {
            case NOT_LEADER, NO_MAJORITY -> Reason.NOT_LEADER;
            case BUSY -> Reason.BUSY;
            case DISK_FULL, INVALID -> Reason.UNAVAILABLE;
          };
    } else if (cause instanceof TransportException error && !error.mayHaveBeenDelivered()) {
      reason =
          error.getReason() == TransportException.Reason.QUEUE_FULL
              ? Reason.QUEUE_FULL
              : Reason.NOT_LEADER;
    }
    return new Failed<>(reason, String.valueOf(cause.getMessage()));
  }

  static <T> Codec<LeaderReply<T>> createCodec(Codec<T> valueCodec) {
    Reason[] reasons = Reason.values();
    return Codec.of(
        (writer, reply) -> {
          switch (reply) {
            case Accepted<T>(T value) -> valueCodec.write(writer.writeBoolean(true), value);
            case Failed<T>(Reason reason, String message) ->
                writer.writeBoolean(false).writeEnum(reason).writeString(message);
          }
        },
        reader ->
            reader.readBoolean()
                ? new Accepted<>(valueCodec.read(reader))
                : new Failed<>(reader.readEnum(reasons), reader.readString()));
  }
}
