package com.kavra.search.engine.column;

/** What a document number of a leaf stands for. It only ever changes to {@link #DEAD}. */
public enum DocumentStatus {
  /** Superseded, expired, dropped or moved to another leaf. */
  DEAD,
  LIVE,
  TOMBSTONE
}
