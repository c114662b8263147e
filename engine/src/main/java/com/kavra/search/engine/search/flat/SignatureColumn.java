package com.kavra.search.engine.search.flat;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.forward.Signatures;
import com.kavra.search.engine.search.cache.BackgroundBuild;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.flat.SegmentField.Priority;

/**
 * The {@linkplain Signatures signature} of each document in one field of a segment. They are
 * computed from the rows until searches have needed so many that an array of all is worth a {@link
 * BackgroundBuild}. Thread-safe.
 */
final class SignatureColumn {
  /** The build starts once searches have read the rows of one in this many documents. */
  private static final int INVERSE_START_SHARE = 256;

  /** Pages need no contiguous heap, and zeroing one does not delay a safepoint. */
  private static final int PAGE_SHIFT = 14;

  private static final int PAGE_SIZE = 1 << PAGE_SHIFT;

  private final SegmentField field;
  private final int documentCount;
  private final BackgroundBuild build;

  // Confined to the build until it is complete.
  private final long[][] pages;
  private int builtPageCount;
  private boolean isReserved;

  private volatile boolean isComplete;

  SignatureColumn(SegmentField field, int documentCount) {
    this.field = field;
    this.documentCount = documentCount;
    pages = new long[Math.ceilDiv(documentCount, PAGE_SIZE)][];
    build = new BackgroundBuild(documentCount / INVERSE_START_SHARE, this::buildPage);
  }

  /** See {@link FieldIndex#gatherSignatures}. */
  void gatherSignatures(int[] documents, int count, long[] signatures, LeafContext context) {
    if (!isComplete) {
      Signatures.computeSignatures(
          field.getRows(), documents, count, signatures, Scratch.getForThread());
      build.recordMisses(count, context);
      return;
    }
    for (int i = 0; i < count; i++) {
      signatures[i] = pages[documents[i] >>> PAGE_SHIFT][documents[i] & (PAGE_SIZE - 1)];
    }
  }

  private boolean buildPage(LeafContext context) {
    if (isComplete || !field.isCached(context)) {
      return false;
    }
    isReserved =
        isReserved || field.tryReserve((long) Long.BYTES * documentCount, Priority.MEDIUM, context);
    if (!isReserved) {
      return false;
    }
    int firstDocument = builtPageCount << PAGE_SHIFT;
    long[] page = new long[Math.min(PAGE_SIZE, documentCount - firstDocument)];
    Scratch scratch = Scratch.getForThread();
    int[] documents = scratch.borrowInts();
    long[] signatures = scratch.borrowLongs();
    for (int start = 0; start < page.length; start += Scratch.BATCH_SIZE) {
      int count = Math.min(Scratch.BATCH_SIZE, page.length - start);
      for (int i = 0; i < count; i++) {
        documents[i] = firstDocument + start + i;
      }
      Signatures.computeSignatures(field.getRows(), documents, count, signatures, scratch);
      System.arraycopy(signatures, 0, page, start, count);
    }
    scratch.release(signatures);
    scratch.release(documents);
    pages[builtPageCount++] = page;
    isComplete = builtPageCount == pages.length;
    return !isComplete;
  }
}
