package com.kavra.search.benchmark.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class RecorderTest {
  @Test
  void completionsIncludeTheBacklogOfTheLeadIn() {
    Recorder recorder = new Recorder(Duration.ofSeconds(1));

    recorder.recordSuccess(RequestClass.SIMPLE_SEARCH, -2_000, -1_000, 1);
    recorder.recordSuccess(RequestClass.SIMPLE_SEARCH, -2_000, 1_000, 1);
    recorder.recordSuccess(RequestClass.WRITE, 1_000, 2_000, 100);

    assertThat(recorder.countCompletions()).isEqualTo(new RunResult.Completions(1, 100));
    assertThat(recorder.summarizeTraffic())
        .hasEntrySatisfying(
            RequestClass.SIMPLE_SEARCH, traffic -> assertThat(traffic.successCount()).isZero());
  }
}
