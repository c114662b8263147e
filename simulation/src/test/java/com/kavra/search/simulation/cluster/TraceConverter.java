package com.kavra.search.simulation.cluster;

import ch.qos.logback.classic.pattern.ClassicConverter;
import ch.qos.logback.classic.spi.ILoggingEvent;
import com.kavra.search.replication.simulated.Simulator;

/** Prefixes each log line with the virtual time and the node that wrote it. */
public final class TraceConverter extends ClassicConverter {
  private static final ThreadLocal<Simulator> CURRENT_SIMULATOR = new ThreadLocal<>();

  static void setCurrentSimulator(Simulator simulator) {
    CURRENT_SIMULATOR.set(simulator);
  }

  @Override
  public String convert(ILoggingEvent event) {
    Simulator simulator = CURRENT_SIMULATOR.get();
    return simulator == null
        ? ""
        : "%9.4f %-7s"
            .formatted((double) simulator.getNowNanos() / 1e9, simulator.getCurrentProcess());
  }
}
