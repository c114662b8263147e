package com.kavra.search.engine.search.statistics;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Suppliers;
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
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.LongBinaryOperator;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * The document frequencies of some terms of one field, in arrays sorted by term. Every listed
 * frequency is exact. The terms have no postings. Immutable.
 */
final class TermCounts implements AddressableTerms {
  static final TermCounts EMPTY = new Builder().build();
  static final Codec<TermCounts> CODEC = Codec.of(TermCounts::write, TermCounts::read);

  private static final int BYTES_PER_TERM = Integer.BYTES + Long.BYTES;

  private static final int MAX_CACHED_INDEX_COUNT = 1 << 17;

  private static final int MIN_BYTES_WITH_SUBSET = 256 << 10;
  private static final int INVERSE_SUBSET_SHARE = 16;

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

  /** No unlisted term has a higher frequency. It is 0 if every term is listed. */
  private final long unlistedLimit;

  /**
   * By hash of a term, the index that the last such lookup found. It spares the cache misses of a
   * binary search. Readers verify it, so writes may race.
   */
  private final int[] cachedIndexes;

  /** A subset that decides the highest frequency of most patterns. */
  private final Supplier<TermCounts> frequentTerms =
      Suppliers.memoize(() -> dropRareTerms(1, getMemoryBytes() / INVERSE_SUBSET_SHARE));

  private TermCounts(byte[] termBytes, int[] offsets, long[] counts, long unlistedLimit) {
    this.termBytes = termBytes;
    this.offsets = offsets;
    this.counts = counts;
    this.unlistedLimit = unlistedLimit;
    cachedIndexes =
        new int[Integer.highestOneBit(Math.clamp(counts.length, 1, MAX_CACHED_INDEX_COUNT))];
  }

  /**
   * Returns the frequency of {@code term} but at least {@code minFrequency}, or {@link
   * CountTable#UNKNOWN}.
   */
  long getFrequency(BytesRef term, long minFrequency) {
    int slot = term.hashCode() & (cachedIndexes.length - 1);
    int index = cachedIndexes[slot];
    if (!hasTermAt(index, term)) {
      index = findCeilingIndex(term);
      if (!hasTermAt(index, term)) {
        return unlistedLimit <= minFrequency ? minFrequency : CountTable.UNKNOWN;
      }
      cachedIndexes[slot] = index;
    }
    return counts[index];
  }

  private boolean hasTermAt(int index, BytesRef term) {
    return index < counts.length && getTerm(index).equals(term);
  }

  /** Like {@link #getFrequency}, for the most frequent term of {@code pattern}. */
  long findHighestFrequency(TermPattern pattern) {
    if (getMemoryBytes() >= MIN_BYTES_WITH_SUBSET) {
      long frequency = frequentTerms.get().findHighestFrequency(pattern);
      if (frequency != CountTable.UNKNOWN) {
        return frequency;
      }
    }
    long[] highest = {1};
    visitFrequencies(pattern, (_, frequency) -> highest[0] = Math.max(highest[0], frequency));
    return highest[0] >= unlistedLimit ? highest[0] : CountTable.UNKNOWN;
  }

  /** Passes the listed terms of {@code pattern} to {@code visitor}. */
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

  /**
   * Returns the frequencies in the union of two disjoint sets of documents. A term is left out if
   * either side may have left it out, because its sum would be too low.
   */
  TermCounts add(TermCounts other) {
    Builder sum = new Builder();
    sum.addUnlistedTerm(unlistedLimit + other.unlistedLimit);
    joinTerms(
        other,
        (term, count, otherCount) -> {
          long maxError =
              (count == 0 ? unlistedLimit : 0) + (otherCount == 0 ? other.unlistedLimit : 0);
          if (maxError == 0) {
            sum.addTerm(term, count + otherCount);
          } else {
            sum.addUnlistedTerm(count + otherCount + maxError);
          }
        });
    return sum.build();
  }

  /**
   * Returns these terms, each with the result of {@code selector} for its new and old frequency.
   */
  TermCounts selectCounts(TermCounts previous, LongBinaryOperator selector) {
    Builder selected = new Builder();
    selected.addUnlistedTerm(unlistedLimit);
    joinTerms(
        previous,
        (term, count, previousCount) -> {
          if (count > 0) {
            selected.addTerm(
                term, previousCount == 0 ? count : selector.applyAsLong(count, previousCount));
          }
        });
    return selected.build();
  }

  /** Drops the terms rarer than {@code minCount}, and more until the rest fit {@code maxBytes}. */
  TermCounts dropRareTerms(long minCount, long maxBytes) {
    long threshold = Math.max(minCount, findLowestCountWithin(maxBytes));
    return threshold <= 1 ? this : copyFrequentTerms(threshold).build();
  }

  /** Returns a builder that starts with the most frequent terms that fit {@code maxBytes}. */
  Builder toBuilder(long maxBytes) {
    return copyFrequentTerms(findLowestCountWithin(maxBytes));
  }

  private Builder copyFrequentTerms(long minCount) {
    Builder copy = new Builder();
    copy.addUnlistedTerm(unlistedLimit);
    for (int i = 0; i < counts.length; i++) {
      if (counts[i] >= minCount) {
        copy.addTerm(getTerm(i), counts[i]);
      } else {
        copy.addUnlistedTerm(counts[i]);
      }
    }
    return copy;
  }

  private long findLowestCountWithin(long maxBytes) {
    long remainingBytes = getMemoryBytes();
    if (remainingBytes <= maxBytes) {
      return 1;
    }
    Long2LongOpenHashMap bytesByCount = new Long2LongOpenHashMap();
    for (int i = 0; i < counts.length; i++) {
      bytesByCount.addTo(counts[i], (long) BYTES_PER_TERM + getTerm(i).length);
    }
    long[] distinctCounts = bytesByCount.keySet().toLongArray();
    Arrays.sort(distinctCounts);
    int droppedCount = 0;
    while (remainingBytes > maxBytes) {
      remainingBytes -= bytesByCount.get(distinctCounts[droppedCount++]);
    }
    return distinctCounts[droppedCount - 1] + 1;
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

  /** Receives a term with its count in two tables, which is 0 in one that does not list it. */
  private interface JoinVisitor {
    void visitTerm(BytesRef term, long count, long otherCount);
  }

  private void joinTerms(TermCounts other, JoinVisitor visitor) {
    int left = 0;
    int right = 0;
    while (left < counts.length && right < other.counts.length) {
      int order = getTerm(left).compareTo(other.getTerm(right));
      visitor.visitTerm(
          order <= 0 ? getTerm(left) : other.getTerm(right),
          order <= 0 ? counts[left++] : 0,
          order >= 0 ? other.counts[right++] : 0);
    }
    for (; left < counts.length; left++) {
      visitor.visitTerm(getTerm(left), counts[left], 0);
    }
    for (; right < other.counts.length; right++) {
      visitor.visitTerm(other.getTerm(right), 0, other.counts[right]);
    }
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
    private long unlistedLimit;

    void addTerm(BytesRef term, long count) {
      termBytes.writeRawBytes(term.bytes, term.offset, term.length);
      offsets.add(termBytes.getSize());
      counts.add(count);
    }

    /** Records that a term with a frequency of at most {@code maxCount} is left out. */
    void addUnlistedTerm(long maxCount) {
      unlistedLimit = Math.max(unlistedLimit, maxCount);
    }

    long getMemoryBytes() {
      return termBytes.getSize() + (long) BYTES_PER_TERM * counts.size();
    }

    TermCounts build() {
      return new TermCounts(
          termBytes.toByteArray(), offsets.toIntArray(), counts.toLongArray(), unlistedLimit);
    }
  }
}
