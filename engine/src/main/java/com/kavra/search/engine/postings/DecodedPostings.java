package com.kavra.search.engine.postings;

import com.kavra.search.engine.postings.file.IntSequence;
import com.kavra.search.engine.postings.set.DocumentSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Postings on the heap, over the arrays that a {@link PostingsBuffer} had when this was created.
 */
final class DecodedPostings implements TermPostings {
  static final TermPostings EMPTY =
      new PostingsBuffer(/* hasPositions= */ true).createView(1, _ -> 0);

  private final DocumentSet documents;
  private final DocumentSet repeatingDocuments;
  private final int maxFrequency;
  private final int[] firstPositions;
  private final int[] laterStarts;
  private final IntSequence laterPositions;
  private final long laterPositionCapacity;
  private final Function<Bm25, ImpactTiers> tiersFactory;

  /** Threads that race to build them store equally valid tiers. */
  private @Nullable ImpactTiers tiers;

  DecodedPostings(
      PostingsBuffer buffer,
      DocumentSet documents,
      DocumentSet repeatingDocuments,
      int maxFrequency,
      Function<Bm25, ImpactTiers> tiersFactory) {
    this.maxFrequency = maxFrequency;
    this.documents = documents;
    this.repeatingDocuments = repeatingDocuments;
    this.firstPositions = buffer.firstPositions;
    this.laterStarts = buffer.laterStarts;
    this.laterPositions = buffer.createLaterPositionView();
    this.laterPositionCapacity = buffer.getLaterPositionCapacity();
    this.tiersFactory = tiersFactory;
  }

  @Override
  public DocumentSet getDocuments() {
    return documents;
  }

  @Override
  public IntSequence getFirstPositions() {
    return IntSequence.wrap(firstPositions);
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
    return IntSequence.wrap(laterStarts);
  }

  @Override
  public IntSequence getLaterPositions() {
    return laterPositions;
  }

  @Override
  public ImpactTiers getTiers(Bm25 bm25) {
    ImpactTiers current = tiers;
    if (current == null) {
      current = tiersFactory.apply(bm25);
      tiers = current;
    }
    return current;
  }

  @Override
  public long getMemoryBytes() {
    // The buffer's documents and the tiers add little more than another copy of the positions.
    long intCount = 2L * firstPositions.length + 2L * laterStarts.length + laterPositionCapacity;
    return documents.getMemoryBytes()
        + repeatingDocuments.getMemoryBytes()
        + intCount * Integer.BYTES;
  }
}
