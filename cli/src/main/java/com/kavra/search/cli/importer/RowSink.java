package com.kavra.search.cli.importer;

/** Receives what a reader finds in an input. */
interface RowSink {
  void acceptRow(Row row);

  /** Reports a row that the cluster stored, in place of a document if {@code isReplacement}. */
  void countStoredRow(boolean isReplacement);

  /**
   * Reports a row whose id has the same or a higher external version in the index.
   *
   * @param isResent whether an earlier attempt with an unknown outcome may have stored the row
   */
  void countOutdatedRow(boolean isResent);

  /** Reports a row that cannot be stored. The import continues, and fails at the end. */
  void rejectRow(String location, String reason);

  /** Reports a row that may or may not be stored. The import fails at the end. */
  void countUnknownRow(String location, String reason);

  /** Tells the user how the input was interpreted. */
  void printNote(String note);
}
