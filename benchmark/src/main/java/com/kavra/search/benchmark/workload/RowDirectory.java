package com.kavra.search.benchmark.workload;

/** Tells an {@link UpdateGenerator} which listing occupies each row. */
public interface RowDirectory {
  /** Marks a row that must not be written now, because its listing may not exist yet. */
  long UNAVAILABLE = -1;

  /** Returns the number of the listing in {@code row}, or {@link #UNAVAILABLE}. */
  long getListingNumber(int row);

  /**
   * Assigns {@code row} to its next listing. Returns the number of the listing to delete, or {@link
   * #UNAVAILABLE} if nothing changed.
   */
  long beginReplacement(int row);

  /** Returns a single-threaded directory for a caller that applies every update in order. */
  static RowDirectory createSequential(int listingCount) {
    int[] replacementCounts = new int[listingCount];
    return new RowDirectory() {
      @Override
      public long getListingNumber(int row) {
        return row + (long) replacementCounts[row] * listingCount;
      }

      @Override
      public long beginReplacement(int row) {
        long number = getListingNumber(row);
        replacementCounts[row]++;
        return number;
      }
    };
  }
}
