package com.kavra.search.cli;

import com.google.common.base.Stopwatch;
import java.io.Console;
import java.util.Optional;
import java.util.function.Consumer;
import me.tongfei.progressbar.ConsoleProgressBarConsumer;
import me.tongfei.progressbar.DelegatingProgressBarConsumer;
import me.tongfei.progressbar.ProgressBarBuilder;
import me.tongfei.progressbar.ProgressBarStyle;

/** The progress bar of long commands. */
final class ProgressBars {
  private static final int PROGRESS_BAR_WIDTH = 80;
  private static final int LINE_INTERVAL_MILLIS = 5000;
  static final boolean IS_TERMINAL =
      Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent();

  private ProgressBars() {}

  /** On a terminal the bar redraws itself. Elsewhere a long import prints it every few seconds. */
  static ProgressBarBuilder createBuilder(String taskName) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    Consumer<String> printLine =
        line -> {
          if (stopwatch.elapsed().toMillis() >= LINE_INTERVAL_MILLIS) {
            System.err.println(line);
          }
        };
    return new ProgressBarBuilder()
        .setTaskName(taskName)
        .setStyle(ProgressBarStyle.ASCII)
        .setUpdateIntervalMillis(IS_TERMINAL ? 200 : LINE_INTERVAL_MILLIS)
        .setConsumer(
            IS_TERMINAL
                ? new ConsoleProgressBarConsumer(System.err, PROGRESS_BAR_WIDTH)
                : new DelegatingProgressBarConsumer(printLine, PROGRESS_BAR_WIDTH));
  }
}
