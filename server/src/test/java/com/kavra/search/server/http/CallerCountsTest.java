package com.kavra.search.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class CallerCountsTest {
  @Test
  void seriesAreBoundedAndNoRequestIsLost() {
    CallerCounts callers = new CallerCounts();
    callers.recordResponse("shop", "listings", 200, 5);
    for (int i = 0; i < 2000; i++) {
      callers.recordResponse("crawler", "absent" + i, 404, 1);
    }
    assertThat(callers.getCounts())
        .containsOnlyKeys(
            new CallerCounts.Key("shop", "listings"),
            new CallerCounts.Key("crawler", CallerCounts.OTHER));

    for (int i = 0; i < 2000; i++) {
      callers.recordResponse("key" + i, "pattern*" + i, 200, 1);
    }
    callers.recordResponse("shop", "listings", 429, 0);

    assertThat(callers.getCounts()).hasSize(2 * CallerCounts.MAX_INDEX_SERIES_COUNT + 1);
    assertThat(callers.getCounts().get(new CallerCounts.Key("shop", "listings")).rejected().sum())
        .isEqualTo(1);
    assertThat(
            callers.getCounts().values().stream()
                .mapToLong(counts -> counts.answered().sum())
                .sum())
        .isEqualTo(2001);
  }
}
