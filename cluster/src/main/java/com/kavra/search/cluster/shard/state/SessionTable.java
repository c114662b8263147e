package com.kavra.search.cluster.shard.state;

import com.kavra.search.cluster.shard.protocol.BatchResult;
import com.kavra.search.cluster.shard.protocol.WriteBatch;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Makes each write batch apply at most once, however often and however late it arrives (I3).
 *
 * <p>A session belongs to one coordinator and one shard, and its id is the log index that opened
 * it, below the number of the last recovery, after which log indexes repeat. The table keeps the
 * result of every batch at or above the session's low watermark. It stays on this shard when a
 * partition moves: a coordinator sends a write elsewhere only after this log has recorded that it
 * was not applied here. Confined to the writer thread.
 */
final class SessionTable {
  /** Opening a session beyond this count ends the least recently used one. */
  static final int MAX_SESSION_COUNT = 4096;

  private static final int LOG_INDEX_BITS = 42;

  /** The map entry and the object headers of a session, or of a result. */
  private static final int OVERHEAD_BYTES = 128;

  private final SortedMap<Long, Session> sessions = new TreeMap<>();
  private long resultBytes;

  private static final class Session {
    final SortedMap<Long, RetainedResult> resultsBySequenceNumber = new TreeMap<>();
    long lowWatermark;
    long lastUsedIndex;

    Session(long lowWatermark, long lastUsedIndex) {
      this.lowWatermark = lowWatermark;
      this.lastUsedIndex = lastUsedIndex;
    }
  }

  /** Opens a session, and returns its id. */
  long openSession(long recoveryNumber, long logIndex) {
    if (sessions.size() >= MAX_SESSION_COUNT) {
      Map.Entry<Long, Session> oldest =
          Collections.min(
              sessions.entrySet(),
              Comparator.comparingLong(entry -> entry.getValue().lastUsedIndex));
      removeResults(oldest.getValue().resultsBySequenceNumber);
      sessions.remove(oldest.getKey());
    }
    long sessionId = recoveryNumber << LOG_INDEX_BITS | logIndex;
    sessions.put(sessionId, new Session(0, logIndex));
    return sessionId;
  }

  /**
   * Returns the recorded result of {@code batch}, calling {@code applier} if this is its first
   * attempt.
   */
  BatchResult applyOnce(long logIndex, WriteBatch batch, Supplier<BatchResult> applier) {
    Session session = sessions.get(batch.sessionId());
    if (session == null || batch.sequenceNumber() < session.lowWatermark) {
      return BatchResult.of(BatchResult.Status.EXPIRED);
    }
    session.lastUsedIndex = logIndex;
    if (batch.lowWatermark() > session.lowWatermark) {
      session.lowWatermark = batch.lowWatermark();
      removeResults(session.resultsBySequenceNumber.headMap(session.lowWatermark));
    }
    RetainedResult retained = session.resultsBySequenceNumber.get(batch.sequenceNumber());
    if (retained != null) {
      return retained.toBatchResult();
    }
    BatchResult result = applier.get();
    addResult(session, batch.sequenceNumber(), RetainedResult.create(result, batch.writeCount()));
    return result;
  }

  boolean hasSessionIdleSince(long logIndex) {
    return sessions.values().stream().anyMatch(session -> session.lastUsedIndex <= logIndex);
  }

  void expireSessionsIdleSince(long logIndex) {
    for (Iterator<Session> iterator = sessions.values().iterator(); iterator.hasNext(); ) {
      Session session = iterator.next();
      if (session.lastUsedIndex <= logIndex) {
        removeResults(session.resultsBySequenceNumber);
        iterator.remove();
      }
    }
  }

  long getMemoryBytes() {
    return resultBytes + (long) OVERHEAD_BYTES * sessions.size();
  }

  private void addResult(Session session, long sequenceNumber, RetainedResult result) {
    session.resultsBySequenceNumber.put(sequenceNumber, result);
    resultBytes += OVERHEAD_BYTES + result.bytes().length;
  }

  private void removeResults(SortedMap<Long, RetainedResult> results) {
    results.values().forEach(result -> resultBytes -= OVERHEAD_BYTES + result.bytes().length);
    results.clear();
  }

  void writeTo(BinaryWriter writer) {
    writer.writeVarInt(sessions.size());
    sessions.forEach(
        (sessionId, session) -> {
          writer
              .writeVarLong(sessionId)
              .writeVarLong(session.lowWatermark)
              .writeVarLong(session.lastUsedIndex);
          writer.writeVarInt(session.resultsBySequenceNumber.size());
          session.resultsBySequenceNumber.forEach(
              (sequenceNumber, result) ->
                  BatchResult.CODEC.write(
                      writer.writeVarLong(sequenceNumber), result.toBatchResult()));
        });
  }

  static SessionTable readFrom(BinaryReader reader) {
    SessionTable table = new SessionTable();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      long sessionId = reader.readVarLong();
      Session session = new Session(reader.readVarLong(), reader.readVarLong());
      for (int resultCount = reader.readVarInt(); resultCount > 0; resultCount--) {
        table.addResult(
            session,
            reader.readVarLong(),
            RetainedResult.create(BatchResult.CODEC.read(reader), /* writeCount= */ 0));
      }
      table.sessions.put(sessionId, session);
    }
    return table;
  }
}
