package com.kavra.search.cluster.search.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.NodeId;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PeerStateTest {
  private final PeerState peer = new PeerState(new NodeId(1), 0);

  @ParameterizedTest
  @CsvSource({"-5, 0", "1, 0", "11, 10"})
  void excessTransitTimeCountsAsDelayUntilItsReportExpires(long excessMillis, long expectedMillis) {
    for (int i = 0; i < 20; i++) {
      recordReply(excessMillis, 0);
    }
    assertThat(Math.round((double) peer.estimateDelayNanos(0) / 1e6)).isEqualTo(expectedMillis);

    long laterNanos = Duration.ofSeconds(1).toNanos();
    assertThat(peer.estimateDelayNanos(laterNanos)).isZero();
    recordReply(0, laterNanos);
    assertThat(peer.estimateDelayNanos(laterNanos)).isZero();
  }

  private void recordReply(long excessMillis, long nowNanos) {
    peer.recordExcessTransit(Duration.ofMillis(excessMillis).toNanos(), nowNanos);
    peer.recordLoad(0, /* overloaded= */ false, nowNanos);
  }
}
