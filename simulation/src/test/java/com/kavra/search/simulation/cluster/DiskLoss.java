package com.kavra.search.simulation.cluster;

/** How a disk lost data. */
public enum DiskLoss {
  EMPTIED,
  ROLLED_BACK,
  DAMAGED
}
