package com.kavra.search.replication.raft.storage;

/** The free space of a log's disk, in ascending order. */
public enum DiskSpace {
  /** Under a quarter of {@link StorageSettings#minFreeDiskBytes}. */
  EXHAUSTED,
  /** Under {@link StorageSettings#minFreeDiskBytes}. */
  LOW,
  SUFFICIENT
}
