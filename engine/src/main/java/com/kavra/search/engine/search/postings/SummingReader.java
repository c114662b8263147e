package com.kavra.search.engine.search.postings;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.TermPostings;
import com.kavra.search.scheduler.CurrentTask;
import java.util.Iterator;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Adds up the frequencies of several readers. It reads one at a time, so its memory is at most four
 * bytes a document however many there are.
 */
final class SummingReader implements FrequencyReader {
  private static final int PAGE_SHIFT = 6;
  private static final int PAGE_SIZE = 1 << PAGE_SHIFT;

  private interface ReaderSource {
    /** Returns null after the last reader. */
    @Nullable FrequencyReader openNextReader(Scratch scratch);
  }

  private final ReaderSource source;
  private final float[][] pages;

  /** For each page, the documents that have a frequency. */
  private final long[] pageMasks;

  private @Nullable FrequencyReader termReader;
  private boolean isSumComplete;
  private int nextPageIndex;

  /** Sums over the terms of {@code cursor}. */
  SummingReader(
      TermCursor cursor,
      BiFunction<TermPostings, Scratch, FrequencyReader> readerFactory,
      int maxDocument) {
    this(
        scratch -> {
          TermCursor.Step step = cursor.advance();
          if (step == TermCursor.Step.END) {
            return null;
          }
          return step == TermCursor.Step.MATCH
              ? readerFactory.apply(cursor.openPostings(), scratch)
              : EMPTY;
        },
        maxDocument);
  }

  SummingReader(Iterator<FrequencyReader> readers, int maxDocument) {
    this(_ -> readers.hasNext() ? readers.next() : null, maxDocument);
  }

  private SummingReader(ReaderSource source, int maxDocument) {
    this.source = source;
    CurrentTask.reserveMemory((long) (maxDocument >>> PAGE_SHIFT) * (Integer.BYTES + Long.BYTES));
    this.pages = new float[(maxDocument >>> PAGE_SHIFT) + 1][];
    this.pageMasks = new long[pages.length];
  }

  @Override
  public boolean readSome(Consumer consumer, Scratch scratch) {
    if (isSumComplete) {
      emitPages(consumer, scratch);
    } else if (termReader != null) {
      termReader = termReader.readSome(this::addBatch, scratch) ? termReader : null;
    } else {
      termReader = source.openNextReader(scratch);
      isSumComplete = termReader == null;
    }
    return nextPageIndex < pages.length;
  }

  private void addBatch(int[] documents, float[] frequencies, int count) {
    for (int i = 0; i < count; i++) {
      int pageIndex = documents[i] >>> PAGE_SHIFT;
      if (pages[pageIndex] == null) {
        CurrentTask.reserveMemory(PAGE_SIZE * Float.BYTES);
        pages[pageIndex] = new float[PAGE_SIZE];
      }
      pages[pageIndex][documents[i] & (PAGE_SIZE - 1)] += frequencies[i];
      pageMasks[pageIndex] |= 1L << documents[i];
    }
  }

  private void emitPages(Consumer consumer, Scratch scratch) {
    int[] documents = scratch.borrowInts();
    float[] frequencies = scratch.borrowFloats();
    int count = 0;
    for (; nextPageIndex < pages.length && count <= documents.length - PAGE_SIZE; nextPageIndex++) {
      float[] page = pages[nextPageIndex];
      for (long bits = pageMasks[nextPageIndex]; bits != 0; bits &= bits - 1) {
        int offset = Long.numberOfTrailingZeros(bits);
        documents[count] = nextPageIndex << PAGE_SHIFT | offset;
        frequencies[count++] = page[offset];
      }
    }
    consumer.accept(documents, frequencies, count);
    scratch.release(frequencies);
    scratch.release(documents);
  }
}
