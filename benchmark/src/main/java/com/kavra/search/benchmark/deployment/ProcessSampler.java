package com.kavra.search.benchmark.deployment;

import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Asks the operating system about the processes of a local cluster. Memory is the peak. */
final class ProcessSampler implements ResourceSampler {
  private final ClusterDirectory directory;
  private final Map<Long, Duration> cpuByPid = new HashMap<>();
  private final long initialCpuNanos;
  private long peakResidentBytes;
  private long peakAnonymousBytes;

  ProcessSampler(ClusterDirectory directory) {
    this.directory = directory;
    takeSample();
    initialCpuNanos = sumCpuNanos();
  }

  @Override
  public void takeSample() {
    long residentBytes = 0;
    long anonymousBytes = 0;
    for (ProcessHandle process : directory.findNodeProcesses()) {
      process.info().totalCpuDuration().ifPresent(cpu -> cpuByPid.put(process.pid(), cpu));
      List<String> status = readProcessStatus(process.pid());
      residentBytes += parseBytes(status, "VmRSS:");
      anonymousBytes += parseBytes(status, "RssAnon:");
    }
    peakResidentBytes = Math.max(peakResidentBytes, residentBytes);
    peakAnonymousBytes = Math.max(peakAnonymousBytes, anonymousBytes);
  }

  @Override
  public Totals getTotals() {
    return new Totals(
        sumCpuNanos() - initialCpuNanos,
        peakResidentBytes,
        peakAnonymousBytes,
        directory.measureDataBytes());
  }

  private long sumCpuNanos() {
    return cpuByPid.values().stream().mapToLong(Duration::toNanos).sum();
  }

  private static List<String> readProcessStatus(long pid) {
    try {
      return Files.readAllLines(Path.of("/proc", Long.toString(pid), "status"));
    } catch (IOException e) {
      return List.of(); // The process has exited, or this is not Linux.
    }
  }

  private static long parseBytes(List<String> status, String key) {
    return status.stream()
        .filter(line -> line.startsWith(key))
        .mapToLong(line -> Long.parseLong(CharMatcher.inRange('0', '9').retainFrom(line)) * 1024)
        .sum();
  }
}
