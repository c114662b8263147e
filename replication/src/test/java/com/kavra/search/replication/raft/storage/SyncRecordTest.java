package com.kavra.search.replication.raft.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.NodeId;
import com.kavra.search.replication.log.LogCheckpoint;
import com.kavra.search.replication.log.LogEntry;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SyncRecordTest {
  private static final Vote VOTE = new Vote(3, new NodeId(1), /* isAdmitted= */ true);

  @TempDir private Path directory;

  /** Each digit is the term of one entry. Three entries were synced, and a fourth was written. */
  @ParameterizedTest
  @CsvSource({
    "112,   3, true",
    "1122,  3, true",
    "1122,  4, true",
    "11,    3, false",
    "'',    3, false",
    "111,   3, false",
    "11222, 3, false",
    "112,   2, false"
  })
  void onlyTheRecordedLogIsCurrent(String terms, long voteTerm, boolean expectedCurrent)
      throws IOException {
    SyncRecord record = openRecord("", VOTE);
    record.update(VOTE, createLog("1122"), /* durableIndex= */ 3);
    record.close();

    for (int restart = 0; restart < 2; restart++) {
      assertThat(isCurrent(terms, VOTE.withTerm(voteTerm, VOTE.votedFor())))
          .isEqualTo(expectedCurrent);
    }
  }

  @Test
  void logWithoutARecordIsCurrentOnlyOnceConfirmed() throws IOException {
    assertThat(isCurrent("11", VOTE)).isFalse();
    SyncRecord record = openRecord("11", VOTE);
    assertThat(record.isLogCurrent()).isFalse();

    record.confirmLog();
    record.update(VOTE, createLog("113"), /* durableIndex= */ 3);
    record.close();

    assertThat(isCurrent("113", VOTE)).isTrue();
    assertThat(isCurrent("113", VOTE.withTerm(VOTE.term(), null))).isFalse();
  }

  private boolean isCurrent(String terms, Vote vote) throws IOException {
    SyncRecord record = openRecord(terms, vote);
    record.close();
    return record.isLogCurrent();
  }

  private SyncRecord openRecord(String terms, Vote vote) {
    return SyncRecord.open(
        directory.resolve("group"), vote, createLog(terms), terms.length(), /* isNewGroup= */ true);
  }

  private static LogMetadata createLog(String terms) {
    LogMetadata log = new LogMetadata();
    log.reset(LogCheckpoint.EMPTY);
    for (int i = 0; i < terms.length(); i++) {
      log.addEntry(new LogEntry.Data(terms.charAt(i) - '0', i + 1, new byte[0]));
    }
    return log;
  }
}
