package com.kavra.search.engine.search.terms;

import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.column.NumericColumn;
import com.kavra.search.engine.column.SortedPrefix;
import com.kavra.search.engine.column.SortedPrefixBuilder;
import com.kavra.search.engine.column.UpdateLog;
import com.kavra.search.engine.postings.FieldLengths;
import com.kavra.search.engine.postings.StoredField;
import com.kavra.search.engine.postings.TermPostings;
import com.kavra.search.engine.postings.cooccurrence.CooccurrenceIndex;
import com.kavra.search.engine.postings.cooccurrence.CooccurrenceIndexBuilder;
import com.kavra.search.engine.postings.cooccurrence.ForwardIndex;
import com.kavra.search.engine.postings.cooccurrence.ForwardIndexBuilder;
import com.kavra.search.engine.postings.cooccurrence.TermIntersection;
import com.kavra.search.engine.postings.set.DocumentSet;
import com.kavra.search.engine.search.cache.CacheKey;
import com.kavra.search.engine.search.cache.GradualKey;
import com.kavra.search.engine.search.cache.GradualValue;
import com.kavra.search.engine.search.cache.LeafContext;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * One search's access to the indexes of a term of a segment. Each is optional: a search that asks
 * for a missing one helps to build it, and then does without. Not thread-safe.
 */
public final class SegmentTerm {
  /** A smaller segment is searched in about the time that finding these indexes takes. */
  public static final int MIN_SEGMENT_SIZE = Integer.getInteger("x.minseg", 1 << 15);

  /** The reverse of the order in which a {@link ForwardIndex} numbers terms. */
  public static final Comparator<SegmentTerm> RAREST_FIRST =
      Comparator.comparingInt(SegmentTerm::getDocumentCount)
          .thenComparing(term -> new BytesRef(term.term));

  /** The pairs of terms in a document grow with the square of its length. */
  private static final float MAX_AVERAGE_LENGTH = 20;

  private static final int UNKNOWN_NUMBER = -1;

  private final String field;
  private final String term;
  private final TermPostings postings;
  private final LeafContext context;
  private @Nullable ForwardIndex forwardIndex;
  private boolean hasRequestedCooccurrences;
  private @Nullable CooccurrenceIndex cooccurrences;
  private int number = UNKNOWN_NUMBER;
  private @Nullable TermIntersection lastIntersection;

  private record ForwardKey(String field) implements GradualKey<ForwardIndex> {
    @Override
    public long getMemoryBytes() {
      return field.length();
    }

    @Override
    public long measureValue(ForwardIndex value) {
      return value.getMemoryBytes();
    }
  }

  private record CooccurrenceKey(String field, String term)
      implements GradualKey<CooccurrenceIndex> {
    @Override
    public long getMemoryBytes() {
      return term.length();
    }

    @Override
    public int getRequestsBeforeAdmission() {
      return 16;
    }

    @Override
    public long measureValue(CooccurrenceIndex value) {
      return value.getMemoryBytes();
    }
  }

  private record OrderKey(String field, String term, UpdateLog column, boolean isDescending)
      implements GradualKey<SortedPrefix> {
    @Override
    public long getMemoryBytes() {
      return term.length();
    }

    @Override
    public long measureValue(SortedPrefix value) {
      return value.getMemoryBytes();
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

  /** Returns this term's number in the forward index of its field, as of the first call. */
  public int getNumber() {
    if (number == UNKNOWN_NUMBER) {
      forwardIndex = findForwardIndex();
      number = forwardIndex == null ? ForwardIndex.RARE_TERM : forwardIndex.findTermNumber(term);
    }
    return number;
  }

  /** Returns whether the co-occurrence index of this term lists the documents of {@code other}. */
  public boolean listsTerm(SegmentTerm other) {
    return field.equals(other.field)
        && !term.equals(other.term)
        && RAREST_FIRST.compare(this, other) < 0
        && other.getNumber() != ForwardIndex.RARE_TERM;
  }

  /** Returns this term's co-occurrence index, as of the first call. */
  public @Nullable CooccurrenceIndex findCooccurrenceIndex() {
    if (!hasRequestedCooccurrences) {
      hasRequestedCooccurrences = true;
      cooccurrences = requestCooccurrenceIndex();
    }
    return cooccurrences;
  }

  private @Nullable CooccurrenceIndex requestCooccurrenceIndex() {
    CooccurrenceKey key = new CooccurrenceKey(field, term);
    GradualValue<CooccurrenceIndex> index = context.findOptionalValue(key);
    if (index == null) {
      int ownNumber = getNumber();
      long memoryBytes = CooccurrenceIndexBuilder.estimateMemoryBytes(getDocumentCount());
      if (forwardIndex == null
          || forwardIndex.getTermCount() == 0
          || !isWorthBuilding(key, memoryBytes)) {
        return null;
      }
      FieldLengths lengths = requireNonNull(context.getLeaf().getFieldLengths(field));
      index =
          GradualValue.start(
              context,
              key,
              new CooccurrenceIndexBuilder(postings, ownNumber, forwardIndex, lengths),
              memoryBytes);
    }
    return index.findValue(context, key);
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

  /** Returns this term's first documents in the order of {@code column}, as of its snapshot. */
  public SortedPrefix.@Nullable Cursor findSortedPrefix(
      NumericColumn column, boolean isDescending) {
    UpdateLog log = column.findUpdateLog(getMaxDocument());
    if (log == null) {
      return null;
    }
    OrderKey key = new OrderKey(field, term, log, isDescending);
    GradualValue<SortedPrefix> index = context.findOptionalValue(key);
    SortedPrefix prefix = index == null ? null : index.findValue(context, key);
    long memoryBytes = SortedPrefixBuilder.estimateMemoryBytes(getDocumentCount());
    if (index == null
        ? isWorthBuilding(key, memoryBytes)
        : prefix != null && prefix.isStale(getDocumentCount())) {
      prefix =
          GradualValue.start(
                  context,
                  key,
                  new SortedPrefixBuilder(postings.getDocuments(), log, isDescending),
                  memoryBytes)
              .findValue(context, key);
    }
    return prefix == null ? null : prefix.openCursor(column, postings::getDocuments);
  }

  private @Nullable ForwardIndex findForwardIndex() {
    if (!(context.getLeaf().getTerms(field) instanceof StoredField terms)
        || !terms.hasPositions()
        || terms.getAverageLength() > MAX_AVERAGE_LENGTH) {
      return null;
    }
    ForwardKey key = new ForwardKey(field);
    GradualValue<ForwardIndex> index = context.findOptionalValue(key);
    long memoryBytes = (long) (Character.BYTES * terms.getAverageLength() * getMaxDocument());
    if (index == null && isWorthBuilding(key, memoryBytes)) {
      index =
          GradualValue.start(
              context, key, new ForwardIndexBuilder(terms, getMaxDocument()), memoryBytes);
    }
    return index == null ? null : index.findValue(context, key);
  }

  private boolean isWorthBuilding(CacheKey<?> key, long memoryBytes) {
    return context.isRecurring(key) && context.canKeep(key, memoryBytes);
  }
}
