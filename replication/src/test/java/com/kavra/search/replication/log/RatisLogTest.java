package com.kavra.search.replication.log;

import com.kavra.search.replication.ratis.RatisLogFactory;
import java.nio.file.Path;

final class RatisLogTest extends LogContract {
  @Override
  LogEnvironment createEnvironment(Path directory) {
    return new LogEnvironment.Real(directory, RatisLogFactory::new);
  }
}
