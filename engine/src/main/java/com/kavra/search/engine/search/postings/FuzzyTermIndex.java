package com.kavra.search.engine.search.postings;

import com.kavra.search.engine.io.Prefetch;
import com.kavra.search.engine.parallel.StepRunner.Step;
import com.kavra.search.engine.postings.AddressableTerms;
import com.kavra.search.engine.postings.AddressableTerms.AddressIterator;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * An index of one vocabulary, which may grow, that finds the expansions of a fuzzy text. Cursors
 * build it, a part in each step. Thread-safe. See journal/fuzzy-expansion.md.
 */
public final class FuzzyTermIndex {
  /** An index of the longest terms exceeds {@link #estimateMemoryBytes} by this factor. */
  static final int MAX_ESTIMATE_FACTOR = 2;

  /** For words of ordinary length. */
  private static final int ESTIMATED_TERM_BYTES = 56;

  private static final int TERMS_PER_BUILD_STEP = 1024;

  /** A tile is only ever replaced by one that has all its terms. */
  private final List<TermTile> tiles = new CopyOnWriteArrayList<>();

  private volatile int termCount;
  private volatile long memoryBytes;

  // Guarded by this.
  private final Int2ObjectMap<TermTile> lastTilesByLength = new Int2ObjectOpenHashMap<>();
  private long nextAddress;

  /** Returns about the heap size of an index of {@code terms}. */
  public static long estimateMemoryBytes(AddressableTerms terms) {
    return (long) terms.getTermCount() * ESTIMATED_TERM_BYTES;
  }

  /** Returns the heap size of the part that is built. */
  public long getMemoryBytes() {
    return memoryBytes;
  }

  /**
   * Returns a cursor over the terms of {@code pattern}, in no particular order.
   *
   * @param terms the same vocabulary in every call
   */
  public TermCursor openCursor(AddressableTerms terms, TermPattern.Fuzzy pattern) {
    return openCursor(terms, pattern, _ -> false);
  }

  /**
   * Like {@link #openCursor(AddressableTerms, TermPattern.Fuzzy)}, without the terms for which
   * {@code isOmitted} holds in every call.
   */
  TermCursor openCursor(
      AddressableTerms terms, TermPattern.Fuzzy pattern, Predicate<BytesRef> isOmitted) {
    return new Cursor(terms.openIterator(), terms.getTermCount(), pattern, isOmitted);
  }

  private synchronized void addTerms(
      AddressIterator source, int requiredTermCount, Predicate<BytesRef> isOmitted) {
    IntsRefBuilder codePoints = new IntsRefBuilder();
    int count = termCount;
    for (int limit = Math.min(requiredTermCount, count + TERMS_PER_BUILD_STEP);
        count < limit;
        count++) {
      BytesRef term = source.seekAddress(nextAddress);
      if (!isOmitted.test(term)) {
        codePoints.copyUTF8Bytes(term);
        reserveTile(codePoints.length()).addTerm(codePoints.ints(), nextAddress);
      }
      nextAddress = source.getNextAddress();
    }
    termCount = count;
  }

  /** Returns a tile that has capacity for a term of {@code termLength}. */
  private synchronized TermTile reserveTile(int termLength) {
    TermTile last = lastTilesByLength.get(termLength);
    if (last != null && !last.isFull()) {
      return last;
    }
    TermTile tile = last == null ? null : last.copyWithMoreCapacity();
    if (tile == null) {
      tile = new TermTile(termLength, 1);
      tiles.add(tile);
    } else {
      memoryBytes -= tiles.set(tiles.lastIndexOf(last), tile).getMemoryBytes();
    }
    memoryBytes += tile.getMemoryBytes();
    lastTilesByLength.put(termLength, tile);
    return tile;
  }

  /** Completes the index, and then verifies the candidates of one tile after another. */
  private final class Cursor extends TermCursor {
    private final AddressIterator source;
    private final int requiredTermCount;
    private final TermPattern.Fuzzy pattern;
    private final Predicate<BytesRef> isOmitted;
    private final TileMatcher matcher;
    private final LongArrayList candidateAddresses = new LongArrayList();
    private @Nullable Iterator<TermTile> remainingTiles;

    Cursor(
        AddressIterator source,
        int requiredTermCount,
        TermPattern.Fuzzy pattern,
        Predicate<BytesRef> isOmitted) {
      super(source);
      this.isOmitted = isOmitted;
      this.source = source;
      this.requiredTermCount = requiredTermCount;
      this.pattern = pattern;
      this.matcher = new TileMatcher(pattern);
    }

    @Override
    public Step advance() {
      if (termCount < requiredTermCount) {
        addTerms(source, requiredTermCount, isOmitted);
        return Step.NO_MATCH_YET;
      }
      if (candidateAddresses.isEmpty() && !matchNextTile()) {
        return Step.END;
      }
      for (int i = 0; i < MAX_TERMS_PER_STEP && !candidateAddresses.isEmpty(); i++) {
        BytesRef term = source.seekAddress(candidateAddresses.popLong());
        if (pattern.matchesTerm(term)) {
          return recordMatch(term);
        }
      }
      return Step.NO_MATCH_YET;
    }

    /** Returns false if no tile remains. */
    private boolean matchNextTile() {
      remainingTiles = remainingTiles != null ? remainingTiles : tiles.iterator();
      while (remainingTiles.hasNext()) {
        TermTile tile = remainingTiles.next();
        if (matcher.mayMatch(tile)) {
          matcher.findCandidates(tile, candidateAddresses);
          long sum = 0;
          for (int i = 0; i < candidateAddresses.size(); i++) {
            sum += source.touchAddress(candidateAddresses.getLong(i));
          }
          Prefetch.consume(sum);
          return true;
        }
      }
      return false;
    }
  }
}
