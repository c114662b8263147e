package com.kavra.search.server.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.kavra.search.cluster.health.NodeHealth;
import com.kavra.search.scheduler.ThreadSerialExecutor;
import com.kavra.search.server.node.NodeConfig;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StopAnnouncementTest {
  @Test
  void configuredDelayAppliesWithoutProbe() {
    NodeConfig config =
        NodeConfig.parse(
            Map.of("node.name", "node-0", "data.directory", "data", "http.stop_delay", "300ms"),
            /* bootstrap= */ false);
    try (ThreadSerialExecutor executor = new ThreadSerialExecutor("health")) {
      StopAnnouncement announcement =
          new StopAnnouncement(
              new NodeHealth(executor, _ -> {}, _ -> {}, () -> {}),
              config.stopDelay(),
              config.isStopDelayConfigured());
      Stopwatch stopwatch = Stopwatch.createStarted();

      announcement.announceAndWait();

      assertThat(stopwatch.elapsed()).isGreaterThanOrEqualTo(Duration.ofMillis(300));
    }
  }
}
