package com.kavra.search.engine.postings;

import com.kavra.search.engine.postings.file.IntSequence;
import com.kavra.search.engine.postings.set.DocumentSet;
import org.jspecify.annotations.Nullable;

/**
 * A term's frequencies on the heap, without the positions and document arrays that make up most of
 * its decoded postings. The cache holds these for every frozen chunk of a backlog. Thread-safe.
 */
public final class CompactFrequencies implements TermFrequencies {
  private final DocumentSet documents;
  private final DocumentSet repeatingDocuments;
  private final IntSequence laterStarts;
  private final int maxFrequency;
  private final FieldLengths lengths;

  /** Threads that race to build them store equally valid tiers. */
  private @Nullable ImpactTiers tiers;

  /** Shares the needed parts of {@code postings}, in a field that has {@code lengths}. */
  public CompactFrequencies(TermFrequencies postings, FieldLengths lengths) {
    this.documents = postings.getDocuments();
    this.repeatingDocuments = postings.getRepeatingDocuments();
    this.laterStarts = postings.getLaterStarts();
    this.maxFrequency = postings.getMaxFrequency();
    this.lengths = lengths;
  }

  @Override
  public DocumentSet getDocuments() {
    return documents;
  }

  @Override
  public int getMaxFrequency() {
    return maxFrequency;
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
  public ImpactTiers getTiers(Bm25 bm25) {
    ImpactTiers current = tiers;
    if (current == null) {
      current = PostingsBuffer.copyFrequencies(this).buildTiers(lengths, bm25);
      tiers = current;
    }
    return current;
  }

  @Override
  public long getMemoryBytes() {
    long intCount =
        (long) repeatingDocuments.getSize()
            + documents.getSize() / ImpactTiersBuilder.INVERSE_TIERED_SHARE;
    return documents.getMemoryBytes()
        + repeatingDocuments.getMemoryBytes()
        + intCount * Integer.BYTES;
  }
}
