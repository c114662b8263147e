package com.kavra.search.acceptance.faults;

import com.kavra.search.acceptance.ClusterProbe;
import com.kavra.search.acceptance.faults.inject.FaultInjector;
import com.kavra.search.acceptance.faults.inject.FaultKind;
import com.kavra.search.acceptance.faults.inject.ProxiedCluster;
import com.kavra.search.acceptance.faults.workload.SnapshotWorkload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Restores the snapshots that real node processes took during faults, moves and rollovers. */
@Tag("long")
@EnabledOnOs(value = OS.LINUX, disabledReason = "the proxies listen on several loopback addresses")
final class SnapshotFaultIT {
  @Test
  void everySnapshotHasTheWritesFromBeforeIt(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
    long seed = Long.getLong("faults.seed", 1);
    try (var cluster =
        new ProxiedCluster(directory, 4, 0, List.of("path.repo=" + directory.resolve("backups")))) {
      cluster.start();
      var workload = new SnapshotWorkload(cluster.getClients(), seed);
      try {
        new FaultInjector(cluster, new SplittableRandom(seed), CheckedRound::logEvent)
            .injectUntil(Integer.getInteger("faults.count", FaultKind.values().length));
        new ClusterProbe(cluster.getClients()).waitUntilRecovered();
      } finally {
        workload.stop();
      }
      CheckedRound.logEvent(workload.checkSnapshots());
    }
  }
}
