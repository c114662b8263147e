package com.kavra.search.cluster.shard.protocol;

import com.kavra.search.cluster.shard.ownership.MoveId;
import com.kavra.search.cluster.shard.ownership.MoveStatus;
import com.kavra.search.cluster.shard.ownership.ShardLocation;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.transport.Lane;
import com.kavra.search.transport.MessageType;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The messages that a node answers on behalf of its shard replicas. */
public final class ShardMessages {
  private static final Codec<LeaderReply<CommandResult>> COMMAND_REPLY_CODEC =
      LeaderReply.createCodec(Codec.ofRecord(CommandResult.class));

  public static final MessageType<WriteBatchRequest, LeaderReply<BatchResult>> WRITE =
      new MessageType<>(
          "shard.write",
          Lane.WRITE,
          WriteBatchRequest.CODEC,
          LeaderReply.createCodec(BatchResult.CODEC));

  public static final MessageType<CommandRequest, LeaderReply<CommandResult>> COMMAND =
      new MessageType<>(
          "shard.command", Lane.WRITE, Codec.ofRecord(CommandRequest.class), COMMAND_REPLY_CODEC);

  public static final MessageType<VoterChangeRequest, LeaderReply<CommandResult>> CHANGE_VOTERS =
      new MessageType<>(
          "shard.change_voters", Codec.ofRecord(VoterChangeRequest.class), COMMAND_REPLY_CODEC);

  public static final MessageType<LeadershipTransferRequest, LeaderReply<CommandResult>>
      TRANSFER_LEADERSHIP =
          new MessageType<>(
              "shard.transfer_leadership",
              Codec.ofRecord(LeadershipTransferRequest.class),
              COMMAND_REPLY_CODEC);

  public static final MessageType<MoveRequest, LeaderReply<MoveStatus>> CONTROL_MOVE =
      new MessageType<>(
          "shard.control_move",
          Codec.ofRecord(MoveRequest.class),
          LeaderReply.createCodec(Codec.ofRecord(MoveStatus.class)));

  /**
   * Needs feature version 6. Unless it changes something, the answer may wait for a move to end.
   */
  public static final MessageType<MovesRequest, LeaderReply<MoveStatuses>> CONTROL_MOVES =
      new MessageType<>(
          "shard.control_moves", MovesRequest.CODEC, LeaderReply.createCodec(MoveStatuses.CODEC));

  public static final MessageType<ShardId, LeaderView> GET_LEADER =
      new MessageType<>(
          "shard.get_leader",
          Codec.of(
              (writer, shardId) -> writer.writeVarInt(shardId.value()),
              reader -> new ShardId(reader.readVarInt())),
          Codec.ofRecord(LeaderView.class));

  /** Needs feature version 4. */
  public static final MessageType<ShardId, LeaderReply<ComparisonState>> GET_COMPARISON =
      new MessageType<>(
          "shard.get_comparison",
          Codec.ofRecord(ShardId.class),
          LeaderReply.createCodec(Codec.ofRecord(ComparisonState.class)));

  private ShardMessages() {}

  public record WriteBatchRequest(ShardId shardId, WriteBatch batch) {
    static final Codec<WriteBatchRequest> CODEC =
        Codec.of(
            (writer, request) ->
                WriteBatch.CODEC.write(writer.writeVarInt(request.shardId.value()), request.batch),
            reader ->
                new WriteBatchRequest(
                    new ShardId(reader.readVarInt()), WriteBatch.CODEC.read(reader)));
  }

  public record CommandRequest(ShardId shardId, ShardCommand command) {}

  public record VoterChangeRequest(ShardId shardId, long changeNumber, List<NodeId> newVoters) {}

  public record LeadershipTransferRequest(ShardId shardId, NodeId target) {}

  /**
   * Starts or aborts a move, and asks for its status.
   *
   * @param target null to abort
   */
  public record MoveRequest(ShardId sourceId, MoveId move, @Nullable ShardLocation target) {}

  /** Like a {@link MoveRequest} for each of the moves from one source to one target. */
  public record MovesRequest(
      ShardId sourceId,
      ShardLocation target,
      List<MoveId> startedMoves,
      List<MoveId> abortedMoves) {
    static final Codec<MovesRequest> CODEC =
        Codec.of(
            (writer, request) -> {
              ShardLocation.CODEC.write(
                  writer.writeVarInt(request.sourceId.value()), request.target);
              writer
                  .writeList(request.startedMoves, MoveId.CODEC::write)
                  .writeList(request.abortedMoves, MoveId.CODEC::write);
            },
            reader ->
                new MovesRequest(
                    new ShardId(reader.readVarInt()),
                    ShardLocation.CODEC.read(reader),
                    reader.readList(MoveId.CODEC::read),
                    reader.readList(MoveId.CODEC::read)));

    /** Returns the requests of the started moves, then those of the aborted ones. */
    public List<MoveRequest> listRequests() {
      return Stream.concat(
              startedMoves.stream().map(move -> new MoveRequest(sourceId, move, target)),
              abortedMoves.stream().map(move -> new MoveRequest(sourceId, move, null)))
          .toList();
    }
  }

  /** In the order of {@link MovesRequest#listRequests}. */
  public record MoveStatuses(List<MoveStatus> statuses) {
    static final Codec<MoveStatuses> CODEC =
        Codec.of(
            (writer, reply) -> writer.writeList(reply.statuses, MoveStatus.CODEC::write),
            reader -> new MoveStatuses(reader.readList(MoveStatus.CODEC::read)));
  }

  /**
   * What one node knows about a shard's group.
   *
   * @param isLeader whether the answering node accepts appends
   * @param leader the leader that it follows
   */
  public record LeaderView(
      long term, boolean isLeader, @Nullable NodeId leader, List<NodeId> voters) {
    /** The answer of a node that does not host the shard. */
    public static final LeaderView NONE = new LeaderView(0, false, null, List.of());
  }
}
