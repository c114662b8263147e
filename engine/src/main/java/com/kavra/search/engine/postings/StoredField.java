package com.kavra.search.engine.postings;

import com.kavra.search.engine.io.Prefetch;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** The terms, postings and lengths of one field of a segment, read in place. Thread-safe. */
public final class StoredField implements FieldTerms, FieldLengths {
  private final MemorySegment postingsFile;
  private final FieldLayout layout;
  private final TermDictionary dictionary;

  /** Each document's token count plus 1. */
  private final PackedInts lengths;

  /** Locates a field in the two files. */
  record Description(
      int ordinal,
      FieldLayout layout,
      long lengthsOffset,
      int lengthBits,
      TermDictionary.Description dictionary) {
    void writeTo(PostingsOutput output) throws IOException {
      output.writeVarLong(ordinal);
      output.writeVarLong(layout.maxDocument());
      output.writeByte(layout.hasPositions() ? 1 : 0);
      output.writeVarLong(Float.floatToIntBits(layout.averageLength()));
      output.writeVarLong(lengthsOffset);
      output.writeByte(lengthBits);
      output.writeVarLong(dictionary.recordsOffset());
      output.writeVarLong(dictionary.recordsEnd());
      output.writeVarLong(dictionary.termCount());
      output.writeVarLong(Integer.toUnsignedLong(dictionary.hashSeed()));
    }

    static Description readFrom(PostingsInput input) {
      return new Description(
          input.readVarInt(),
          new FieldLayout(
              input.readVarInt(), input.readByte() != 0, Float.intBitsToFloat(input.readVarInt())),
          input.readVarLong(),
          input.readByte(),
          new TermDictionary.Description(
              input.readVarLong(), input.readVarLong(), input.readVarInt(), input.readVarInt()));
    }
  }

  StoredField(MemorySegment termsFile, MemorySegment postingsFile, Description description) {
    this.postingsFile = postingsFile;
    this.layout = description.layout;
    this.dictionary = new TermDictionary(termsFile, description.dictionary);
    this.lengths = new PackedInts(postingsFile, description.lengthsOffset, description.lengthBits);
  }

  @Override
  public boolean hasPositions() {
    return layout.hasPositions();
  }

  @Override
  public TermIterator openIterator() {
    return new StoredTermIterator();
  }

  @Override
  public int get(int document) {
    return lengths.get(document) - 1;
  }

  @Override
  public void gather(int[] documents, int count, int[] tokenCounts) {
    for (int i = 0; i < count; i++) {
      tokenCounts[i] = get(documents[i]);
    }
  }

  TermDictionary getDictionary() {
    return dictionary;
  }

  TermPostings openPostings(long offset, int documentCount) {
    return new StoredPostings(postingsFile, offset, documentCount, layout);
  }

  /**
   * Loads the start of the postings at {@code offset} into the cache. The result has no meaning.
   */
  long touchPostings(long offset) {
    long secondLine = Math.min(offset + Prefetch.LINE_BYTES, postingsFile.byteSize() - 1);
    return (long) postingsFile.get(Layouts.BYTE, offset)
        + postingsFile.get(Layouts.BYTE, secondLine);
  }

  private final class StoredTermIterator implements TermIterator {
    /** Positioned on the record after the current one. */
    private final PostingsInput records = dictionary.openRecords();

    private final BytesRef term = new BytesRef();
    private int documentCount;
    private long postingsOffset;

    @Override
    public boolean seekExact(BytesRef target) {
      boolean isFound = dictionary.seekExact(target, dictionary.computeHash(target), records);
      if (isFound) {
        readRecordEnd();
      }
      return isFound;
    }

    @Override
    public @Nullable BytesRef seekCeiling(BytesRef target) {
      dictionary.seekBlock(target, records, term);
      BytesRef candidate = nextTerm();
      while (candidate != null && candidate.compareTo(target) < 0) {
        candidate = nextTerm();
      }
      return candidate;
    }

    @Override
    public @Nullable BytesRef nextTerm() {
      if (!dictionary.hasRecordAt(records.getOffset())) {
        return null;
      }
      records.readBytes(term, records.readVarInt());
      readRecordEnd();
      return term;
    }

    @Override
    public TermPostings openPostings() {
      return StoredField.this.openPostings(postingsOffset, documentCount);
    }

    @Override
    public void readPostings(PostingsBuffer target) {
      target.appendPostings(openPostings());
    }

    private void readRecordEnd() {
      documentCount = records.readVarInt();
      postingsOffset = records.readVarLong();
    }
  }
}
