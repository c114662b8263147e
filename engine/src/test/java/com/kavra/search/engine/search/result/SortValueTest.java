package com.kavra.search.engine.search.result;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class SortValueTest {
  @Test
  void longAndDoubleCompareByExactValue() {
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 10_000; i++) {
      long integer = random.nextLong() >> random.nextInt(64);
      double decimal = (double) integer + random.nextInt(-1, 2) * Math.ulp((double) integer);
      int expected = BigDecimal.valueOf(integer).compareTo(new BigDecimal(decimal));
      SortValue left = new SortValue.OfLong(integer);
      SortValue right = new SortValue.OfDouble(decimal);

      assertThat(left.compareTo(right)).as("%s against %s", left, right).isEqualTo(expected);
      assertThat(right.compareTo(left)).as("%s against %s", right, left).isEqualTo(-expected);
    }
  }
}
