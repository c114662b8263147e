package com.kavra.search.engine.postings;

import com.kavra.search.engine.postings.file.PackedInts;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A field of a segment that is being written. Immutable.
 *
 * @param storedLengths from {@code lengthsStart} on, each document's token count plus 1, or 0 if it
 *     lacks the field
 * @param documentCount the documents that have the field
 * @param hashSeed see {@link TermDictionary.Description}
 */
public record OutputField(
    int ordinal,
    char[] storedLengths,
    int lengthsStart,
    int lengthBits,
    int documentCount,
    FieldLayout layout,
    Bm25 bm25,
    int hashSeed) {
  /** Describes a field of a segment of {@code maxDocument} documents and tombstones. */
  public static OutputField create(
      int ordinal, boolean hasPositions, char[] storedLengths, int lengthsStart, int maxDocument) {
    int documentCount = 0;
    long storedLengthSum = 0;
    int allBits = 0;
    for (int index = lengthsStart; index < lengthsStart + maxDocument; index++) {
      documentCount += Math.min(storedLengths[index], 1);
      storedLengthSum += storedLengths[index];
      allBits |= storedLengths[index];
    }
    Bm25 bm25 = new Bm25(documentCount, storedLengthSum - documentCount);
    return new OutputField(
        ordinal,
        storedLengths,
        lengthsStart,
        PackedInts.computeBitWidth(allBits),
        documentCount,
        FieldLayout.create(maxDocument, hasPositions, bm25.getAverageLength()),
        bm25,
        ThreadLocalRandom.current().nextInt());
  }

  int getStoredLength(int document) {
    return storedLengths[lengthsStart + document];
  }
}
