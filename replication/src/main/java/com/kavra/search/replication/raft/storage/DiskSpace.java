package com.kavra.search.replication.raft.storage;

/** The free space of a log's disk, in ascending order. */
public enum DiskSpace {
  /** Too little for the entries that the log was last offered. */
  FULL,
  /** Under a quarter of {@link StorageSettings#minFreeDiskBytes}. */
  EXHAUSTED,
  /** Under {@link StorageSettings#minFreeDiskBytes}. */
  LOW,
  SUFFICIENT
}
