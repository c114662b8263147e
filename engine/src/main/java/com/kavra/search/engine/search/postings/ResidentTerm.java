package com.kavra.search.engine.search.postings;

import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.batch.StepwiseBuilder;
import com.kavra.search.engine.postings.Bm25;
import com.kavra.search.engine.postings.ImpactTiers;
import com.kavra.search.engine.postings.TermPostings;
import com.kavra.search.engine.postings.file.IntSequence;
import com.kavra.search.engine.postings.set.BlockSet;
import com.kavra.search.engine.postings.set.DocumentSet;
import com.kavra.search.engine.postings.set.Window;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.cache.LeafKey;
import com.kavra.search.engine.search.cache.LeafValue;
import com.kavra.search.engine.search.match.SetMatcher;
import com.kavra.search.engine.search.nested.ElementLeaf;
import org.apache.lucene.util.BytesRef;

/**
 * The key of a verified copy on the heap of a segment's frequent term. Such terms get most probes,
 * and a checked read of the file costs several times a read of the copy. In a large segment a rarer
 * term has one too, without its documents, since opening its sets reads summaries of all blocks.
 */
record ResidentTerm(PostingsKey.SingleTerm term) implements LeafKey<ResidentTerm.Copy> {
  private static final int MIN_DOCUMENT_COUNT = 1024;

  /** From this size on, opening the sets of a term takes longer than finding them in the cache. */
  private static final int MIN_LARGE_SEGMENT_SIZE = 1 << 23;

  /** More repeating documents take too long to copy in one step. */
  private static final int MAX_COPIED_REPEATING_COUNT = 1 << 17;

  record Copy(
      TermPostings stored,
      DocumentSet documents,
      DocumentSet repeatingDocuments,
      IntSequence laterStarts)
      implements TermPostings, LeafValue {
    @Override
    public DocumentSet getDocuments() {
      return documents;
    }

    @Override
    public int getMaxFrequency() {
      return stored.getMaxFrequency();
    }

    @Override
    public DocumentSet getRepeatingDocuments() {
      return repeatingDocuments;
    }

    @Override
    public IntSequence getLaterStarts() {
      return laterStarts;
    }

    @Override
    public IntSequence getFirstPositions() {
      return stored.getFirstPositions();
    }

    @Override
    public IntSequence getLaterPositions() {
      return stored.getLaterPositions();
    }

    @Override
    public ImpactTiers getTiers(Bm25 bm25) {
      return stored.getTiers(bm25);
    }

    @Override
    public long getMemoryBytes() {
      return documents.getMemoryBytes()
          + repeatingDocuments.getMemoryBytes()
          + (long) Math.min(getRepeatingCount(), MAX_COPIED_REPEATING_COUNT) * Integer.BYTES;
    }
  }

  /**
   * Returns the copy of {@code stored} if it has or now deserves one, and else {@code stored}
   * itself.
   */
  static TermPostings resolvePostings(
      PostingsKey.SingleTerm term, TermPostings stored, LeafContext context) {
    TermPostings postings = findCachedCopy(term, stored, context);
    if (postings instanceof Copy || !isWorthCopying(stored, context)) {
      return postings;
    }
    ResidentTerm key = new ResidentTerm(term);
    return context.isRecurring(key)
            && (!isFrequent(stored, context)
                || context.hasSpareCapacity(key, context.getLeaf().getMaxDocument() / Byte.SIZE))
        ? context.getValue(key)
        : stored;
  }

  /**
   * Like {@link #resolvePostings}, but it makes no copy, and so never suspends {@code context}. The
   * result has the positions of {@code stored}, which the copy of a nested term lacks.
   */
  static TermPostings findCopy(
      PostingsKey.SingleTerm term, TermPostings stored, LeafContext context) {
    return context.getLeaf() instanceof ElementLeaf
        ? stored
        : findCachedCopy(term, stored, context);
  }

  private static TermPostings findCachedCopy(
      PostingsKey.SingleTerm term, TermPostings stored, LeafContext context) {
    Copy copy =
        isWorthCopying(stored, context) ? context.findOptionalValue(new ResidentTerm(term)) : null;
    return copy != null ? copy : stored;
  }

  private static boolean isWorthCopying(TermPostings stored, LeafContext context) {
    return isFrequent(stored, context)
        || (stored.getDocumentCount() >= MIN_DOCUMENT_COUNT
            && context.getLeaf().getMaxDocument() >= MIN_LARGE_SEGMENT_SIZE);
  }

  /** A rarer term's bitmap would be mostly empty cache lines. */
  private static boolean isFrequent(TermPostings stored, LeafContext context) {
    int count = stored.getDocumentCount();
    return count >= MIN_DOCUMENT_COUNT
        && count * SetMatcher.MAX_BITMAP_INVERSE_DENSITY >= context.getLeaf().getMaxDocument();
  }

  @Override
  public StepwiseBuilder<Copy> createLoader(LeafContext context) {
    int maxDocument = context.getLeaf().getMaxDocument();
    TermPostings stored =
        context.getLeaf() instanceof ElementLeaf elements
            ? requireNonNull(elements.findStoredPostings(term.field(), term.term()))
            : requireNonNull(context.getLeaf().getTerms(term.field()))
                .findPostings(new BytesRef(term.term()));
    DocumentSet documents = stored.getDocuments();
    if (!isFrequent(stored, context)) {
      return _ -> createCopy(stored, documents, maxDocument);
    }
    Window window = new Window(BlockSet.coverLeaf(maxDocument).intersect(documents.getBlocks()));
    long[] bitmap = new long[DocumentSet.countWords(maxDocument)];
    return scratch -> {
      if (window.moveToNext()) {
        long[] words = scratch.borrowLongs();
        documents.fillWords(window, words, scratch);
        window.storeWords(words, bitmap);
        scratch.release(words);
        return null;
      }
      return createCopy(stored, documents.withBitmap(bitmap), maxDocument);
    };
  }

  private static Copy createCopy(TermPostings stored, DocumentSet documents, int maxDocument) {
    DocumentSet repeating = stored.getRepeatingDocuments();
    if (repeating.getSize() > MAX_COPIED_REPEATING_COUNT) {
      return new Copy(stored, documents, repeating, stored.getLaterStarts());
    }
    int[] laterStarts = new int[repeating.getSize() + 1];
    stored.getLaterStarts().copyTo(0, laterStarts, 0, laterStarts.length);
    return new Copy(
        stored, documents, repeating.copyToHeap(maxDocument), IntSequence.wrap(laterStarts));
  }

  @Override
  public Class<Copy> getValueType() {
    return Copy.class;
  }

  @Override
  public Copy getEmptyValue() {
    return createCopy(TermPostings.getEmptyPostings(), DocumentSet.getEmptySet(), 0);
  }

  @Override
  public long getMemoryBytes() {
    return term.getMemoryBytes();
  }
}
