package com.kavra.search.engine.batch;

/**
 * Turns bitmap words into batches of document numbers. It borrows arrays from its creation until
 * {@link #finish}. Not thread-safe.
 */
public final class WordExtractor {
  private final Scratch scratch;
  private final BatchConsumer consumer;
  private final int[] documents;
  private final int[] wordIndexes;
  private int count;

  public WordExtractor(Scratch scratch, BatchConsumer consumer) {
    this.scratch = scratch;
    this.consumer = consumer;
    this.documents = scratch.borrowInts();
    this.wordIndexes = scratch.borrowInts();
  }

  /** Adds the set bits of {@code wordCount} words, of which the first is {@code firstDocument}. */
  public void addWords(long[] words, int wordCount, int firstDocument) {
    // Listing the non-zero words first avoids a mispredicted branch for each word.
    int[] flags = scratch.borrowInts();
    for (int i = 0; i < wordCount; i++) {
      flags[i] = (int) (words[i] | words[i] >>> Integer.SIZE);
    }
    int nonZeroCount = Compaction.listFlagged(flags, wordCount, wordIndexes);
    scratch.release(flags);
    for (int next = 0; next < nonZeroCount; ) {
      next = fillBatch(words, next, nonZeroCount, firstDocument);
      if (next < nonZeroCount) {
        passBatch();
      }
    }
  }

  /** Passes the last batch to the consumer. */
  public void finish() {
    if (count > 0) {
      passBatch();
    }
    scratch.release(wordIndexes);
    scratch.release(documents);
  }

  private void passBatch() {
    consumer.accept(documents, count);
    count = 0;
  }

  /**
   * Extracts listed words from {@code start} while the batch has room; returns where it stopped.
   */
  private int fillBatch(long[] words, int start, int end, int firstDocument) {
    int size = count;
    int next = start;
    for (; next < end && size <= Scratch.BATCH_SIZE - 2 * Long.SIZE; next++) {
      int wordIndex = wordIndexes[next];
      size = extractBits(words[wordIndex], firstDocument + wordIndex * Long.SIZE, documents, size);
    }
    count = size;
    return next;
  }

  /** Appends the documents of a non-zero word, and may write three more elements after them. */
  private static int extractBits(long word, int firstDocument, int[] documents, int count) {
    int end = count + Long.bitCount(word);
    long remainingBits = word;
    // Three at a time: most words then take one iteration, and the branch is predictable.
    documents[count] = firstDocument + Long.numberOfTrailingZeros(remainingBits);
    int position = count + 1;
    do {
      remainingBits &= remainingBits - 1;
      documents[position] = firstDocument + Long.numberOfTrailingZeros(remainingBits);
      remainingBits &= remainingBits - 1;
      documents[position + 1] = firstDocument + Long.numberOfTrailingZeros(remainingBits);
      remainingBits &= remainingBits - 1;
      documents[position + 2] = firstDocument + Long.numberOfTrailingZeros(remainingBits);
      position += 3;
    } while (position < end);
    return end;
  }
}
