package com.kavra.search.engine.search.postings;

import java.io.IOException;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocAndFloatFeatureBuffer;

/**
 * Adds up the frequencies of one reader for each term of a pattern. It reads one term at a time, so
 * its memory is at most four bytes a document however many terms there are.
 */
final class SummingReader implements PostingsReader {
  private static final int PAGE_SHIFT = 6;
  private static final int PAGE_SIZE = 1 << PAGE_SHIFT;
  private static final int PAGES_PER_BATCH = 32;

  /** Opens the reader for the term on which a {@link TermsEnum} is positioned. */
  interface TermReaderFactory {
    PostingsReader open(TermsEnum term) throws IOException;
  }

  private final TermCursor cursor;
  private final TermReaderFactory readerFactory;
  private final float[][] pages;
  private PostingsReader termReader = EMPTY;
  private boolean isSumComplete;
  private int nextPageIndex;

  SummingReader(TermCursor cursor, TermReaderFactory readerFactory, int maxDocument) {
    this.cursor = cursor;
    this.readerFactory = readerFactory;
    this.pages = new float[(maxDocument >>> PAGE_SHIFT) + 1][];
  }

  @Override
  public boolean readBatch(DocAndFloatFeatureBuffer batch) throws IOException {
    if (isSumComplete) {
      return emitPages(batch);
    }
    if (termReader.readBatch(batch)) {
      addBatch(batch);
    } else {
      TermCursor.Step step = cursor.advance();
      isSumComplete = step == TermCursor.Step.END;
      termReader =
          step == TermCursor.Step.MATCH ? readerFactory.open(cursor.getTermsEnum()) : EMPTY;
    }
    batch.size = 0;
    return true;
  }

  private void addBatch(DocAndFloatFeatureBuffer batch) {
    for (int i = 0; i < batch.size; i++) {
      int pageIndex = batch.docs[i] >>> PAGE_SHIFT;
      if (pages[pageIndex] == null) {
        pages[pageIndex] = new float[PAGE_SIZE];
      }
      pages[pageIndex][batch.docs[i] & (PAGE_SIZE - 1)] += batch.features[i];
    }
  }

  private boolean emitPages(DocAndFloatFeatureBuffer batch) {
    batch.growNoCopy(PAGES_PER_BATCH * PAGE_SIZE);
    batch.size = 0;
    int pageCount = 0;
    for (; nextPageIndex < pages.length && pageCount < PAGES_PER_BATCH; nextPageIndex++) {
      float[] page = pages[nextPageIndex];
      if (page != null) {
        pageCount++;
        for (int offset = 0; offset < PAGE_SIZE; offset++) {
          batch.docs[batch.size] = nextPageIndex << PAGE_SHIFT | offset;
          batch.features[batch.size] = page[offset];
          batch.size += page[offset] > 0 ? 1 : 0;
        }
      }
    }
    return pageCount > 0;
  }
}
