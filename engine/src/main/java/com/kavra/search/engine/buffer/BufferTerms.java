package com.kavra.search.engine.buffer;

import com.kavra.search.engine.leaf.ByteStringTable;
import com.kavra.search.engine.postings.AddressableTerms;
import com.kavra.search.engine.postings.GrowingTerms;
import com.kavra.search.engine.postings.TermPostings;
import org.apache.lucene.util.BytesRef;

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
  public Decoder openDecoder(BytesRef term) {
    int termId = field.getTerms().find(term.bytes, term.offset, term.length);
    return termId == ByteStringTable.NOT_FOUND
        ? TermPostings::getEmptyPostings
        : new TermDecoder(field, termId, documentCount);
  }

  @Override
  public Follower followTerm(BytesRef term) {
    return new TermFollower(field, field.getTerms().find(term.bytes, term.offset, term.length));
  }
}
