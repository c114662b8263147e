package com.kavra.search.cluster.write;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.document.WriteRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class FeedAllowanceTest {
  private static final long MILLISECOND = 1_000_000;
  private static final int REQUEST_BYTES = 250_000;

  /** Pays for one request in 15 ms. */
  private final FeedAllowance allowance = new FeedAllowance(16 << 20, 0);

  private long nowNanos;

  @ParameterizedTest
  @CsvSource({
    "1900, 40, 100, 1000, true",
    "0, 0, 500, 1000, false",
    "0, 0, 2000, 100, false",
    "500, 1000, 0, 0, false",
    "10000, 40, 0, 0, false"
  })
  void acceptsOnlyBulksOfSmallUpdates(
      int updateCount, int patchBytes, int documentCount, int documentBytes, boolean isAccepted) {
    List<WriteRequest> requests = new ArrayList<>();
    requests.addAll(
        createRequests(
            updateCount,
            new WriteAction.Update(new byte[patchBytes], null, /* detectNoop= */ true)));
    requests.addAll(createRequests(documentCount, new WriteAction.Index(new byte[documentBytes])));
    long sizeBytes = requests.stream().mapToLong(PendingWrite::estimateSizeBytes).sum();

    assertThat(FeedAllowance.hasSmallUpdates(requests, sizeBytes)).isEqualTo(isAccepted);
  }

  @Test
  void admitsASteadyFeedWhileSearchesAreCongested() {
    assertThat(countAdmitted(3000, /* intervalMillis= */ 20, /* isCongested= */ true))
        .isEqualTo(3000);
  }

  @Test
  void admitsAnyRateWhileSearchesAreNotCongested() {
    assertThat(countAdmitted(3000, /* intervalMillis= */ 1, /* isCongested= */ false))
        .isEqualTo(3000);
  }

  @Test
  void suspendsALoaderForGrowingPeriodsUntilItPauses() {
    // Three bursts in a minute: at its start, and after suspensions of 5 and 20 s.
    assertThat(countAdmitted(12_000, /* intervalMillis= */ 5, /* isCongested= */ true))
        .isBetween(70, 85);

    nowNanos += 1100 * MILLISECOND;
    assertThat(countAdmitted(100, /* intervalMillis= */ 20, /* isCongested= */ true))
        .isEqualTo(100);
  }

  private int countAdmitted(int requestCount, int intervalMillis, boolean isCongested) {
    int admittedCount = 0;
    for (int i = 0; i < requestCount; i++) {
      admittedCount += allowance.tryAdmit(REQUEST_BYTES, isCongested, nowNanos) ? 1 : 0;
      allowance.recordRequestStart();
      nowNanos += intervalMillis * MILLISECOND;
      allowance.recordRequestEnd(nowNanos);
    }
    return admittedCount;
  }

  private static List<WriteRequest> createRequests(int count, WriteAction action) {
    return Collections.nCopies(
        count, new WriteRequest("index", "id", action, new WriteCondition.None()));
  }
}
