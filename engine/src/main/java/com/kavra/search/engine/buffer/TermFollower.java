package com.kavra.search.engine.buffer;

import com.kavra.search.engine.postings.GrowingTerms;
import com.kavra.search.engine.postings.PostingsBuffer;
import org.apache.lucene.util.IntsRefBuilder;

/** Reads the postings of one term of a buffer field in parts of bounded length. Not thread-safe. */
final class TermFollower implements GrowingTerms.Follower {
  private final BufferField field;
  private final int termId;
  private final PostingsLists.Cursor cursor = new PostingsLists.Cursor();
  private int readCount;

  TermFollower(BufferField field, int termId) {
    this.field = field;
    this.termId = termId;
  }

  @Override
  public int readNextPart(int documentCount, PostingsBuffer target) {
    int partEnd = Math.min(documentCount, field.findPartEnd(termId, cursor, readCount));
    IntsRefBuilder entries = new IntsRefBuilder();
    field.readOccurrences(termId, cursor, partEnd, entries);
    Occurrences.decodeEntries(entries, readCount, target);
    readCount = partEnd;
    return partEnd;
  }
}
