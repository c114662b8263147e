package com.kavra.search.engine.postings;

import com.kavra.search.engine.io.Prefetch;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Finds one term in a field of several segments. A lookup is three dependent cache misses, and this
 * overlaps those of all the segments. See {@link Prefetch}. Immutable.
 */
public final class TermLookup {
  private final @Nullable TermPostings[] postings;

  /** Looks {@code term} up in each of {@code fields} that is not null. */
  public TermLookup(@Nullable StoredField[] fields, BytesRef term) {
    this.postings = new TermPostings[fields.length];
    int[] hashes = new int[fields.length];
    long sum = 0;
    for (int i = 0; i < fields.length; i++) {
      StoredField field = fields[i];
      if (field != null) {
        hashes[i] = field.getDictionary().computeHash(term);
        sum += field.getDictionary().touchSlot(hashes[i]);
      }
    }
    for (int i = 0; i < fields.length; i++) {
      StoredField field = fields[i];
      if (field != null) {
        sum += field.getDictionary().touchRecord(hashes[i]);
      }
    }
    for (int i = 0; i < fields.length; i++) {
      StoredField field = fields[i];
      if (field != null) {
        TermDictionary.Cursor cursor = field.getDictionary().openCursor();
        postings[i] =
            cursor.seekExact(term, hashes[i])
                ? field.openPostings(cursor.getRecord())
                : TermPostings.getEmptyPostings();
      }
    }
    for (TermPostings found : postings) {
      sum += found instanceof StoredPostings stored ? stored.touchDocuments() : 0;
    }
    Prefetch.consume(sum);
  }

  /** Returns the postings in the field with {@code index}, or null if that field is null. */
  public @Nullable TermPostings getPostings(int index) {
    return postings[index];
  }
}
