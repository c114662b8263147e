package com.kavra.search.model.job;

import com.kavra.search.model.document.WriteResult;

/** What a job counts. */
public enum JobCounter {
  TOTAL,
  UPDATED,
  CREATED,
  DELETED,
  BATCHES,
  VERSION_CONFLICTS,
  NOOPS,
  BULK_RETRIES,
  SEARCH_RETRIES,
  THROTTLED_MILLIS,

  /** The attempts that have ended with their node since the last progress. Feature version 5. */
  LOST_ATTEMPTS;

  public static JobCounter fromResult(WriteResult result) {
    return switch (result) {
      case CREATED -> CREATED;
      case UPDATED -> UPDATED;
      case DELETED -> DELETED;
      case NOT_FOUND, NOOP -> NOOPS;
    };
  }
}
