package com.kavra.search.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A warm-up repeats a peer's sample of searches, which can be empty. */
final class RepeatedSampleTest {
  @Test
  void shortSampleIsRepeatedToTheRequestedCount() {
    assertThat(WarmUpRunner.repeatElements(List.of("a", "b"), 5))
        .containsExactly("a", "b", "a", "b", "a");
  }

  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void emptySampleGivesNoSearches() {
    assertThat(WarmUpRunner.repeatElements(List.<String>of(), 5)).isEmpty();
  }
}
