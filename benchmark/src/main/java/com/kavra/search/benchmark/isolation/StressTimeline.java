package com.kavra.search.benchmark.isolation;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import com.kavra.search.benchmark.load.RequestClass;
import com.kavra.search.benchmark.load.RunResult;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** The clock and the event log of one phase of a stress scenario. Thread-safe. */
final class StressTimeline {

  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  /** Traffic starts slightly after the timeline, and a fault must not reach the previous window. */
  private static final Duration WINDOW_START_MARGIN = Duration.ofMillis(150);

  private record Event(Duration offset, String description) {}

  private record Exemption(Duration start, Duration end) {}

  private final long startNanos;
  private final Duration window;
  private final Consumer<String> progress;
  private final List<Event> events = new CopyOnWriteArrayList<>();
  private final List<Exemption> exemptions = new CopyOnWriteArrayList<>();

  StressTimeline(long startNanos, Duration window, Consumer<String> progress) {
    this.startNanos = startNanos;
    this.window = window;
    this.progress = progress;
  }

  /** Returns the time since the start of the first window. */
  Duration getOffset() {
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  void recordEvent(String description) {
    Duration offset = getOffset();
    String text = "%.1f s: %s".formatted(offset.toMillis() / 1e3, description);
    events.add(new Event(offset, text));
    progress.accept(text);
  }

  /** Exempts the windows that lie wholly within {@code duration} from offset {@code start}. */
  void exemptWindows(Duration start, Duration duration) {
    exemptions.add(new Exemption(start, start.plus(duration)));
  }

  void waitFor(Duration duration) {
    Uninterruptibles.sleepUninterruptibly(duration);
  }

  /** Waits for the start of the next window after the first, and returns its offset. */
  Duration waitForNextWindow() {
    Duration start = window.multipliedBy(Math.max(0, getOffset().dividedBy(window)) + 1);
    waitFor(start.plus(WINDOW_START_MARGIN).minus(getOffset()));
    return start;
  }

  /**
   * Returns the seconds that passed until {@code condition} held, or infinity after {@code
   * timeout}.
   */
  double waitUntil(String description, Duration timeout, BooleanSupplier condition) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (!condition.getAsBoolean()) {
      if (stopwatch.elapsed().compareTo(timeout) >= 0) {
        return Double.POSITIVE_INFINITY;
      }
      waitFor(POLL_INTERVAL);
    }
    recordEvent(description);
    return stopwatch.elapsed().toMillis() / 1e3;
  }

  WindowVerdict createVerdict(String phase, RunResult.Window measured) {
    Duration start = Duration.ofMillis(Math.round(1e3 * measured.startSeconds()));
    Duration end = start.plus(window);
    return new WindowVerdict(
        phase,
        measured.startSeconds(),
        measured.getTraffic(RequestClass.SIMPLE_SEARCH),
        measured.getTraffic(RequestClass.WRITE),
        exemptions.stream()
            .anyMatch(
                exemption ->
                    exemption.start().compareTo(start) <= 0 && exemption.end().compareTo(end) >= 0),
        events.stream()
            .filter(event -> event.offset().dividedBy(window) == start.dividedBy(window))
            .map(Event::description)
            .toList());
  }
}
