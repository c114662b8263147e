package com.kavra.search.replication.raft.storage;

import com.kavra.search.model.NodeId;
import com.kavra.search.replication.log.LogCheckpoint;
import com.kavra.search.replication.log.LogEntry;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The index range, terms and configurations of a log, without its payloads. The log holds the
 * entries after the base index, up to the last index. Not thread-safe.
 */
public final class LogMetadata {
  /** The term of an index outside the log. */
  public static final long NO_TERM = -1;

  private final NavigableMap<Long, Long> termsByFirstIndex = new TreeMap<>(Map.of(0L, 0L));
  private final NavigableMap<Long, List<NodeId>> votersByIndex = new TreeMap<>();
  private long baseIndex;
  private long lastIndex;

  LogMetadata() {}

  public long getBaseIndex() {
    return baseIndex;
  }

  public long getLastIndex() {
    return lastIndex;
  }

  public long getLastTerm() {
    return getTerm(lastIndex);
  }

  /** Returns the term of an index from the base index to the last, else {@link #NO_TERM}. */
  public long getTerm(long index) {
    return index < baseIndex || index > lastIndex ? NO_TERM : getTermRun(index).getValue();
  }

  /** Returns the first index that has the same term as {@code index}, which is in the log. */
  public long getFirstIndexOfTerm(long index) {
    return getTermRun(index).getKey();
  }

  /** Returns the voters of the newest configuration, committed or not. */
  public List<NodeId> getVoters() {
    return votersByIndex.isEmpty() ? List.of() : votersByIndex.lastEntry().getValue();
  }

  public long getVotersIndex() {
    return votersByIndex.isEmpty() ? 0 : votersByIndex.lastKey();
  }

  void addEntry(LogEntry entry) {
    if (entry.index() != lastIndex + 1 || entry.term() < getLastTerm()) {
      throw new IllegalStateException(
          "entry %d of term %d cannot follow entry %d of term %d"
              .formatted(entry.index(), entry.term(), lastIndex, getLastTerm()));
    }
    if (entry.term() != getLastTerm()) {
      termsByFirstIndex.put(entry.index(), entry.term());
    }
    if (entry instanceof LogEntry.Configuration configuration) {
      votersByIndex.put(entry.index(), configuration.voters());
    }
    lastIndex++;
  }

  /** Records the voters as of a committed index, and forgets earlier configurations. */
  void recordCommittedVoters(long index, List<NodeId> voters) {
    votersByIndex.headMap(index).clear();
    votersByIndex.put(index, voters);
  }

  void truncateFrom(long index) {
    termsByFirstIndex.tailMap(index).clear();
    votersByIndex.tailMap(index).clear();
    lastIndex = index - 1;
  }

  void discardBefore(long index) {
    baseIndex = index - 1;
    termsByFirstIndex.headMap(getFirstIndexOfTerm(baseIndex)).clear();
  }

  void reset(LogCheckpoint checkpoint) {
    baseIndex = checkpoint.index();
    lastIndex = checkpoint.index();
    termsByFirstIndex.clear();
    termsByFirstIndex.put(checkpoint.index(), checkpoint.term());
    votersByIndex.clear();
    votersByIndex.put(checkpoint.index(), checkpoint.voters());
  }

  private Map.Entry<Long, Long> getTermRun(long index) {
    return Objects.requireNonNull(termsByFirstIndex.floorEntry(index));
  }
}
