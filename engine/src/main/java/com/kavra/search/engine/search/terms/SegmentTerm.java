package com.kavra.search.engine.search.terms;

import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.batch.StepwiseBuilder;
import com.kavra.search.engine.column.NumericColumn;
import com.kavra.search.engine.column.SortedPrefix;
import com.kavra.search.engine.column.SortedPrefixBuilder;
import com.kavra.search.engine.column.UpdateLog;
import com.kavra.search.engine.postings.StoredField;
import com.kavra.search.engine.postings.TermPostings;
import com.kavra.search.engine.postings.signature.DocumentSignatures;
import com.kavra.search.engine.postings.signature.DocumentSignaturesBuilder;
import com.kavra.search.engine.postings.signature.SignatureList;
import com.kavra.search.engine.postings.signature.SignatureListBuilder;
import com.kavra.search.engine.postings.signature.SignatureMatches;
import com.kavra.search.engine.search.cache.CacheKey;
import com.kavra.search.engine.search.cache.GradualValue;
import com.kavra.search.engine.search.cache.LeafContext;
import java.util.function.Supplier;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * One search's access to the indexes of a term of a segment. Each is optional: a search that asks
 * for a missing one helps to build it, and then does without. Not thread-safe.
 */
public final class SegmentTerm {
  /** A smaller segment is searched in about the time that finding these indexes takes. */
  public static final int MIN_SEGMENT_SIZE = Integer.getInteger("x.minseg", 1 << 15);

  /** An index of so few documents is built at the first request for it. */
  private static final int MAX_IMMEDIATE_SIZE = 4096;

  /** The signatures of a longer field would have most of their bits set. */
  private static final float MAX_AVERAGE_LENGTH = 20;

  private final String field;
  private final String term;
  private final TermPostings postings;
  private final LeafContext context;
  private @Nullable SignatureMatches lastMatches;

  private record SignaturesKey(String field) implements CacheKey<GradualValue<DocumentSignatures>> {
    @Override
    public long getMemoryBytes() {
      return field.length();
    }
  }

  private record ListKey(String field, String term, String signatureField)
      implements CacheKey<GradualValue<SignatureList>> {
    @Override
    public long getMemoryBytes() {
      return term.length();
    }
  }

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

  /** Returns whether {@code other}, of the same segment, is the same term of the same field. */
  public boolean isSameTerm(SegmentTerm other) {
    return term.equals(other.term) && field.equals(other.field);
  }

  /**
   * Returns bits that every document of this term has in the list of {@code lead} for this term's
   * field.
   */
  public long computeMaskBeside(SegmentTerm lead) {
    if (isSameTerm(lead)
        || (field.equals(lead.field) && getDocumentCount() < lead.getDocumentCount())) {
      return 0;
    }
    DocumentSignatures signatures = findSignatures(field);
    return signatures == null
        ? 0
        : signatures.getLayout().computeMask(new BytesRef(term), getDocumentCount());
  }

  /** Returns this term's documents with their signatures in {@code signatureField}. */
  public @Nullable SignatureList findSignatureList(String signatureField) {
    DocumentSignatures signatures = findSignatures(signatureField);
    if (signatures == null) {
      return null;
    }
    int sliceCount =
        signatures
            .getLayout()
            .countLeadingBits(signatureField.equals(field) ? getDocumentCount() : 0);
    return findIndex(
        new ListKey(field, term, signatureField),
        getDocumentCount(),
        SignatureList.estimateMemoryBytes(getDocumentCount(), sliceCount),
        () ->
            new SignatureListBuilder(
                postings.getDocuments(),
                signatures,
                requireNonNull(context.getLeaf().getFieldLengths(signatureField)),
                sliceCount));
  }

  /** Returns the documents of {@link #findSignatureList} that have {@code mask}. */
  public @Nullable SignatureMatches findMatches(String signatureField, long mask) {
    SignatureList list = findSignatureList(signatureField);
    if (list == null) {
      return null;
    }
    if (lastMatches == null || !lastMatches.isResultOf(list, mask)) {
      lastMatches = new SignatureMatches(list, mask);
    }
    return lastMatches;
  }

  /** Returns this term's first documents in the order of {@code column}, as of its snapshot. */
  public SortedPrefix.@Nullable Cursor findSortedPrefix(
      NumericColumn column, boolean isDescending) {
    UpdateLog log = column.findUpdateLog(context.getLeaf().getMaxDocument());
    if (log == null) {
      return null;
    }
    OrderKey key = new OrderKey(field, term, log, isDescending);
    long memoryBytes = SortedPrefix.estimateMemoryBytes(getDocumentCount());
    Supplier<StepwiseBuilder<SortedPrefix>> builder =
        () -> new SortedPrefixBuilder(postings.getDocuments(), log, isDescending);
    SortedPrefix prefix = findIndex(key, getDocumentCount() / 8, memoryBytes, builder);
    if (prefix != null && prefix.isStale(getDocumentCount())) {
      prefix = startBuild(key, memoryBytes, builder).findValue();
    }
    return prefix == null ? null : prefix.openCursor(column, postings::getDocuments);
  }

  private @Nullable DocumentSignatures findSignatures(String signatureField) {
    Leaf leaf = context.getLeaf();
    if (!(leaf.getTerms(signatureField) instanceof StoredField terms)
        || !terms.hasPositions()
        || terms.getAverageLength() > MAX_AVERAGE_LENGTH) {
      return null;
    }
    int maxDocument = leaf.getMaxDocument();
    return findIndex(
        new SignaturesKey(signatureField),
        maxDocument,
        (long) maxDocument * Long.BYTES,
        () -> new DocumentSignaturesBuilder(terms, maxDocument));
  }

  private <V> @Nullable V findIndex(
      CacheKey<GradualValue<V>> key,
      int size,
      long memoryBytes,
      Supplier<StepwiseBuilder<V>> builder) {
    GradualValue<V> index = context.findOptionalValue(key);
    if (index == null
        && context.canKeep(key, memoryBytes)
        && (size <= MAX_IMMEDIATE_SIZE || context.isRecurring(key))) {
      index = startBuild(key, memoryBytes, builder);
    }
    return index == null ? null : index.findValue();
  }

  private <V> GradualValue<V> startBuild(
      CacheKey<GradualValue<V>> key, long memoryBytes, Supplier<StepwiseBuilder<V>> builder) {
    GradualValue<V> index = new GradualValue<>(builder.get(), memoryBytes);
    context.putOptionalValue(key, index);
    return index;
  }
}
