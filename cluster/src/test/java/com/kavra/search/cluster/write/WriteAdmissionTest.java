package com.kavra.search.cluster.write;

import static com.kavra.search.cluster.write.WriteAdmission.MIN_OVERLOAD_REQUEST_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WriteAdmissionTest {
  private static final long MILLISECOND = 1_000_000;

  private final WriteAdmission admission = new WriteAdmission(1_000_000, 0);

  @ParameterizedTest
  @CsvSource({"500, 2000, true", "500, 50, false", "16, 2000, false"})
  void refusesOnlyManySlowRequests(int concurrency, long latencyMillis, boolean expectedRefusal) {
    for (int i = 0; i < concurrency; i++) {
      admission.tryAdmit(1, 0);
    }
    boolean refused = false;
    for (long millis = 0; millis < 3_000 && !refused; millis++) {
      admission.releaseRequest(1, latencyMillis * MILLISECOND);
      refused = admission.tryAdmit(1, millis * MILLISECOND) != null;
    }

    assertThat(refused).isEqualTo(expectedRefusal);
  }

  @Test
  void queuesRequestsDuringAnElection() {
    for (long millis = 0; millis < 30L * MIN_OVERLOAD_REQUEST_COUNT; millis++) {
      assertThat(admission.tryAdmit(1, millis * MILLISECOND)).isNull();
    }
  }

  @Test
  void refusesRequestsWhileTheMemoryLimitIsReached() {
    assertThat(admission.tryAdmit(2_000_000, 0)).isNull();
    assertThat(admission.tryAdmit(1, 0)).hasMessageContaining("1000000 bytes");

    admission.releaseRequest(2_000_000, 0);
    assertThat(admission.tryAdmit(1, 0)).isNull();
  }
}
