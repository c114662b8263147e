package com.kavra.search.engine.search.match;

import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.batch.BatchConsumer;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.set.BlockSet;
import com.kavra.search.engine.postings.set.DocumentSet;
import com.kavra.search.engine.postings.set.Window;
import com.kavra.search.engine.search.nested.ElementJoin;
import com.kavra.search.engine.search.nested.ElementLeaf;
import com.kavra.search.model.mapping.NestedLevels;
import com.kavra.search.scheduler.CurrentTask;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.Arrays;

/**
 * The parents that have a matching element. A probe tests the elements of each parent, and an
 * enumeration lists the matching elements, so whichever side is more selective leads.
 */
public final class ParentMatcher extends Matcher {
  /** The cost of getting from a parent to one element, or back. */
  private static final float JOIN_NANOS = 2;

  private static final int BLOCKS_PER_POLL = 21;

  private final Matcher elements;
  private final ElementJoin join;
  private final BlockSet elementBlocks;

  private ParentMatcher(
      Matcher elements, ElementJoin join, float elementsPerParent, float scanNanos) {
    super(
        1 - (float) Math.exp(-elements.getDensity() * elementsPerParent),
        elementsPerParent * (elements.getProbeNanos() + JOIN_NANOS),
        scanNanos / (1 + BlockSet.getBlock(join.getParentCount())));
    this.elements = elements;
    this.join = join;
    this.elementBlocks = BlockSet.coverLeaf(join.getElementCount());
  }

  /** Returns the parents of {@code elements}. */
  public static Matcher matchParents(Matcher elements, ElementJoin join) {
    return matchParents(elements, join, StepCursor.STEP_NANOS / 8);
  }

  private static Matcher matchParents(Matcher elements, ElementJoin join, float maxListingNanos) {
    int elementCount = join.getElementCount();
    if (elements == NONE || elementCount == 0) {
      return NONE;
    }
    float scanNanos = new StepCursor(elementCount).estimateNanos(elements, JOIN_NANOS);
    // As a set, a few parents have a summary, which spares the other clauses most blocks.
    return scanNanos <= maxListingNanos
        ? listParents(elements, join)
        : new ParentMatcher(
            elements, join, (float) elementCount / join.getParentCount(), scanNanos);
  }

  /** Like {@link #matchParents(Matcher, ElementJoin)}, for a matcher that is soon replaced. */
  public static Matcher matchParentsLazily(Matcher elements, ElementJoin join) {
    return matchParents(elements, join, 0);
  }

  /** Returns the elements of {@code parents}. */
  public static Matcher matchElements(Matcher parents, ElementJoin join) {
    if (join.getElementCount() == 0) {
      return NONE;
    }
    if (parents == ALL || parents == NONE) {
      return parents;
    }
    return new ProbeMatcher(parents.getDensity(), parents.getProbeNanos() + JOIN_NANOS) {
      @Override
      public int retain(int[] documents, int count, Scratch scratch) {
        return retainByFlags(documents, count, scratch);
      }

      @Override
      void flagMatches(int[] documents, int count, int[] flags, Scratch scratch) {
        int[] batchParents = scratch.borrowInts();
        join.gatherParents(documents, count, batchParents);
        parents.flagMatches(batchParents, count, flags, scratch);
        scratch.release(batchParents);
      }
    };
  }

  /** Returns {@code documents}, or their elements if {@code leaf} is a nested level. */
  public static Matcher matchInLevel(Matcher documents, Leaf leaf) {
    return leaf instanceof ElementLeaf
        ? matchElements(documents, ElementLeaf.joinFrom(NestedLevels.ROOT, leaf))
        : documents;
  }

  private static Matcher listParents(Matcher elements, ElementJoin join) {
    IntOpenHashSet parents = new IntOpenHashSet();
    elements.scan(
        BlockSet.coverLeaf(join.getElementCount()),
        Scratch.getForThread(),
        (batch, count) -> {
          for (int i = 0; i < count; i++) {
            parents.add(join.getParent(batch[i]));
          }
        });
    int[] sorted = parents.toIntArray();
    Arrays.sort(sorted);
    return SetMatcher.matchSet(
        DocumentSet.fromSortedArray(sorted, sorted.length, join.getParentCount()),
        join.getParentCount());
  }

  @Override
  public int retain(int[] documents, int count, Scratch scratch) {
    return retainByFlags(documents, count, scratch);
  }

  @Override
  public void mark(int[] documents, int count, int[] marks, Scratch scratch) {
    markByFlags(documents, count, marks, scratch);
  }

  @Override
  void flagMatches(int[] documents, int count, int[] flags, Scratch scratch) {
    Arrays.fill(flags, 0, count, 0);
    int[] matchIndexes = scratch.borrowInts();
    join.visitElements(
        documents,
        count,
        scratch,
        (batch, batchIndexes, size) -> {
          for (int i = elements.findMatches(batch, size, matchIndexes, scratch) - 1; i >= 0; i--) {
            flags[batchIndexes[matchIndexes[i]]] = 1;
          }
        });
    scratch.release(matchIndexes);
  }

  @Override
  void fillWords(Window window, long[] words, Scratch scratch) {
    Arrays.fill(words, 0, window.getWordCount(), 0);
    for (int run = 0; run < window.getRunCount(); run++) {
      int firstElement = join.getStart(window.getRunStart(run));
      int elementLimit = join.getStart(window.getRunEnd(run));
      int wordOffset = window.getRunFirstWord(run) - (window.getRunStart(run) >>> 6);
      BatchConsumer parentSetter =
          (batch, count) -> {
            for (int i = 0; i < count; i++) {
              if (batch[i] >= firstElement && batch[i] < elementLimit) {
                int parent = join.getParent(batch[i]);
                words[wordOffset + (parent >>> 6)] |= 1L << parent;
              }
            }
          };
      int blockLimit = Math.ceilDiv(elementLimit, BlockSet.BLOCK_DOCUMENTS);
      for (int block = BlockSet.getBlock(firstElement);
          block < blockLimit;
          block += BLOCKS_PER_POLL) {
        CurrentTask.pollPreemption();
        elements.scan(
            elementBlocks.selectRange(block, Math.min(blockLimit, block + BLOCKS_PER_POLL)),
            scratch,
            parentSetter);
      }
    }
  }

  @Override
  void andWords(Window window, long[] words, Scratch scratch) {
    int wordCount = window.getWordCount();
    float scanNanos = getWordNanos() * wordCount * Long.SIZE / BlockSet.BLOCK_DOCUMENTS;
    if (DocumentSet.countBits(words, wordCount) * getProbeNanos() < scanNanos) {
      clearMismatches(window, words, words, scratch);
    } else {
      super.andWords(window, words, scratch);
    }
  }
}
