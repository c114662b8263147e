package com.kavra.search.benchmark.workload;

/** Tells an {@link UpdateGenerator} which listing occupies each row. */
public interface RowDirectory {
  /** Marks a row that must not be written now, because its listing may not exist yet. */
  long UNAVAILABLE = -1;

  /** Returns the number of rows that are loaded, which are the first ones. */
  int getRowCount();

  /** Returns the number of the listing in {@code row}, or {@link #UNAVAILABLE}. */
  long getListingNumber(int row);

  /**
   * Assigns {@code row} to its next listing. Returns the number of the listing to delete, or {@link
   * #UNAVAILABLE} if nothing changed.
   */
  long beginReplacement(int row);

  /** Returns a single-threaded directory for a caller that applies every update in order. */
  static RowDirectory createSequential(ListingGenerator listings) {
    int[] replacementCounts = new int[listings.getRowCount()];
    return new RowDirectory() {
      @Override
      public int getRowCount() {
        return replacementCounts.length;
      }

      @Override
      public long getListingNumber(int row) {
        return listings.getNumber(row, replacementCounts[row]);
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
