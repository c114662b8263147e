package com.kavra.search.engine.postings;

import org.apache.lucene.util.BytesRef;

/**
 * The postings of one term in a buffer chunk that is still growing. Each call decodes only the
 * documents that were added since the last one. Thread-safe.
 *
 * <p>The arrays are append-only, so postings that were handed out stay valid: they end at their
 * snapshot's last document, and nothing below it changes.
 */
public final class GrowingPostings {
  private final BytesRef term;

  // Guarded by this.
  private final PostingsBuffer buffer;
  private final GrowingBitmap documents = new GrowingBitmap();
  private final GrowingBitmap repeatingDocuments = new GrowingBitmap();
  private int decodedDocumentCount;
  private int maxFrequency = 1;
  private int minLength = FieldLengths.MAX_LENGTH;

  public GrowingPostings(BytesRef term, boolean hasPositions) {
    this.term = term;
    this.buffer = new PostingsBuffer(hasPositions);
  }

  /** Returns the postings in {@code terms}, which cover the first {@code maxDocument} documents. */
  public synchronized TermPostings getPostings(
      FieldTerms terms, FieldLengths lengths, int maxDocument) {
    if (maxDocument > decodedDocumentCount) {
      decodeNewDocuments(terms, lengths, maxDocument);
    }
    int frequencyBound = maxFrequency;
    int normBound = Bm25.encodeLength(minLength);
    return new DecodedPostings(
        buffer,
        documents.createView(maxDocument),
        repeatingDocuments.createView(maxDocument),
        bm25 ->
            ImpactTiers.withBoundOnly(
                bm25.computeSaturation((float) frequencyBound, normBound),
                bm25.getAverageLength()));
  }

  private void decodeNewDocuments(FieldTerms terms, FieldLengths lengths, int maxDocument) {
    int oldSize = buffer.size;
    int oldRepeatingCount = buffer.repeatingCount;
    TermIterator iterator = terms.openIterator();
    if (iterator.seekExact(term)) {
      iterator.readPostings(decodedDocumentCount, buffer);
    }
    for (int i = oldSize; i < buffer.size; i++) {
      minLength = Math.min(minLength, lengths.get(buffer.documents[i]));
    }
    for (int i = oldRepeatingCount; i < buffer.repeatingCount; i++) {
      maxFrequency = Math.max(maxFrequency, buffer.getRepeatFrequency(i));
    }
    documents.appendMembers(buffer.documents, buffer.size, maxDocument);
    repeatingDocuments.appendMembers(buffer.repeatingDocuments, buffer.repeatingCount, maxDocument);
    decodedDocumentCount = maxDocument;
  }
}
