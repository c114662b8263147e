package com.kavra.search.engine.postings.signature;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.batch.StepwiseBuilder;
import com.kavra.search.engine.postings.FieldTerms;
import com.kavra.search.engine.postings.TermIterator;
import com.kavra.search.engine.postings.TermPostings;
import com.kavra.search.engine.postings.set.DocumentSet;
import com.kavra.search.engine.postings.set.DocumentSetReader;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Builds {@link DocumentSignatures} in two passes over a field's terms: the first chooses the
 * layout from their frequencies, and the second reads their postings.
 */
public final class DocumentSignaturesBuilder implements StepwiseBuilder<DocumentSignatures> {
  /** A rarer term gets no bits, since it is usually the one that a search enumerates. */
  private static final int MAX_INVERSE_DENSITY = Integer.getInteger("x.inv", 1 << 15);

  private static final int MIN_DOCUMENT_FREQUENCY = 64;

  /** The postings that one step reads. */
  private static final int STEP_SIZE = 16 * Scratch.BATCH_SIZE;

  /** The cost of opening a term, in postings. */
  private static final int TERM_COST = 128;

  private final FieldTerms terms;
  private final int maxDocument;
  private final IntArrayList frequencies = new IntArrayList();
  private TermIterator iterator;
  private @Nullable DocumentSignatures signatures;

  // The current term of the second pass.
  private TermPostings postings = TermPostings.getEmptyPostings();
  private long mask;
  private DocumentSetReader documents = new DocumentSetReader(DocumentSet.getEmptySet());
  private DocumentSetReader repeatingDocuments = documents;
  private int repeatingRank;

  public DocumentSignaturesBuilder(FieldTerms terms, int maxDocument) {
    this.terms = terms;
    this.maxDocument = maxDocument;
    this.iterator = terms.openIterator();
  }

  @Override
  public @Nullable DocumentSignatures advance(Scratch scratch) {
    if (signatures == null) {
      collectFrequencies();
      return null;
    }
    if (signatures.allocatePage()) {
      return null;
    }
    for (int cost = 0; cost < STEP_SIZE; cost += TERM_COST) {
      int count = addDocuments(signatures, scratch) + addRepetitions(signatures, scratch);
      if (count == 0 && !openNextTerm(signatures.getLayout())) {
        return signatures;
      }
      cost += count;
    }
    return null;
  }

  private void collectFrequencies() {
    int minFrequency = Math.max(MIN_DOCUMENT_FREQUENCY, maxDocument / MAX_INVERSE_DENSITY);
    for (int cost = 0; cost < STEP_SIZE; cost += TERM_COST) {
      if (iterator.nextTerm() == null) {
        SignatureLayout layout = new SignatureLayout(frequencies.intStream().sorted().toArray());
        signatures = new DocumentSignatures(layout, maxDocument);
        iterator = terms.openIterator();
        return;
      }
      int frequency = iterator.openPostings().getDocumentCount();
      if (frequency >= minFrequency) {
        frequencies.add(frequency);
      }
    }
  }

  private boolean openNextTerm(SignatureLayout layout) {
    BytesRef term = iterator.nextTerm();
    if (term == null) {
      return false;
    }
    postings = iterator.openPostings();
    mask = layout.computeMask(term, postings.getDocumentCount());
    documents =
        new DocumentSetReader(mask == 0 ? DocumentSet.getEmptySet() : postings.getDocuments());
    repeatingDocuments = new DocumentSetReader(postings.getRepeatingDocuments());
    repeatingRank = 0;
    return true;
  }

  private int addDocuments(DocumentSignatures target, Scratch scratch) {
    int[] batch = scratch.borrowInts();
    int count = documents.readBatch(batch);
    target.addMask(batch, count, mask);
    scratch.release(batch);
    return count;
  }

  private int addRepetitions(DocumentSignatures target, Scratch scratch) {
    int[] batch = scratch.borrowInts();
    int[] ends = scratch.borrowInts();
    int count = repeatingDocuments.readBatch(batch);
    if (count > 0) {
      int start = postings.getLaterStarts().get(repeatingRank);
      postings.getLaterStarts().copyTo(repeatingRank + 1, ends, 0, count);
      for (int i = 0; i < count; start = ends[i++]) {
        target.addRepetitions(batch[i], ends[i] - start);
      }
      repeatingRank += count;
    }
    scratch.release(ends);
    scratch.release(batch);
    return count;
  }
}
