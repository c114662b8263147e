package com.kavra.search.engine.column;

import java.io.IOException;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.BytesRef;

/** What an update in place leaves in one field of one document. Immutable. */
public sealed interface UpdatedValues {

  // The stored tags. A lower one is the literal format of a single value.
  int LIST_TAG = 16;
  int ELEMENTS_TAG = 17;
  int TERM_TAG = 18;

  /** One value outside any array, or none if {@code value} is {@link VersionedArray#ABSENT}. */
  record Single(long value, int literalFormat) implements UpdatedValues {
    /** No value. Any literal format but {@link MutableColumn#UNCHANGED} marks it as updated. */
    public static final Single NONE = new Single(VersionedArray.ABSENT, 1);
  }

  /**
   * The values that a patch cannot replace one by one.
   *
   * @param values at least one, ascending unless {@code hasElements}
   * @param hasElements whether they are {@link ElementValues}, with at most one for each element
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Multiple(long[] values, boolean hasElements) implements UpdatedValues {}

  /** The only term of a keyword field. */
  record Term(BytesRef term) implements UpdatedValues {}

  /** Returns whether {@code values} clear the field. */
  static boolean isEmpty(UpdatedValues values) {
    return values instanceof Single single && single.value == VersionedArray.ABSENT;
  }

  default long getMemoryBytes() {
    return switch (this) {
      case Single _ -> 24;
      case Multiple multiple -> 40 + (long) multiple.values.length * Long.BYTES;
      case Term(BytesRef term) -> 56L + term.length;
    };
  }

  /** Returns the number that {@link #readContent} needs, which is positive. */
  default int getTag() {
    return switch (this) {
      case Single single -> single.literalFormat;
      case Multiple multiple -> multiple.hasElements ? ELEMENTS_TAG : LIST_TAG;
      case Term _ -> TERM_TAG;
    };
  }

  default void writeContent(DataOutput output) throws IOException {
    switch (this) {
      case Single single -> output.writeZLong(single.value);
      case Multiple multiple -> {
        output.writeVInt(multiple.values.length);
        for (long value : multiple.values) {
          output.writeZLong(value);
        }
      }
      case Term(BytesRef term) -> {
        output.writeVInt(term.length);
        output.writeBytes(term.bytes, term.offset, term.length);
      }
    }
  }

  /** Inverts {@link #writeContent}. */
  static UpdatedValues readContent(DataInput input, int tag) throws IOException {
    if (tag < LIST_TAG) {
      return new Single(input.readZLong(), tag);
    }
    int count = input.readVInt();
    if (tag == TERM_TAG) {
      byte[] term = new byte[count];
      input.readBytes(term, 0, term.length);
      return new Term(new BytesRef(term));
    }
    long[] values = new long[count];
    for (int i = 0; i < count; i++) {
      values[i] = input.readZLong();
    }
    return new Multiple(values, tag == ELEMENTS_TAG);
  }
}
