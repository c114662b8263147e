package com.kavra.search.engine.postings;

import com.kavra.search.engine.io.Prefetch;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Finds one term in a field of several segments. A lookup is three dependent cache misses, and this
 * overlaps those of all the segments. See {@link Prefetch}. Immutable.
 */
public final class TermLookup {
  private final @Nullable StoredField[] fields;
  private final int[] documentCounts;
  private final long[] postingsOffsets;

  /** Looks {@code term} up in each of {@code fields} that is not null. */
  public TermLookup(@Nullable StoredField[] fields, BytesRef term) {
    this.fields = fields;
    this.documentCounts = new int[fields.length];
    this.postingsOffsets = new long[fields.length];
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
        PostingsInput record = field.getDictionary().openRecords();
        if (field.getDictionary().seekExact(term, hashes[i], record)) {
          documentCounts[i] = record.readVarInt();
          postingsOffsets[i] = record.readVarLong();
        }
      }
    }
    for (int i = 0; i < fields.length; i++) {
      StoredField field = fields[i];
      if (field != null) {
        sum += field.touchPostings(postingsOffsets[i]);
      }
    }
    Prefetch.consume(sum);
  }

  /** Returns the postings in the field with {@code index}, or null if that field is null. */
  public @Nullable TermPostings openPostings(int index) {
    StoredField field = fields[index];
    if (field == null) {
      return null;
    }
    return documentCounts[index] == 0
        ? TermPostings.EMPTY
        : field.openPostings(postingsOffsets[index], documentCounts[index]);
  }
}
