package com.kavra.search.engine.buffer;

import com.kavra.search.engine.io.Prefetch;
import com.kavra.search.engine.leaf.ByteStringTable;
import com.kavra.search.engine.postings.AddressableTerms;
import com.kavra.search.engine.postings.PostingsBuffer;
import com.kavra.search.engine.postings.TermPostings;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Visits the terms of a buffer field. An exact seek is a hash lookup, and only the other moves sort
 * the terms. A term that only later documents have may be returned, with no postings.
 */
final class BufferTermIterator implements AddressableTerms.AddressIterator {
  private static final int[] NOT_SORTED = {};
  private static final int PREFETCH_DISTANCE = 64;

  private final BufferField field;
  private final int documentCount;
  private final BytesRef term = new BytesRef();
  private final IntsRefBuilder entries = new IntsRefBuilder();
  private int termId = ByteStringTable.NOT_FOUND;
  private int[] sortedIds = NOT_SORTED;

  /** The index of the current term in {@link #sortedIds}, unless an exact seek came last. */
  private int sortedIndex = -1;

  private boolean isAfterExactSeek;

  // Indexes in sortedIds. Lists are prefetched only for a caller that reads consecutive ones.
  private int lastReadIndex = -1;
  private int prefetchedEnd;

  BufferTermIterator(BufferField field, int documentCount) {
    this.field = field;
    this.documentCount = documentCount;
  }

  @Override
  public boolean seekExact(BytesRef target) {
    termId = field.getTerms().find(target.bytes, target.offset, target.length);
    isAfterExactSeek = termId != ByteStringTable.NOT_FOUND;
    return isAfterExactSeek;
  }

  @Override
  public @Nullable BytesRef seekCeiling(BytesRef target) {
    sortedIds = sortedIds == NOT_SORTED ? field.getSortedTermIds().getSortedIds() : sortedIds;
    int index = field.getSortedTermIds().search(sortedIds, 0, target);
    return moveTo(index >= 0 ? index : -index - 1);
  }

  @Override
  public @Nullable BytesRef nextTerm() {
    if (isAfterExactSeek || sortedIds == NOT_SORTED) {
      sortedIds = field.getSortedTermIds().getSortedIds();
    }
    if (isAfterExactSeek) {
      seekCeiling(field.getTerms().get(termId, term));
    }
    int nextIndex = sortedIndex + 1;
    if (nextIndex % PREFETCH_DISTANCE == 0) {
      int limit = Math.min(sortedIds.length, nextIndex + PREFETCH_DISTANCE);
      Prefetch.consume(field.touchTerms(sortedIds, nextIndex, limit));
    }
    return moveTo(nextIndex);
  }

  @Override
  public BytesRef seekAddress(long address) {
    termId = (int) address;
    isAfterExactSeek = true;
    return field.getTerms().get(termId, term);
  }

  @Override
  public long getNextAddress() {
    return termId + 1L;
  }

  @Override
  public long touchAddress(long address) {
    return field.getTerms().getSortPrefix((int) address);
  }

  @Override
  public TermPostings openPostings() {
    if (field.findPartEnd(termId, new PostingsLists.Cursor(), 0) >= documentCount) {
      PostingsBuffer buffer = PostingsBuffer.createPaged(field.hasPositions());
      readPostings(buffer);
      return buffer.createView(documentCount, field);
    }
    TermDecoder decoder = new TermDecoder(field, termId, documentCount);
    TermPostings postings;
    do {
      postings = decoder.decodeNextPart();
    } while (postings == null);
    return postings;
  }

  @Override
  public void readPostings(PostingsBuffer target) {
    if (!isAfterExactSeek && sortedIndex == lastReadIndex + 1 && sortedIndex >= prefetchedEnd) {
      prefetchedEnd = Math.min(sortedIds.length, sortedIndex + PREFETCH_DISTANCE);
      Prefetch.consume(field.touchLists(sortedIds, sortedIndex, prefetchedEnd));
    }
    lastReadIndex = sortedIndex;
    field.readOccurrences(termId, new PostingsLists.Cursor(), documentCount, entries);
    Occurrences.decodeEntries(entries, 0, target);
  }

  private @Nullable BytesRef moveTo(int index) {
    isAfterExactSeek = false;
    sortedIndex = index;
    if (index >= sortedIds.length) {
      return null;
    }
    termId = sortedIds[index];
    return field.getTerms().get(termId, term);
  }
}
