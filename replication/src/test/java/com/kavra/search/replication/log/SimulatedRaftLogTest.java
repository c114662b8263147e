package com.kavra.search.replication.log;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

final class SimulatedRaftLogTest extends LogContract {
  @Override
  LogEnvironment createEnvironment(Path directory) {
    return new LogEnvironment.Simulated();
  }

  @Test
  void suppliesACheckpointThatIncludesTheLastEntry() throws IOException {
    assertSuppliesACheckpointThatIncludesTheLastEntry();
  }
}
