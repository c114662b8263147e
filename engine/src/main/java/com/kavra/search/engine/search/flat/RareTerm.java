package com.kavra.search.engine.search.flat;

import com.kavra.search.engine.postings.FieldTerms;
import com.kavra.search.engine.postings.StoredField;
import com.kavra.search.engine.postings.TermPostings;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.cache.LeafValue;
import com.kavra.search.scheduler.CurrentTask;
import org.jspecify.annotations.Nullable;

/** A term that the rows omit, with its decoded postings and its lead. Immutable. */
record RareTerm(DecodedTerm decoded, Lead lead) implements LeafValue {
  private static final int MAX_OCCURRENCE_COUNT = 8192;

  /** A document in the postings, in the lead, and in the arrays of the lead's build. */
  private static final long BYTES_PER_OCCURRENCE = 32;

  private static final RareTerm ABSENT =
      new RareTerm(
          new DecodedTerm(new int[0], new int[0], new int[1]),
          HeapLead.createUnindexed(new int[0], /* size= */ 0));

  /**
   * Returns a term of the leaf of {@code context}, or null if its postings are too long to decode
   * for one search. A term that recurs in searches of a segment is cached.
   *
   * @param terms the postings of {@code field}
   */
  static @Nullable RareTerm findTerm(
      TermKey key, FieldTerms terms, FieldIndex field, LeafContext context) {
    boolean isCacheable = terms instanceof StoredField;
    RareTerm cached = isCacheable ? context.findOptionalValue(key) : null;
    if (cached != null) {
      return cached;
    }
    TermPostings postings = terms.findPostings(key.text());
    int occurrenceCount = postings.countOccurrences();
    if (occurrenceCount == 0 || occurrenceCount > MAX_OCCURRENCE_COUNT) {
      return occurrenceCount == 0 ? ABSENT : null;
    }
    CurrentTask.reserveMemory(BYTES_PER_OCCURRENCE * occurrenceCount);
    DecodedTerm decoded = DecodedTerm.decodePostings(postings);
    RareTerm term = new RareTerm(decoded, HeapLeadBuilder.buildLead(decoded, field, context));
    if (isCacheable && context.isRecurring(key)) {
      context.putOptionalValue(key, term);
    }
    return term;
  }

  @Override
  public long getMemoryBytes() {
    return decoded.getMemoryBytes() + lead.getMemoryBytes();
  }
}
