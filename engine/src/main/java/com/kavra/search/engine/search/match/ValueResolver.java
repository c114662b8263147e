package com.kavra.search.engine.search.match;

import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.column.NumericColumn;
import com.kavra.search.engine.column.ValueIndex;
import com.kavra.search.engine.search.geo.EncodedRegion;
import com.kavra.search.model.mapping.EncodedRange;

/**
 * Matches numeric conditions. It chooses between a scan of the column, which ends once the search
 * has enough matches, and a lookup of all matches in the {@link ValueIndex}. See
 * journal/numeric-lookups.md.
 *
 * @param requiredMatchCount about how many matches the search must enumerate, if there are as many
 */
public record ValueResolver(int requiredMatchCount) {
  /** For a caller that only tests known documents. */
  public static final ValueResolver FOR_HITS = new ValueResolver(0);

  /** The cost of listing, verifying and sorting a candidate, relative to scanning a document. */
  private static final double CANDIDATE_COST = 12;

  /** Bounds the memory of a lookup, and its sort, which does not yield. */
  private static final int MAX_CANDIDATE_COUNT = 1 << 18;

  /** The documents that each lookup adds to the replacement of a stale index. */
  private static final int BUILD_BUDGET = 4096;

  /** Returns the documents of {@code leaf} that have a value in {@code range}. */
  public Matcher matchRange(Leaf leaf, NumericColumn column, EncodedRange range) {
    return chooseMatcher(
        leaf,
        column,
        new long[] {range.min()},
        new long[] {range.max()},
        ColumnMatcher.matchRange(leaf, column, range));
  }

  /** Returns the documents of {@code leaf} that have one of {@code sortedValues}. */
  public Matcher matchValues(Leaf leaf, NumericColumn column, long[] sortedValues) {
    return chooseMatcher(
        leaf, column, sortedValues, sortedValues, ColumnMatcher.matchValues(column, sortedValues));
  }

  /** Returns the documents of {@code leaf} that have a point in {@code region}. */
  public Matcher matchRegion(Leaf leaf, NumericColumn column, EncodedRegion region) {

    return chooseMatcher(
        leaf,
        column,
        region.getCellMinimums(),
        region.getCellMaximums(),
        ColumnMatcher.matchPoints(column, region));
  }

  private Matcher chooseMatcher(
      Leaf leaf, NumericColumn column, long[] minimums, long[] maximums, Matcher scan) {
    if (scan == Matcher.ALL
        || scan == Matcher.NONE
        || !ColumnMatcher.hasIndexes(leaf)
        || (scan instanceof ColumnMatcher range && range.isBroad())
        // The index takes the lowest long for a missing value.
        || (minimums[0] == NumericColumn.ABSENT && column.getMinimum() == NumericColumn.ABSENT)) {
      return scan;
    }
    int maxDocument = leaf.getMaxDocument();
    // Finding r of m matches scans r / m of the leaf, and looking them up costs m candidates.
    double maxCandidateCount =
        Math.min(
            Math.min(MAX_CANDIDATE_COUNT, maxDocument / CANDIDATE_COST),
            Math.sqrt((1.0 + requiredMatchCount) * maxDocument / CANDIDATE_COST));
    ValueIndex index = column.findLookupIndex();
    if (index == null) {
      return new IndexBuildingMatcher(scan, column, maxDocument, maxCandidateCount / maxDocument);
    }
    ValueIndex.Lookup lookup = index.createLookup(minimums, maximums);
    long candidateCount = lookup.estimateCandidateCount((long) maxCandidateCount);
    if (candidateCount > maxCandidateCount) {
      return scan;
    }
    column.buildLookupIndex(maxDocument, BUILD_BUDGET);
    return new LookupMatcher(scan, lookup, maxDocument, (float) (candidateCount + 1) / maxDocument);
  }
}
