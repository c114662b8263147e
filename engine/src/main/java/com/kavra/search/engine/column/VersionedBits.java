package com.kavra.search.engine.column;

import java.io.IOException;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;

/** A set of documents that one thread changes while others read earlier versions of it. */
public final class VersionedBits {
  /** Four words a block keeps undo chains short: a block covers 256 documents. */
  private static final int BLOCK_SHIFT = 2;

  private final VersionedArray words;

  public VersionedBits(UndoLog undoLog) {
    words = new VersionedArray(undoLog, BLOCK_SHIFT, 0);
  }

  /** Returns the state of {@code document} as of log position {@code version}. */
  public boolean contains(int document, long version) {
    return (words.get(document >>> 6, version) >>> document & 1) != 0;
  }

  /** Loads a document's bit into the processor's cache. The result has no meaning. */
  public long touch(int document) {
    return words.get(document >>> 6);
  }

  /** Returns the first member at or after {@code document} and below {@code limit}, else -1. */
  public int findNext(int document, int limit) {
    for (int next = document; next < limit; next = (next | 63) + 1) {
      long remainingBits = words.get(next >>> 6) >>> next;
      if (remainingBits != 0) {
        int member = next + Long.numberOfTrailingZeros(remainingBits);
        return member < limit ? member : -1;
      }
    }
    return -1;
  }

  /** Changes the state of a document whose word snapshots may read. */
  public void set(int document, boolean isMember) {
    words.set(document >>> 6, computeWord(document, isMember));
  }

  /** Like {@link #set}, clears {@code documentBits} in one word. Returns how many were set. */
  int clearAll(int wordIndex, long documentBits) {
    long word = words.get(wordIndex);
    if ((word & documentBits) != 0) {
      words.set(wordIndex, word & ~documentBits);
    }
    return Long.bitCount(word & documentBits);
  }

  /** Sets the state of a document in a set that no snapshot reads yet. */
  public void initialize(int document, boolean isMember) {
    words.initialize(document >>> 6, computeWord(document, isMember));
  }

  /** Returns the members as of log position {@code version}. */
  public DocumentBits openReader(long version, int documentCount) {
    return new DocumentBits(words.openReader(version), documentCount);
  }

  public long getMemoryBytes() {
    return words.getMemoryBytes();
  }

  void writeTo(DataOutput output, int documentCount, long version) throws IOException {
    VersionedArrayCodec.write(output, words, Math.ceilDiv(documentCount, Long.SIZE), version);
  }

  /** Fills this empty set from the output of {@link #writeTo}, and returns its size. */
  int readFrom(DataInput input, int documentCount) throws IOException {
    VersionedArrayCodec.read(input, words);
    int memberCount = 0;
    for (int wordIndex = 0; wordIndex * Long.SIZE < documentCount; wordIndex++) {
      memberCount += Long.bitCount(words.get(wordIndex));
    }
    return memberCount;
  }

  private long computeWord(int document, boolean isMember) {
    long word = words.get(document >>> 6);
    return isMember ? word | 1L << document : word & ~(1L << document);
  }
}
