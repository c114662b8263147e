package com.kavra.search.engine.buffer;

import com.kavra.search.engine.postings.AddressableTerms;
import com.kavra.search.engine.postings.GrowingTerms;
import com.kavra.search.engine.postings.PostingsBuffer;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntsRefBuilder;

/** The terms of a buffer field's first {@code documentCount} documents. */
record BufferTerms(BufferField field, int documentCount) implements GrowingTerms, AddressableTerms {
  @Override
  public boolean hasPositions() {
    return field.hasPositions();
  }

  @Override
  public int getTermCount() {
    return field.getTerms().getCount();
  }

  @Override
  public AddressIterator openIterator() {
    return new BufferTermIterator(field, documentCount);
  }

  @Override
  public Follower followTerm(BytesRef term) {
    int termId = field.getTerms().find(term.bytes, term.offset, term.length);
    return new Follower() {
      private final PostingsLists.Cursor cursor = new PostingsLists.Cursor();
      private int readCount;

      @Override
      public void readNewPostings(int newDocumentCount, PostingsBuffer target) {
        IntsRefBuilder entries = new IntsRefBuilder();
        field.readOccurrences(termId, cursor, newDocumentCount, entries);
        Occurrences.decodeEntries(entries, readCount, target);
        readCount = newDocumentCount;
      }
    };
  }
}
