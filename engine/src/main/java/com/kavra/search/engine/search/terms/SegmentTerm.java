package com.kavra.search.engine.search.terms;

import com.kavra.search.engine.column.NumericColumn;
import com.kavra.search.engine.column.SortedPrefix;
import com.kavra.search.engine.column.SortedPrefixBuilder;
import com.kavra.search.engine.column.UpdateLog;
import com.kavra.search.engine.postings.TermPostings;
import com.kavra.search.engine.postings.cooccurrence.CooccurrenceIndex;
import com.kavra.search.engine.postings.cooccurrence.FieldCooccurrences;
import com.kavra.search.engine.postings.cooccurrence.TermIntersection;
import com.kavra.search.engine.postings.set.DocumentSet;
import com.kavra.search.engine.search.cache.CacheKey;
import com.kavra.search.engine.search.cache.GradualValue;
import com.kavra.search.engine.search.cache.LeafContext;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One search's access to the indexes of a term of a segment. A search can do without each of them.
 * Not thread-safe.
 */
public final class SegmentTerm {

  /** Orders the terms of a field by descending number, and those without one by their frequency. */
  public static final Comparator<SegmentTerm> RAREST_FIRST =
      Comparator.comparingInt(SegmentTerm::getDocumentCount)
          .thenComparingInt(term -> -term.getNumber());

  private static final int MAX_RARE_DOCUMENT_COUNT = 8192;
  private static final double BUILD_DOCUMENT_NANOS = 12;
  private static final int UNKNOWN_NUMBER = -1;

  private final String field;
  private final String term;
  private final TermPostings postings;
  private final LeafContext context;
  private @Nullable FieldCooccurrences cooccurrences;
  private int number = UNKNOWN_NUMBER;
  private @Nullable TermIntersection lastIntersection;

  private record OrderKey(String field, String term, UpdateLog column, boolean isDescending)
      implements CacheKey<GradualValue<SortedPrefix>> {
    @Override
    public long getMemoryBytes() {
      return term.length();
    }
  }

  public SegmentTerm(String field, String term, TermPostings postings, LeafContext context) {
    this.field = field;
    this.term = term;
    this.postings = postings;
    this.context = context;
  }

  public String getField() {
    return field;
  }

  public int getDocumentCount() {
    return postings.getDocumentCount();
  }

  public DocumentSet getDocuments() {
    return postings.getDocuments();
  }

  public int getMaxDocument() {
    return context.getLeaf().getMaxDocument();
  }

  /** Returns whether {@code other}, of the same segment, is the same term of the same field. */
  public boolean isSameTerm(SegmentTerm other) {
    return term.equals(other.term) && field.equals(other.field);
  }

  /** Returns this term's number in the co-occurrence indexes of its field. */
  public int getNumber() {
    if (number == UNKNOWN_NUMBER) {
      cooccurrences = context.getLeaf().findCooccurrences(field);
      number =
          cooccurrences == null ? FieldCooccurrences.RARE_TERM : cooccurrences.findTermNumber(term);
    }
    return number;
  }

  /**
   * Returns whether evaluating all documents of this term costs less than planning a scan of
   * blocks.
   */
  public boolean isRare() {
    return getDocumentCount() <= MAX_RARE_DOCUMENT_COUNT;
  }

  /**
   * Returns whether a co-occurrence index of this term would list the documents of {@code other}.
   */
  public boolean listsTerm(SegmentTerm other) {
    return field.equals(other.field) && other.getNumber() < getNumber();
  }

  /** Returns whether the frequent terms of this term's field have co-occurrence indexes. */
  public boolean isFieldIndexed() {
    return context.getLeaf().findCooccurrences(field) != null;
  }

  public @Nullable CooccurrenceIndex findCooccurrenceIndex() {
    int ownNumber = getNumber();
    return cooccurrences == null ? null : cooccurrences.findIndex(ownNumber);
  }

  /**
   * Returns the documents that also have {@code listedTerms}, for each of which {@link #listsTerm}
   * holds.
   */
  public @Nullable TermIntersection findIntersection(List<SegmentTerm> listedTerms) {
    int[] numbers = new int[listedTerms.size()];
    Arrays.setAll(numbers, i -> listedTerms.get(i).getNumber());
    if (lastIntersection == null || !lastIntersection.hasTerms(numbers)) {
      CooccurrenceIndex index = findCooccurrenceIndex();
      lastIntersection = index == null ? null : new TermIntersection(index, numbers);
    }
    return lastIntersection;
  }

  /**
   * Returns this term's first documents in the order of {@code column}, as of its snapshot. A
   * missing or stale prefix is built at once if that takes at most {@code maxBuildNanos}, and
   * otherwise when it recurs.
   */
  public SortedPrefix.@Nullable Cursor findSortedPrefix(
      NumericColumn column, boolean isDescending, double maxBuildNanos) {
    UpdateLog log = column.findUpdateLog(getMaxDocument());
    if (log == null) {
      return null;
    }
    OrderKey key = new OrderKey(field, term, log, isDescending);
    GradualValue<SortedPrefix> index = context.findOptionalValue(key);
    SortedPrefix prefix = index == null ? null : index.findValue();
    long memoryBytes = SortedPrefix.estimateMemoryBytes(getDocumentCount());
    boolean isMissing = index == null || (prefix != null && prefix.isStale(getDocumentCount()));
    prefix = isMissing ? null : prefix;
    boolean isBuildDue =
        isMissing
            && (getDocumentCount() * BUILD_DOCUMENT_NANOS <= maxBuildNanos
                || context.isRecurring(key));
    if (isBuildDue && context.canCache(key, memoryBytes)) {
      index =
          new GradualValue<>(
              new SortedPrefixBuilder(getDocuments(), log, isDescending), memoryBytes);
      context.putOptionalValue(key, index);
      prefix = index.findValue();
    }
    return prefix == null ? null : prefix.openCursor(column, postings::getDocuments);
  }
}
