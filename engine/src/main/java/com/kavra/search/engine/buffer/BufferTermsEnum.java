package com.kavra.search.engine.buffer;

import com.kavra.search.engine.leaf.ByteStringTable;
import com.kavra.search.engine.leaf.Prefetch;
import org.apache.lucene.index.BaseTermsEnum;
import org.apache.lucene.index.ImpactsEnum;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SlowImpactsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Enumerates the terms of a buffer field. An exact seek is a hash lookup, and only the other moves
 * sort the terms. A term that only later documents have may be returned, with no postings.
 */
final class BufferTermsEnum extends BaseTermsEnum {
  private static final int[] NOT_SORTED = {};
  private static final int PREFETCH_DISTANCE = 64;

  private final BufferField field;
  private final int documentCount;
  private final BytesRef term = new BytesRef();
  private int termId = ByteStringTable.NOT_FOUND;
  private int[] sortedIds = NOT_SORTED;

  /** The index of the current term in {@link #sortedIds}, unless an exact seek came last. */
  private int sortedIndex = -1;

  private boolean isAfterExactSeek;

  BufferTermsEnum(BufferField field, int documentCount) {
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
  public SeekStatus seekCeil(BytesRef target) {
    sortedIds = field.getSortedTermIds().getSortedIds();
    int index = field.getSortedTermIds().search(sortedIds, 0, target);
    if (!moveTo(index >= 0 ? index : -index - 1)) {
      return SeekStatus.END;
    }
    return index >= 0 ? SeekStatus.FOUND : SeekStatus.NOT_FOUND;
  }

  @Override
  public @Nullable BytesRef next() {
    if (isAfterExactSeek) {
      seekCeil(term());
    } else if (sortedIds == NOT_SORTED) {
      sortedIds = field.getSortedTermIds().getSortedIds();
    }
    int nextIndex = sortedIndex + 1;
    if (nextIndex % PREFETCH_DISTANCE == 0) {
      int limit = Math.min(sortedIds.length, nextIndex + PREFETCH_DISTANCE);
      Prefetch.consume(field.touchTerms(sortedIds, nextIndex, limit));
    }
    return moveTo(nextIndex) ? term() : null;
  }

  @Override
  public BytesRef term() {
    return field.getTerms().get(termId, term);
  }

  @Override
  public int docFreq() {
    return (int) openPostings(null).cost();
  }

  @Override
  public long totalTermFreq() {
    BufferPostingsEnum postings = openPostings(null);
    long total = 0;
    while (postings.nextDoc() != PostingsEnum.NO_MORE_DOCS) {
      total += postings.freq();
    }
    return total;
  }

  @Override
  public PostingsEnum postings(@Nullable PostingsEnum reuse, int flags) {
    return openPostings(reuse);
  }

  @Override
  public ImpactsEnum impacts(int flags) {
    return new SlowImpactsEnum(openPostings(null));
  }

  @Override
  public void seekExact(long ord) {
    throw new UnsupportedOperationException("buffer terms have no ordinals");
  }

  @Override
  public long ord() {
    throw new UnsupportedOperationException("buffer terms have no ordinals");
  }

  private boolean moveTo(int index) {
    isAfterExactSeek = false;
    sortedIndex = index;
    if (index >= sortedIds.length) {
      return false;
    }
    termId = sortedIds[index];
    return true;
  }

  private BufferPostingsEnum openPostings(@Nullable PostingsEnum reuse) {
    BufferPostingsEnum postings =
        reuse instanceof BufferPostingsEnum reusable ? reusable : new BufferPostingsEnum();
    IntsRefBuilder entries = postings.getEntries();
    field.readOccurrences(termId, documentCount, entries);
    postings.reset(field.hasPositions());
    return postings;
  }
}
