package com.kavra.search.replication.log;

import com.kavra.search.replication.ratis.RatisLogFactory;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

final class RatisLogTest extends LogContract {
  @Override
  LogEnvironment createEnvironment(Path directory) {
    return new LogEnvironment.Real(directory, RatisLogFactory::new);
  }

  @Test
  void suppliesACheckpointThatIncludesTheLastEntry() throws IOException {
    assertSuppliesACheckpointThatIncludesTheLastEntry();
  }
}
