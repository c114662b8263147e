package com.kavra.search.cluster.membership;

import java.util.Comparator;

/**
 * A point in the history of one data directory.
 *
 * @param bootNumber counts the starts of the node, from 0 for a new directory
 * @param nonce random for each start, which tells apart two starts from copies of one directory
 * @param counter advances about every second within a start
 */
record DiskEpoch(long bootNumber, long nonce, long counter) {
  static final Comparator<DiskEpoch> OLDEST_FIRST =
      Comparator.comparingLong(DiskEpoch::bootNumber).thenComparingLong(DiskEpoch::counter);

  boolean isSameBoot(DiskEpoch other) {
    return bootNumber == other.bootNumber && nonce == other.nonce;
  }
}
