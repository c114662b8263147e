package com.kavra.search.replication.group;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.replication.UnsupportedFormatException;
import com.kavra.search.replication.group.state.GroupCheckpoint;
import com.kavra.search.replication.group.state.GroupRecord;
import org.junit.jupiter.api.Test;

/**
 * A node deletes a replica whose log is corrupt, so a later release's data must not look corrupt.
 */
final class NewerFormatTest {
  @Test
  void checkpointOrRecordOfALaterReleaseIsUnsupported() {
    byte[] bytes = {100};

    assertThatThrownBy(() -> GroupCheckpoint.decode(bytes))
        .isInstanceOf(UnsupportedFormatException.class);
    assertThatThrownBy(() -> GroupRecord.decode(bytes))
        .isInstanceOf(UnsupportedFormatException.class);
  }
}
