package com.kavra.search.replication.log;

import com.kavra.search.replication.ratis.RatisLogFactory;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class RatisLogTest extends LogContract {
  @Override
  LogEnvironment createEnvironment(Path directory) {
    return new LogEnvironment.Real(directory, RatisLogFactory::new);
  }

  @Test
  @ExpectedToFail(
      value = "a Ratis peer confirms a committed entry only by the term of the next entry",
      withExceptions = AssertionError.class)
  void suppliesACheckpointThatIncludesTheLastEntry() throws IOException {
    assertSuppliesACheckpointThatIncludesTheLastEntry();
  }
}
