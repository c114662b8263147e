package com.kavra.search.engine.storage.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

final class ExportPacerTest {
  @Test
  void exportYieldsForHalfOfALastingOverload() {
    AtomicLong nowNanos = new AtomicLong();
    Runnable pacer = new ExportPacer(() -> nowNanos.addAndGet(4_000), nowNanos::get);
    int stepCount = 1_000 * ExportPacer.CALLS_PER_CHECK;

    for (int step = 0; step < stepCount; step++) {
      nowNanos.addAndGet(1_000);
      pacer.run();
    }

    assertThat((double) nowNanos.get() / (1_000L * stepCount)).isBetween(1.99, 2.01);
  }
}
