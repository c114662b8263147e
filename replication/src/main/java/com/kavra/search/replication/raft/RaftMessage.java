package com.kavra.search.replication.raft;

import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.replication.log.LogEntry;
import com.kavra.search.replication.raft.storage.DiskSpace;
import com.kavra.search.replication.raft.storage.EntryCodec;
import java.util.List;

/** A one-way message between the members of a group. It may be lost, repeated or reordered. */
sealed interface RaftMessage {
  int APPEND = 1;
  int APPEND_RESPONSE = 2;
  int CHECKPOINT_NOTICE = 3;
  int VOTE_REQUEST = 4;
  int VOTE_RESPONSE = 5;
  int TAKE_OVER = 6;
  int CATCH_UP_REQUEST = 7;
  int COMMITTED_ENTRIES = 8;
  int KEEP_ALIVE = 9;
  int KEEP_ALIVE_RESPONSE = 10;
  int CONDITIONAL_COMMIT = 11;

  /**
   * The sender's term; for a pre-vote and its grant, the term of the election that would follow.
   */
  long term();

  /** Returns whether the message is small, and may overtake entries that were sent before it. */
  default boolean isControlMessage() {
    return this instanceof VoteRequest
        || this instanceof VoteResponse
        || this instanceof KeepAlive
        || this instanceof KeepAliveResponse;
  }

  /** What the receiver of a leader's message is to that leader. */
  enum MemberKind {
    VOTER,
    /** Catches up in order to become a voter. */
    JOINER,
    /** Receives committed entries, and counts for no majority. */
    LEARNER
  }

  /**
   * What a leader adds to each message.
   *
   * @param firstNeededIndex the first entry that some member may lack. Every voter keeps the log
   *     from there on, because it may be the next leader.
   */
  record LeaderHeader(long term, long round, long firstNeededIndex, MemberKind receiverKind) {
    private static final MemberKind[] MEMBER_KINDS = MemberKind.values();

    void write(BinaryWriter writer) {
      writer
          .writeVarLong(term)
          .writeVarLong(round)
          .writeVarLong(firstNeededIndex)
          .writeEnum(receiverKind);
    }

    static LeaderHeader read(BinaryReader reader) {
      return new LeaderHeader(
          reader.readVarLong(),
          reader.readVarLong(),
          reader.readVarLong(),
          reader.readEnum(MEMBER_KINDS));
    }
  }

  /**
   * Entries, a heartbeat, or just a new commit index.
   *
   * @param isHeartbeat whether to respond at once; entries are acknowledged after their fsync
   */
  record Append(
      LeaderHeader header,
      long previousIndex,
      long previousTerm,
      long commitIndex,
      boolean isHeartbeat,
      List<LogEntry> entries)
      implements RaftMessage {
    @Override
    public long term() {
      return header.term;
    }
  }

  /**
   * Tells a voter that its own durable copy completes a majority for the entries up to {@code
   * index}, so that it commits them one round trip before the leader could tell it. Since feature
   * version 6.
   */
  record ConditionalCommit(long term, long index) implements RaftMessage {}

  /** Sent in place of a heartbeat when the leader's log starts after the entries that are due. */
  record CheckpointNotice(LeaderHeader header, long baseIndex, long baseTerm)
      implements RaftMessage {
    @Override
    public long term() {
      return header.term;
    }
  }

  /**
   * A follower's progress.
   *
   * @param round the highest round that the follower has received from this leader
   * @param matchIndex the follower's log is durable, and equal to the leader's, up to here
   * @param matchTerm the term of that entry, with which the leader checks the claim
   * @param rejectedIndex the previous index of an append that did not match, or {@link #NONE}
   * @param retryIndex after a rejection, the first index to send next
   */
  record AppendResponse(
      long term,
      long round,
      long matchIndex,
      long matchTerm,
      long rejectedIndex,
      long retryIndex,
      boolean isAdmitted,
      boolean isFitToLead,
      DiskSpace diskSpace)
      implements RaftMessage {
    static final long NONE = -1;
  }

  /**
   * Asks for a vote.
   *
   * @param isTakeOver whether the leader asked for this election, so that voters need not wait for
   *     it to fall silent
   */
  record VoteRequest(
      long term, long lastIndex, long lastTerm, boolean isPreVote, boolean isTakeOver)
      implements RaftMessage {}

  record VoteResponse(long term, boolean isPreVote, boolean isGranted) implements RaftMessage {}

  /** Tells a follower that has the whole log to start an election at once. */
  record TakeOver(long term) implements RaftMessage {}

  /** Shows that the leader is alive while its heartbeats may be queued behind entries. */
  record KeepAlive(long term) implements RaftMessage {}

  record KeepAliveResponse(long term) implements RaftMessage {}

  /** Asks any member for the committed entries after {@code commitIndex}. */
  record CatchUpRequest(long term, long commitIndex) implements RaftMessage {}

  /** At least one committed entry, after an entry of {@code previousTerm}. */
  record CommittedEntries(long term, long previousTerm, List<LogEntry> entries)
      implements RaftMessage {}

  static void write(BinaryWriter writer, RaftMessage message) {
    switch (message) {
      case Append append -> {
        append.header.write(writer.writeByte(APPEND));
        writer
            .writeVarLong(append.previousIndex)
            .writeVarLong(append.previousTerm)
            .writeVarLong(append.commitIndex)
            .writeBoolean(append.isHeartbeat)
            .writeList(append.entries, EntryCodec.INSTANCE::write);
      }
      case CheckpointNotice notice -> {
        notice.header.write(writer.writeByte(CHECKPOINT_NOTICE));
        writer.writeVarLong(notice.baseIndex).writeVarLong(notice.baseTerm);
      }
      case AppendResponse response ->
          writer
              .writeByte(APPEND_RESPONSE)
              .writeVarLong(response.term)
              .writeVarLong(response.round)
              .writeVarLong(response.matchIndex)
              .writeVarLong(response.matchTerm)
              .writeSignedVarLong(response.rejectedIndex)
              .writeSignedVarLong(response.retryIndex)
              .writeBoolean(response.isAdmitted)
              .writeBoolean(response.isFitToLead)
              .writeEnum(response.diskSpace);
      case VoteRequest request ->
          writer
              .writeByte(VOTE_REQUEST)
              .writeVarLong(request.term)
              .writeVarLong(request.lastIndex)
              .writeVarLong(request.lastTerm)
              .writeBoolean(request.isPreVote)
              .writeBoolean(request.isTakeOver);
      case VoteResponse response ->
          writer
              .writeByte(VOTE_RESPONSE)
              .writeVarLong(response.term)
              .writeBoolean(response.isPreVote)
              .writeBoolean(response.isGranted);
      case ConditionalCommit(long term, long index) ->
          writer.writeByte(CONDITIONAL_COMMIT).writeVarLong(term).writeVarLong(index);
      case KeepAlive(long term) -> writer.writeByte(KEEP_ALIVE).writeVarLong(term);
      case KeepAliveResponse(long term) -> writer.writeByte(KEEP_ALIVE_RESPONSE).writeVarLong(term);
      case TakeOver takeOver -> writer.writeByte(TAKE_OVER).writeVarLong(takeOver.term);
      case CatchUpRequest request ->
          writer
              .writeByte(CATCH_UP_REQUEST)
              .writeVarLong(request.term)
              .writeVarLong(request.commitIndex);
      case CommittedEntries committed ->
          writer
              .writeByte(COMMITTED_ENTRIES)
              .writeVarLong(committed.term)
              .writeVarLong(committed.previousTerm)
              .writeList(committed.entries, EntryCodec.INSTANCE::write);
    }
  }

  static RaftMessage read(BinaryReader reader) {
    int kind = reader.readByte();
    return switch (kind) {
      case APPEND ->
          new Append(
              LeaderHeader.read(reader),
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readBoolean(),
              reader.readList(EntryCodec.INSTANCE::read));
      case CHECKPOINT_NOTICE ->
          new CheckpointNotice(
              LeaderHeader.read(reader), reader.readVarLong(), reader.readVarLong());
      case APPEND_RESPONSE ->
          new AppendResponse(
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readSignedVarLong(),
              reader.readSignedVarLong(),
              reader.readBoolean(),
              reader.readBoolean(),
              reader.readEnum(DiskSpace.values()));
      case CONDITIONAL_COMMIT -> new ConditionalCommit(reader.readVarLong(), reader.readVarLong());
      case KEEP_ALIVE -> new KeepAlive(reader.readVarLong());
      case KEEP_ALIVE_RESPONSE -> new KeepAliveResponse(reader.readVarLong());
      case VOTE_REQUEST ->
          new VoteRequest(
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readBoolean(),
              reader.readBoolean());
      case VOTE_RESPONSE ->
          new VoteResponse(reader.readVarLong(), reader.readBoolean(), reader.readBoolean());
      case TAKE_OVER -> new TakeOver(reader.readVarLong());
      case CATCH_UP_REQUEST -> new CatchUpRequest(reader.readVarLong(), reader.readVarLong());
      case COMMITTED_ENTRIES ->
          new CommittedEntries(
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readList(EntryCodec.INSTANCE::read));
      default -> throw new IllegalArgumentException("unknown Raft message kind " + kind);
    };
  }
}
