package com.kavra.search.cluster.planner;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class IndexLoadTest {
  /**
   * Three nodes served 8,000 searches a second. In four groups, a search took 1,186 to 1,516 µs.
   */
  @Test
  void predictsTheMeasuredCostOfFourGroups() {
    IndexLoad load = new IndexLoad(2.4, 8000, 0.15, 1, 3);

    assertThat(12 * load.estimateNodeCores(4, 3) / 8000).isBetween(1186e-6, 1516e-6);
    assertThat(load.estimateNodeCores(1, 12)).isLessThan(load.estimateNodeCores(4, 3));
  }
}
