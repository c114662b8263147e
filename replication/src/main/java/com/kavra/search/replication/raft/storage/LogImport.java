package com.kavra.search.replication.raft.storage;

import static com.google.common.base.Preconditions.checkArgument;

import com.kavra.search.replication.LogPosition;
import com.kavra.search.replication.files.DurableFiles;
import com.kavra.search.replication.log.LogCheckpoint;
import com.kavra.search.replication.log.LogEntry;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Writes a whole log into a directory that has none. The vote file is written last, so an import
 * that a crash has interrupted is {@linkplain #isComplete incomplete}, and can start again.
 *
 * <p>Not thread-safe. Every method blocks.
 */
public final class LogImport implements Closeable {
  private final LogFiles files;
  private long lastTerm;

  /** Starts an empty log that follows the entry at {@code base}. */
  public LogImport(Path directory, LogPosition base, StorageSettings settings) throws IOException {
    checkArgument(!isComplete(directory), "%s already holds a log", directory);
    for (Path file : DurableFiles.listDirectory(directory)) {
      if (file.toString().endsWith(LogSegment.FILE_SUFFIX)) {
        Files.delete(file);
      }
    }
    files = new LogFiles(directory, settings.segmentBytes());
    files.reset(new LogCheckpoint(base.term(), base.index(), List.of()));
    lastTerm = base.term();
  }

  public static boolean isComplete(Path directory) {
    return DurableFiles.existsUnchecked(directory.resolve(LogFiles.VOTE_FILE_NAME));
  }

  public void appendEntries(List<LogEntry> entries) throws IOException {
    if (!entries.isEmpty()) {
      files.append(entries, lastTerm);
      lastTerm = entries.getLast().term();
    }
  }

  public void completeLog(Vote vote) throws IOException {
    files.sealLastSegment();
    files.writeVote(vote);
  }

  @Override
  public void close() throws IOException {
    files.close();
  }
}
