package com.kavra.search.replication.log;

import java.nio.file.Path;

final class SimulatedRaftLogTest extends LogContract {
  @Override
  LogEnvironment createEnvironment(Path directory) {
    return new LogEnvironment.Simulated();
  }
}
