package com.kavra.search.replication.log;

import java.nio.file.Path;

final class RaftLogTest extends LogContract {
  @Override
  LogEnvironment createEnvironment(Path directory) {
    return new LogEnvironment.Real(directory);
  }
}
