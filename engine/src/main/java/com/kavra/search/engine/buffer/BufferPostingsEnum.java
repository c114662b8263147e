package com.kavra.search.engine.buffer;

import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.search.DocAndFloatFeatureBuffer;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;

/** Iterates over a private copy of one term's {@link Occurrences} entries. */
final class BufferPostingsEnum extends PostingsEnum {
  private static final int ENTRIES_PER_BATCH = 256;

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
    // The first move can be long. An escaped position reads as a negative document.
    for (int stride = Integer.highestOneBit(entries.length() - nextDocumentIndex);
        stride > 8 && document < 0;
        stride >>>= 1) {
      int index = nextDocumentIndex + stride;
      int entryDocument = index < entries.length() ? Occurrences.getDocument(values[index]) : -1;
      nextDocumentIndex = entryDocument >= 0 && entryDocument < target ? index : nextDocumentIndex;
    }
    while (nextDocumentIndex < entries.length()
        && Occurrences.getDocument(values[nextDocumentIndex]) < target) {
      nextDocumentIndex++;
    }
    return nextDoc();
  }

  @Override
  public void nextPostings(int upTo, DocAndFloatFeatureBuffer buffer) throws IOException {
    if (upTo != NO_MORE_DOCS || document == NO_MORE_DOCS) {
      super.nextPostings(upTo, buffer);
      return;
    }
    int[] values = entries.ints();
    int end = Math.min(entries.length(), positionIndex + ENTRIES_PER_BATCH);
    buffer.growNoCopy(end - positionIndex + 1);
    // Free of branches: whether an entry repeats a document cannot be predicted.
    int lastIndex = -1;
    int lastDocument = -1;
    int count = 0;
    for (int i = positionIndex; i < end; i++) {
      int entryDocument = Occurrences.getDocument(values[i]);
      int isNewDocument = (lastDocument - entryDocument) >>> 31;
      lastIndex += isNewDocument;
      lastDocument = Math.max(lastDocument, entryDocument);
      count = (count & (isNewDocument - 1)) + (~entryDocument >>> 31);
      buffer.docs[lastIndex] = lastDocument;
      buffer.features[lastIndex] = count;
    }
    for (; end < entries.length() && Occurrences.getDocument(values[end]) <= lastDocument; end++) {
      buffer.features[lastIndex] += ~values[end] >>> 31;
    }
    buffer.size = lastIndex + 1;
    if (!hasPositions) {
      Arrays.fill(buffer.features, 0, buffer.size, 1);
    }
    nextDocumentIndex = end;
    nextDoc();
  }

  /** Returns the exact number of documents. */
  @Override
  public long cost() {
    int[] values = entries.ints();
    int documentCount = 0;
    int lastDocument = -1;
    for (int i = 0; i < entries.length(); i++) {
      int entryDocument = Occurrences.getDocument(values[i]);
      documentCount += (lastDocument - entryDocument) >>> 31;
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
