package com.kavra.search.acceptance.faults;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.google.common.base.Splitter;
import com.kavra.search.client.RestClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Checks the recorded history of a running cluster while something else causes faults, such as
 * power loss. {@code faults.urls} lists every node. The faults must end within {@code
 * faults.seconds}.
 */
@Tag("long")
@EnabledIfSystemProperty(named = "faults.urls", matches = ".+")
final class RunningClusterIT {
  @Test
  void keepsEveryPromise(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws IOException {
    List<RestClient> clients =
        Splitter.on(',')
            .splitToStream(System.getProperty("faults.urls"))
            .map(RestClient::create)
            .toList();
    Duration duration = Duration.ofSeconds(Long.getLong("faults.seconds", 120));
    long seed = Long.getLong("faults.seed", System.currentTimeMillis());
    CheckedRound.run(clients, seed, directory, () -> sleepUninterruptibly(duration));
  }
}
