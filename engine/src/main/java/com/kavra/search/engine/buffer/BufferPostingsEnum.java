package com.kavra.search.engine.buffer;

import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;

/** Iterates over a private copy of one term's {@link Occurrences} entries. */
final class BufferPostingsEnum extends PostingsEnum {
  private final IntsRefBuilder entries = new IntsRefBuilder();
  private boolean hasPositions;
  private int document;
  private int frequency;
  private int positionIndex;
  private int nextDocumentIndex;

  /** Returns the entries, to be filled before {@link #reset}. */
  IntsRefBuilder getEntries() {
    return entries;
  }

  void reset(boolean hasPositions) {
    this.hasPositions = hasPositions;
    document = -1;
    nextDocumentIndex = 0;
  }

  @Override
  public int docID() {
    return document;
  }

  @Override
  public int nextDoc() {
    int[] values = entries.ints();
    int length = entries.length();
    int index = nextDocumentIndex;
    if (index == length) {
      document = NO_MORE_DOCS;
      return document;
    }
    positionIndex = index;
    document = Occurrences.getDocument(values[index]);
    frequency = 1;
    for (index++; index < length; index++) {
      int entryDocument = Occurrences.getDocument(values[index]);
      if (entryDocument > document) {
        break;
      }
      frequency += entryDocument < 0 ? 0 : 1;
    }
    nextDocumentIndex = index;
    return document;
  }

  @Override
  public int advance(int target) {
    int[] values = entries.ints();
    while (nextDocumentIndex < entries.length()
        && Occurrences.getDocument(values[nextDocumentIndex]) < target) {
      nextDocumentIndex++;
    }
    return nextDoc();
  }

  /** Returns the exact number of documents. */
  @Override
  public long cost() {
    int[] values = entries.ints();
    int documentCount = 0;
    int lastDocument = -1;
    for (int i = 0; i < entries.length(); i++) {
      int entryDocument = Occurrences.getDocument(values[i]);
      documentCount += entryDocument > lastDocument ? 1 : 0;
      lastDocument = Math.max(lastDocument, entryDocument);
    }
    return documentCount;
  }

  @Override
  public int freq() {
    return hasPositions ? frequency : 1;
  }

  @Override
  public int nextPosition() {
    if (!hasPositions) {
      return -1;
    }
    int position = Occurrences.getPosition(entries.intAt(positionIndex++));
    return position == Occurrences.ESCAPED_POSITION ? ~entries.intAt(positionIndex++) : position;
  }

  @Override
  public int startOffset() {
    return -1;
  }

  @Override
  public int endOffset() {
    return -1;
  }

  @Override
  public @Nullable BytesRef getPayload() {
    return null;
  }
}
