package com.kavra.search.engine.postings;

import com.kavra.search.engine.postings.set.GrowingSet;
import com.kavra.search.scheduler.CurrentTask;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * The postings of one term in a buffer chunk that is still growing. Each call decodes only the
 * documents that were added since the last one. Thread-safe.
 *
 * <p>The arrays are append-only, so postings that were handed out stay valid: they end at their
 * snapshot's last document, and nothing below it changes.
 */
public final class GrowingPostings {
  private final FieldLengths lengths;

  // Guarded by this.
  private final GrowingTerms.Follower follower;
  private final PostingsBuffer buffer;
  private final GrowingSet documents = new GrowingSet();
  private final GrowingSet repeatingDocuments = new GrowingSet();
  private int decodedDocumentCount;
  private int maxFrequency = 1;
  private int minLength = FieldLengths.MAX_LENGTH;

  /** Creates the postings of {@code term}, which {@code terms} has. */
  public GrowingPostings(GrowingTerms terms, BytesRef term, FieldLengths lengths) {
    this.lengths = lengths;
    this.follower = terms.followTerm(term);
    this.buffer = PostingsBuffer.createPaged(terms.hasPositions());
  }

  /** Returns a decoder of the postings in a snapshot that has {@code maxDocument} documents. */
  public FieldTerms.Decoder openDecoder(int maxDocument) {
    return () -> {
      CurrentTask.pollPreemption();
      return tryCreateView(maxDocument);
    };
  }

  /** Decodes one part, and returns null if that does not reach {@code maxDocument}. */
  private synchronized @Nullable TermPostings tryCreateView(int maxDocument) {
    if (maxDocument > decodedDocumentCount) {
      decodeNextPart(maxDocument);
    }
    if (maxDocument > decodedDocumentCount) {
      return null;
    }
    int frequencyBound = maxFrequency;
    int normBound = Bm25.encodeLength(minLength);
    return new DecodedPostings(
        buffer,
        documents.createView(maxDocument),
        repeatingDocuments.createView(maxDocument),
        frequencyBound,
        bm25 ->
            ImpactTiers.withBoundOnly(
                bm25.computeSaturation((float) frequencyBound, normBound),
                bm25.getAverageLength()));
  }

  private void decodeNextPart(int maxDocument) {
    int oldSize = buffer.size;
    int oldRepeatingCount = buffer.repeatingCount;
    int partEnd = follower.readNextPart(maxDocument, buffer);
    for (int i = oldSize; i < buffer.size; i++) {
      minLength = Math.min(minLength, lengths.get(buffer.documents[i]));
    }
    maxFrequency = Math.max(maxFrequency, buffer.findMaxFrequency(oldRepeatingCount));
    documents.appendMembers(buffer.documents, buffer.size, partEnd);
    repeatingDocuments.appendMembers(buffer.repeatingDocuments, buffer.repeatingCount, partEnd);
    decodedDocumentCount = partEnd;
  }
}
