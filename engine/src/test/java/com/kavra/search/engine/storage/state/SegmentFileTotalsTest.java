package com.kavra.search.engine.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.storage.state.SegmentFileTotals.Sizes;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SegmentFileTotalsTest {
  @ParameterizedTest
  @CsvSource({
    "500, 700, 600, true", // Everything fits.
    "500, 1000, 450, true", // The minimum, which is a quarter.
    "500, 1800, 500, false", // The sources do not fit anyway.
    "500, 9000, 975, false",
    "4000, 100, 450, false"
  })
  void cooccurrencesLeaveRoomForSourcesThatFit(
      long indexBytes, long sourceBytes, long expectedLimit, boolean expectedFit) {
    SegmentFileTotals totals = new SegmentFileTotals(/* pageCacheBytes= */ 1800);
    Sizes closedEngine = new Sizes(100, 200, 300, 400);
    totals.replaceSizes(Sizes.ZERO, closedEngine);
    totals.replaceSizes(Sizes.ZERO, new Sizes(indexBytes, sourceBytes, expectedLimit, 5000));
    totals.replaceSizes(closedEngine, Sizes.ZERO);

    assertThat(totals.computeCooccurrenceLimit()).isEqualTo(expectedLimit);
    assertThat(totals.fitPageCache()).isEqualTo(expectedFit);
  }
}
