package com.kavra.search.acceptance.faults;

import com.kavra.search.acceptance.ClusterProbe;
import com.kavra.search.acceptance.faults.inject.FaultInjector;
import com.kavra.search.acceptance.faults.inject.FaultKind;
import com.kavra.search.acceptance.faults.inject.ProxiedCluster;
import com.kavra.search.acceptance.faults.workload.SnapshotWorkload;
import com.kavra.search.acceptance.faults.workload.VoterLimit;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Restores the snapshots that real node processes took during faults, moves and rollovers. */
@EnabledOnOs(value = OS.LINUX, disabledReason = "the proxies listen on several loopback addresses")
final class SnapshotFaultIT {
  @ParameterizedTest
  @EnumSource
  @Tag("long")
  void everySnapshotHasTheWritesFromBeforeIt(
      VoterLimit voterLimit, @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws IOException {
    checkSnapshotsDuringFaults(
        directory,
        Integer.getInteger("faults.count", FaultKind.values().length),
        voterLimit,
        _ -> {});
  }

  /** A short run may delete all its snapshots, so it takes one more at the end. */
  @Test
  void snapshotsRestoreAfterAFewFaults(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws IOException {
    checkSnapshotsDuringFaults(
        directory, /* faultCount= */ 3, VoterLimit.THREE, SnapshotWorkload::createLastSnapshot);
  }

  private static void checkSnapshotsDuringFaults(
      Path directory, int faultCount, VoterLimit voterLimit, Consumer<SnapshotWorkload> lastStep)
      throws IOException {
    long seed = Long.getLong("faults.seed", 1);
    try (var cluster =
        new ProxiedCluster(directory, 4, 0, List.of("path.repo=" + directory.resolve("backups")))) {
      cluster.start();
      var workload = new SnapshotWorkload(cluster.getClients(), seed, voterLimit);
      try {
        new FaultInjector(cluster, new SplittableRandom(seed), CheckedRound::logEvent)
            .injectUntil(faultCount);
        new ClusterProbe(cluster.getClients()).waitUntilRecovered();
      } finally {
        workload.stop();
      }
      lastStep.accept(workload);
      CheckedRound.logEvent(workload.checkSnapshots());
    }
  }
}
