package com.kavra.search.model.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class RecordCodecTest {
  private static final Codec<Sample> CODEC = Codec.ofRecord(Sample.class);

  record Sample(Map<String, String> values, BigInteger number) {}

  @Test
  void readsNamesAndNumbersPastTheLimitsForRequests() {
    Sample sample = new Sample(Map.of("n".repeat(60_000), "value"), BigInteger.TEN.pow(5000));

    assertThat(CODEC.decode(CODEC.encode(sample))).isEqualTo(sample);
  }
}
