package com.kavra.search.benchmark.workload;

/** The shares of each kind of update. What is not listed changes numbers only. */
public enum UpdateMix {
  /** 85% numbers only, 10% titles, 5% creates and deletes. */
  MARKETPLACE(0.10, 0.05, true),
  /** 15% numbers only, 80% titles, 5% creates and deletes. */
  TITLE_STORM(0.80, 0.05, true),
  /** Price and stock only. */
  PRICE_AND_STOCK(0, 0, false);

  final double titleShare;
  final double createOrDeleteShare;
  final boolean changesPopularity;

  UpdateMix(double titleShare, double createOrDeleteShare, boolean changesPopularity) {
    this.titleShare = titleShare;
    this.createOrDeleteShare = createOrDeleteShare;
    this.changesPopularity = changesPopularity;
  }
}
