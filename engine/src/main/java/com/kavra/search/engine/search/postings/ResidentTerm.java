package com.kavra.search.engine.search.postings;

import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.postings.Bm25;
import com.kavra.search.engine.postings.ImpactTiers;
import com.kavra.search.engine.postings.TermFrequencies;
import com.kavra.search.engine.postings.TermPostings;
import com.kavra.search.engine.postings.file.IntSequence;
import com.kavra.search.engine.postings.set.BlockSet;
import com.kavra.search.engine.postings.set.DocumentSet;
import com.kavra.search.engine.postings.set.Window;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.cache.LeafKey;
import org.apache.lucene.util.BytesRef;

/**
 * The key of a verified copy on the heap of a segment's frequent term. Such terms get most probes,
 * and a checked read of the file costs several times a read of the copy.
 */
record ResidentTerm(PostingsKey.SingleTerm term) implements LeafKey<Postings> {
  private static final int MIN_DOCUMENT_COUNT = 1024;

  /** A rarer term's bitmap would be mostly empty cache lines. */
  private static final long MAX_INVERSE_DENSITY = 160;

  /** More repeating documents take too long to copy in one step. */
  private static final int MAX_COPIED_REPEATING_COUNT = 1 << 17;

  private record Frequencies(
      TermFrequencies stored, DocumentSet documents, DocumentSet repeatingDocuments)
      implements TermFrequencies {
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
      return stored.getLaterStarts();
    }

    @Override
    public ImpactTiers getTiers(Bm25 bm25) {
      return stored.getTiers(bm25);
    }

    @Override
    public long getMemoryBytes() {
      return documents.getMemoryBytes() + repeatingDocuments.getMemoryBytes();
    }
  }

  /**
   * Returns the copy of {@code stored} if it has or now deserves one, and else {@code stored}
   * itself.
   */
  static Postings resolvePostings(
      PostingsKey.SingleTerm term, TermPostings stored, LeafContext context) {
    int maxDocument = context.getLeaf().getMaxDocument();
    int count = stored.getDocumentCount();
    if (count < MIN_DOCUMENT_COUNT || count * MAX_INVERSE_DENSITY < maxDocument) {
      return new IndexedPostings(stored);
    }
    ResidentTerm key = new ResidentTerm(term);
    Postings cached = context.findOptionalValue(key);
    if (cached != null) {
      return cached;
    }
    return context.isRecurring(key) && context.hasSpareCapacity(key, maxDocument / Byte.SIZE)
        ? context.getValue(key)
        : new IndexedPostings(stored);
  }

  @Override
  public Loader<Postings> createLoader(LeafContext context) {
    int maxDocument = context.getLeaf().getMaxDocument();
    TermPostings stored =
        requireNonNull(context.getLeaf().getTerms(term.field()))
            .findPostings(new BytesRef(term.term()));
    DocumentSet documents = stored.getDocuments();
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
      DocumentSet repeating = stored.getRepeatingDocuments();
      return new IndexedPostings(
          new Frequencies(
              stored,
              documents.withBitmap(bitmap),
              repeating.getSize() > MAX_COPIED_REPEATING_COUNT
                  ? repeating
                  : repeating.copyToHeap(maxDocument)));
    };
  }

  @Override
  public Class<Postings> getValueType() {
    return Postings.class;
  }

  @Override
  public Postings getEmptyValue() {
    return Postings.EMPTY;
  }

  @Override
  public long getMemoryBytes() {
    return term.getMemoryBytes();
  }
}
