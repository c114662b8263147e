package com.kavra.search.benchmark.load;

import com.kavra.search.benchmark.deployment.ServerUsage;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.HdrHistogram.Histogram;

/**
 * The measurements of one run.
 *
 * @param surge the interval of the plan's surge, which is empty if it has none
 * @param missedLimits why the rate was not sustained; empty if it was
 */
public record RunResult(
    Variant variant,
    TrafficPlan.Purpose purpose,
    double rate,
    double seconds,
    Map<RequestClass, Traffic> traffic,
    List<Window> windows,
    Window surge,
    GeneratorUsage generator,
    ServerUsage server,
    Completions completions,
    List<String> missedLimits) {

  /** Percentiles in milliseconds, all 0 if {@code count} is 0. */
  public record Latency(long count, double p50, double p99, double p999, double max) {
    static Latency summarizeMicros(Histogram micros) {
      return new Latency(
          micros.getTotalCount(),
          micros.getValueAtPercentile(50) / 1e3,
          micros.getValueAtPercentile(99) / 1e3,
          micros.getValueAtPercentile(99.9) / 1e3,
          micros.getMaxValue() / 1e3);
    }
  }

  /**
   * The outcomes of one {@link RequestClass}. An operation is a search or one update.
   *
   * @param latency of the requests that were answered with success
   * @param errors failed operations by HTTP status or client-side cause
   */
  public record Traffic(long successCount, Latency latency, Map<String, Long> errors) {
    public long getErrorCount() {
      return errors.values().stream().mapToLong(Long::longValue).sum();
    }
  }

  /** The successes that were due in one interval, and the errors that were observed in it. */
  public record Window(double startSeconds, Map<RequestClass, Traffic> traffic) {
    public Traffic getTraffic(RequestClass requestClass) {
      return Objects.requireNonNull(traffic.get(requestClass));
    }

    public Latency getLatency(RequestClass requestClass) {
      return getTraffic(requestClass).latency();
    }
  }

  /**
   * The operations that succeeded while the server was monitored, whenever they were due. Under
   * overload these differ from the operations that were due in that interval.
   */
  public record Completions(long searchCount, long updateCount) {}

  /**
   * The load generator's own cost.
   *
   * @param sendLag from the intended send time until the generator reached the request
   */
  public record GeneratorUsage(double cpuCores, int threadCount, Latency sendLag) {}

  public Traffic getTraffic(RequestClass requestClass) {
    return Objects.requireNonNull(traffic.get(requestClass));
  }

  /** Returns server CPU a search, its share of updates included, or a lone update. */
  public double getServerCpuMicrosPerOperation() {
    return divideIntoMicros(
        server.cpuSeconds(),
        variant.hasSearches() ? completions.searchCount() : completions.updateCount());
  }

  public double getShardCpuMicrosPerSearch() {
    return divideIntoMicros(server.shardSearchCpuSeconds(), completions.searchCount());
  }

  private static double divideIntoMicros(double seconds, long operationCount) {
    return operationCount == 0 ? 0 : seconds * 1e6 / operationCount;
  }

  public boolean isSustained() {
    return missedLimits.isEmpty();
  }

  RunResult withMissedLimits(List<String> limits) {
    return new RunResult(
        variant,
        purpose,
        rate,
        seconds,
        traffic,
        windows,
        surge,
        generator,
        server,
        completions,
        limits);
  }
}
