package com.kavra.search.engine.search.statistics;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Ints;
import com.kavra.search.engine.postings.AddressableTerms;
import com.kavra.search.engine.postings.PostingsBuffer;
import com.kavra.search.engine.postings.TermPostings;
import com.kavra.search.engine.search.postings.FuzzyTermIndex;
import com.kavra.search.engine.search.postings.TermCursor;
import com.kavra.search.engine.search.postings.TermPattern;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.scheduler.CurrentTask;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.ObjLongConsumer;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * The document frequencies of some terms of one field, in arrays sorted by term. The terms have no
 * postings. Immutable.
 */
final class TermCounts implements AddressableTerms {
  static final TermCounts EMPTY = new Builder().build();
  static final Codec<TermCounts> CODEC = Codec.of(TermCounts::write, TermCounts::read);

  private static final int BYTES_PER_TERM = Integer.BYTES + Long.BYTES;

  private static final long MAX_FUZZY_INDEX_BYTES = Runtime.getRuntime().maxMemory() / 32;

  /** The indexes of the instances that have been asked for a fuzzy text. */
  private static final Cache<TermCounts, FuzzyTermIndex> FUZZY_INDEXES =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .weakKeys()
          .maximumWeight(MAX_FUZZY_INDEX_BYTES)
          .weigher(
              (TermCounts terms, FuzzyTermIndex _) ->
                  Ints.saturatedCast(FuzzyTermIndex.estimateMemoryBytes(terms)))
          .build();

  private final byte[] termBytes;

  /** The start of each term in {@link #termBytes}, and then the end of the last. */
  private final int[] offsets;

  private final long[] counts;

  /** Always 0. Before feature version 5, a table could leave out terms up to this frequency. */
  private final long unlistedLimit;

  private TermCounts(byte[] termBytes, int[] offsets, long[] counts, long unlistedLimit) {
    this.termBytes = termBytes;
    this.offsets = offsets;
    this.counts = counts;
    this.unlistedLimit = unlistedLimit;
  }

  /** Returns the frequency of {@code term}, or {@code absentFrequency} if it is not listed. */
  long getFrequency(BytesRef term, long absentFrequency) {
    int index = findCeilingIndex(term);
    return index < counts.length && getTerm(index).equals(term) ? counts[index] : absentFrequency;
  }

  /** Returns the frequency of the most frequent term of {@code pattern}, but at least 1. */
  long findHighestFrequency(TermPattern pattern) {
    long[] highest = {1};
    visitFrequencies(pattern, (_, frequency) -> highest[0] = Math.max(highest[0], frequency));
    return highest[0];
  }

  /** Passes the terms of {@code pattern} to {@code visitor}. */
  void visitFrequencies(TermPattern pattern, ObjLongConsumer<BytesRef> visitor) {
    TermCursor cursor =
        pattern instanceof TermPattern.Fuzzy fuzzy
                && FuzzyTermIndex.estimateMemoryBytes(this) <= MAX_FUZZY_INDEX_BYTES
            ? FUZZY_INDEXES.get(this, _ -> new FuzzyTermIndex()).openCursor(this, fuzzy)
            : pattern.openCursor(this);
    for (TermCursor.Step step = cursor.advance();
        step != TermCursor.Step.END;
        step = cursor.advance()) {
      if (step == TermCursor.Step.MATCH) {
        visitor.accept(cursor.getTerm(), getFrequency(cursor.getTerm(), 1));
      }
      CurrentTask.pollPreemption();
    }
  }

  long getMemoryBytes() {
    return termBytes.length + (long) BYTES_PER_TERM * counts.length;
  }

  /** Returns the frequencies in the union of two disjoint sets of documents. */
  TermCounts add(TermCounts other) {
    Builder sum = new Builder();
    int left = 0;
    int right = 0;
    while (left < counts.length && right < other.counts.length) {
      int order = getTerm(left).compareTo(other.getTerm(right));
      sum.addTerm(
          order <= 0 ? getTerm(left) : other.getTerm(right),
          (order <= 0 ? counts[left++] : 0) + (order >= 0 ? other.counts[right++] : 0));
    }
    for (; left < counts.length; left++) {
      sum.addTerm(getTerm(left), counts[left]);
    }
    for (; right < other.counts.length; right++) {
      sum.addTerm(other.getTerm(right), other.counts[right]);
    }
    return sum.build();
  }

  private BytesRef getTerm(int index) {
    return new BytesRef(termBytes, offsets[index], offsets[index + 1] - offsets[index]);
  }

  private int findCeilingIndex(BytesRef target) {
    int low = 0;
    int high = counts.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (getTerm(middle).compareTo(target) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  @Override
  public boolean hasPositions() {
    return false;
  }

  @Override
  public int getTermCount() {
    return counts.length;
  }

  @Override
  public AddressIterator openIterator() {
    return new AddressIterator() {
      private int nextIndex;

      @Override
      public boolean seekExact(BytesRef term) {
        return term.equals(seekCeiling(term));
      }

      @Override
      public @Nullable BytesRef seekCeiling(BytesRef target) {
        nextIndex = findCeilingIndex(target);
        return nextTerm();
      }

      @Override
      public @Nullable BytesRef nextTerm() {
        return nextIndex < counts.length ? getTerm(nextIndex++) : null;
      }

      @Override
      public BytesRef seekAddress(long address) {
        nextIndex = (int) address;
        return getTerm(nextIndex++);
      }

      @Override
      public long getNextAddress() {
        return nextIndex;
      }

      @Override
      public long touchAddress(long address) {
        return offsets[(int) address] + counts[(int) address];
      }

      @Override
      public TermPostings openPostings() {
        return TermPostings.getEmptyPostings();
      }

      @Override
      public void readPostings(PostingsBuffer target) {}
    };
  }

  private static void write(BinaryWriter writer, TermCounts table) {
    writer.writeByteArray(table.termBytes).writeVarInt(table.counts.length);
    for (int i = 0; i < table.counts.length; i++) {
      writer.writeVarInt(table.getTerm(i).length).writeVarLong(table.counts[i]);
    }
    writer.writeVarLong(table.unlistedLimit);
  }

  private static TermCounts read(BinaryReader reader) {
    byte[] termBytes = reader.readByteArray();
    long[] counts = new long[reader.readVarInt()];
    int[] offsets = new int[counts.length + 1];
    for (int i = 0; i < counts.length; i++) {
      offsets[i + 1] = offsets[i] + reader.readVarInt();
      counts[i] = reader.readVarLong();
    }
    return new TermCounts(termBytes, offsets, counts, reader.readVarLong());
  }

  /** Collects terms in the order of their bytes. Not thread-safe. */
  static final class Builder {
    private final BinaryWriter termBytes = new BinaryWriter();
    private final IntArrayList offsets = IntArrayList.of(0);
    private final LongArrayList counts = new LongArrayList();

    void addTerm(BytesRef term, long count) {
      termBytes.writeRawBytes(term.bytes, term.offset, term.length);
      offsets.add(termBytes.getSize());
      counts.add(count);
    }

    TermCounts build() {
      return new TermCounts(
          termBytes.toByteArray(),
          offsets.toIntArray(),
          counts.toLongArray(),
          /* unlistedLimit= */ 0);
    }
  }
}
