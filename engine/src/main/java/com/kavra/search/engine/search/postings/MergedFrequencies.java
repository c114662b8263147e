package com.kavra.search.engine.search.postings;

import com.kavra.search.engine.postings.Bm25;
import com.kavra.search.engine.postings.ImpactTiers;
import com.kavra.search.engine.postings.TermFrequencies;
import com.kavra.search.engine.postings.file.IntSequence;
import com.kavra.search.engine.postings.set.DocumentSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.apache.lucene.util.ArrayUtil;

/** Several terms as one on the heap. A document has the highest frequency of any of them. */
record MergedFrequencies(
    DocumentSet documents, DocumentSet repeatingDocuments, int[] laterStarts, int maxFrequency)
    implements TermFrequencies {
  @Override
  public DocumentSet getDocuments() {
    return documents;
  }

  @Override
  public int getMaxFrequency() {
    return maxFrequency;
  }

  @Override
  public DocumentSet getRepeatingDocuments() {
    return repeatingDocuments;
  }

  @Override
  public IntSequence getLaterStarts() {
    return IntSequence.wrap(laterStarts);
  }

  /** Tiers would need the length of every document, which costs more than they save. */
  @Override
  public ImpactTiers getTiers(Bm25 bm25) {
    return ImpactTiers.UNBOUNDED;
  }

  @Override
  public long getMemoryBytes() {
    return documents.getMemoryBytes()
        + repeatingDocuments.getMemoryBytes()
        + (long) laterStarts.length * Integer.BYTES;
  }

  /** Concatenates the postings of terms, and then sorts them. Not thread-safe. */
  static final class Builder {
    private int[] documents = new int[0];
    private int postingCount;

    /** A document above the complement of its frequency, so that the highest one sorts first. */
    private final LongArrayList repeatingEntries = new LongArrayList();

    int getPostingCount() {
      return postingCount;
    }

    void addTerm(TermFrequencies term) {
      int count = term.getDocumentCount();
      documents = ArrayUtil.grow(documents, postingCount + count);
      term.getDocuments().copyMembers(0, documents, postingCount, count);
      postingCount += count;
      if (term.getRepeatingCount() > 0) {
        addRepeatingDocuments(term);
      }
    }

    MergedFrequencies build(int maxDocument) {
      repeatingEntries.unstableSort(null);
      int[] repeating = new int[repeatingEntries.size()];
      int[] laterStarts = new int[repeating.length + 1];
      int repeatingCount = 0;
      int maxFrequency = 1;
      for (int i = 0; i < repeating.length; i++) {
        long entry = repeatingEntries.getLong(i);
        int document = (int) (entry >>> Integer.SIZE);
        if (repeatingCount == 0 || repeating[repeatingCount - 1] != document) {
          int frequency = (int) ~entry;
          maxFrequency = Math.max(maxFrequency, frequency);
          laterStarts[repeatingCount + 1] = laterStarts[repeatingCount] + frequency - 1;
          repeating[repeatingCount++] = document;
        }
      }
      return new MergedFrequencies(
          DocumentSet.fromUnsortedArray(documents, postingCount, maxDocument),
          DocumentSet.fromSortedArray(repeating, repeatingCount, maxDocument),
          laterStarts,
          maxFrequency);
    }

    private void addRepeatingDocuments(TermFrequencies term) {
      int[] repeating = new int[term.getRepeatingCount()];
      int[] laterStarts = new int[repeating.length + 1];
      term.getRepeatingDocuments().copyMembers(0, repeating, 0, repeating.length);
      term.getLaterStarts().copyTo(0, laterStarts, 0, laterStarts.length);
      for (int i = 0; i < repeating.length; i++) {
        int frequency = 1 + laterStarts[i + 1] - laterStarts[i];
        repeatingEntries.add(
            (long) repeating[i] << Integer.SIZE | Integer.toUnsignedLong(~frequency));
      }
    }
  }
}
