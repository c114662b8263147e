package com.kavra.search.model.job;

/** The stages of a live reindex. A {@link JobCursor} stores the ordinal. */
public enum LiveStage {
  /** Copies every document of the source, and from time to time its changes. */
  COPYING,
  /** Copies changes until a round is short enough for the cutover. */
  FOLLOWING,
  /** Deletes the documents of the destination that the source lacks. */
  SWEEPING;

  public static LiveStage fromCursor(JobCursor cursor) {
    return values()[cursor.stage()];
  }

  @SuppressWarnings("EnumOrdinal") // The ordinal is the stored form.
  public JobCursor createCursor() {
    return new JobCursor(ordinal(), null);
  }
}
