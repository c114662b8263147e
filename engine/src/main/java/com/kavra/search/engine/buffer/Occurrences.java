package com.kavra.search.engine.buffer;

import com.kavra.search.engine.postings.PostingsBuffer;
import org.apache.lucene.util.IntsRef;
import org.apache.lucene.util.IntsRefBuilder;

/**
 * Packs one occurrence of a term into an int: the document number above the position. A position
 * that does not fit is stored as {@link #ESCAPED_POSITION}, and its complement (a negative int)
 * follows as the next entry.
 */
final class Occurrences {
  private static final int POSITION_BITS = 12;

  /** The number of documents that a chunk can hold. */
  static final int MAX_DOCUMENT_COUNT = 1 << (Integer.SIZE - 1 - POSITION_BITS);

  static final int ESCAPED_POSITION = (1 << POSITION_BITS) - 1;

  private Occurrences() {}

  static int createEntry(int document, int position) {
    return document << POSITION_BITS | Math.min(position, ESCAPED_POSITION);
  }

  /** Returns the document of an entry, or a negative number if the entry is an escaped position. */
  static int getDocument(int entry) {
    return entry >> POSITION_BITS;
  }

  static int getPosition(int entry) {
    return entry & ESCAPED_POSITION;
  }

  /** Appends the occurrences in {@code entries} from {@code firstDocument} on to {@code target}. */
  static void decodeEntries(IntsRefBuilder entries, int firstDocument, PostingsBuffer target) {
    int[] values = entries.ints();
    int end = entries.length();
    int index = 0;
    // An escaped position reads as a negative document, so it is skipped with its entry.
    while (index < end && getDocument(values[index]) < firstDocument) {
      index++;
    }
    if (index == end) {
      return;
    }
    // A few large documents can have millions of entries.
    int lastEntry = values[end - 1] < 0 ? values[end - 2] : values[end - 1];
    int maxDocumentCount = Math.min(end - index, getDocument(lastEntry) - firstDocument + 1);
    target.reserveDocuments(maxDocumentCount);
    // Long texts are decoded in place. No position is written beyond the entry that it comes from.
    if (end - index - maxDocumentCount > values.length / 2
        && target.tryAdoptPositionArray(values)) {
      entries.clear();
      entries.get().ints = IntsRef.EMPTY_INTS;
    }
    int lastDocument = -1;
    boolean isSecond = false;
    while (index < end) {
      int document = getDocument(values[index]);
      int position = getPosition(values[index++]);
      if (position == ESCAPED_POSITION) {
        position = ~values[index++];
      }
      if (document != lastDocument) {
        target.appendDocument(document, position);
      } else {
        target.appendLaterPosition(position, isSecond);
      }
      isSecond = document != lastDocument;
      lastDocument = document;
    }
  }
}
