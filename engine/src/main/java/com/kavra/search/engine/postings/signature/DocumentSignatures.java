package com.kavra.search.engine.postings.signature;

/**
 * The <em>signature</em> of each document of a segment in one text field: a word with the
 * {@linkplain SignatureLayout#computeMask masks} of all its terms, and its {@linkplain ScoreClass
 * repetitions}. Immutable once it is built.
 */
public final class DocumentSignatures {
  /** A page and its header fill whole regions of G1, which therefore never copies it. */
  private static final int PAGE_LENGTH = (1 << 22) - 8;

  private final SignatureLayout layout;
  private final int documentCount;
  private final long[][] pages;
  private int allocatedPageCount;

  DocumentSignatures(SignatureLayout layout, int documentCount) {
    this.layout = layout;
    this.documentCount = documentCount;
    this.pages = new long[Math.ceilDiv(documentCount, PAGE_LENGTH)][];
  }

  public SignatureLayout getLayout() {
    return layout;
  }

  /** Allocates the next page. Returns false if none was missing. */
  boolean allocatePage() {
    if (allocatedPageCount == pages.length) {
      return false;
    }
    int length = Math.min(PAGE_LENGTH, documentCount - allocatedPageCount * PAGE_LENGTH);
    pages[allocatedPageCount++] = new long[length];
    return true;
  }

  void addMask(int[] documents, int count, long mask) {
    for (int i = 0; i < count; i++) {
      pages[documents[i] / PAGE_LENGTH][documents[i] % PAGE_LENGTH] |= mask;
    }
  }

  void addRepetitions(int document, int repetitionCount) {
    long[] page = pages[document / PAGE_LENGTH];
    int index = document % PAGE_LENGTH;
    page[index] = ScoreClass.addRepetitions(page[index], repetitionCount);
  }

  /**
   * Sets {@code signatures[i]} to the signature of {@code documents[start + i]}, for i below {@code
   * count}.
   */
  void gatherSignatures(int[] documents, int start, int count, long[] signatures) {
    for (int i = 0; i < count; i++) {
      int document = documents[start + i];
      signatures[i] = pages[document / PAGE_LENGTH][document % PAGE_LENGTH];
    }
  }
}
