package com.kavra.search.replication.group.state;

import com.google.common.collect.AbstractIterator;
import com.kavra.search.replication.log.LogEntry;
import com.kavra.search.replication.log.ReplicatedLog;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the committed commands of a log one at a time. Confined to the group's executor. */
public final class CommittedCommands extends AbstractIterator<byte[]> {
  private final ReplicatedLog log;
  private long nextIndex;

  public CommittedCommands(ReplicatedLog log, long firstIndex) {
    this.log = log;
    this.nextIndex = firstIndex;
  }

  @Override
  protected byte @Nullable [] computeNext() {
    for (List<LogEntry> entries = log.readCommitted(nextIndex++, 1);
        !entries.isEmpty();
        entries = log.readCommitted(nextIndex++, 1)) {
      byte[] command = GroupRecord.findCommand(entries.getFirst());
      if (command != null) {
        return command;
      }
    }
    return endOfData();
  }
}
