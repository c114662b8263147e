package com.kavra.search.engine.column;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.set.BlockSet;
import com.kavra.search.engine.postings.set.Window;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RangeIndexTest {
  private static final int DOCUMENT_COUNT = 5_000;
  private static final int WORD_COUNT = Math.ceilDiv(DOCUMENT_COUNT, Long.SIZE);

  /** Updates arrive during the build, and until the index is replaced. Snapshots lag behind. */
  @ParameterizedTest
  @CsvSource({"1, true", "2, false", "3, true", "4, false"})
  void certainDocumentsMatchTheirSnapshotValue(long seed, boolean isDense) {
    SplittableRandom random = new SplittableRandom(seed);
    UndoLog undoLog = new UndoLog();
    MutableColumn column = MutableColumn.createDense(undoLog, 0);
    int step = isDense ? 1 : 2;
    for (int document = 0; document < DOCUMENT_COUNT; document += step) {
      column.addFlatValue(document, drawValue(random, 1000));
    }
    List<NumericColumn> snapshots = new ArrayList<>();
    Set<RangeIndex> usedIndexes = new HashSet<>();
    for (int round = 0; round < 400; round++) {
      snapshots.add(column.openReader(undoLog.getPosition(), DOCUMENT_COUNT));
      for (int i = 0; i < 10; i++) {
        column.update(random.nextInt(DOCUMENT_COUNT / step) * step, drawValue(random, 2000), 1);
      }
      NumericColumn snapshot = snapshots.get(random.nextInt(Math.max(0, round - 8), round + 1));
      RangeIndex index = snapshot.findRangeIndex(DOCUMENT_COUNT, random.nextInt(4_000));
      if (index != null) {
        usedIndexes.add(index);
        long first = drawValue(random, 2000);
        long second = drawValue(random, 2000);
        verifySelection(index, snapshot, Math.min(first, second), Math.max(first, second));
      }
    }
    assertThat(usedIndexes).hasSizeGreaterThan(1);
  }

  /** Two values are frequent, and two are the extremes of the type. */
  private static long drawValue(SplittableRandom random, int bound) {
    return switch (random.nextInt(12)) {
      case 0, 1, 2 -> 0;
      case 3, 4 -> 1;
      case 5 -> bound > 1000 ? NumericColumn.ABSENT + 1 : 2;
      case 6 -> bound > 1000 ? Long.MAX_VALUE : 2;
      default -> random.nextLong(-bound, bound);
    };
  }

  private static void verifySelection(
      RangeIndex index, NumericColumn snapshot, long minimum, long maximum) {
    long[] words = new long[WORD_COUNT];
    long[] uncertain = new long[WORD_COUNT];
    Arrays.fill(words, -1L);
    Window window = new Window(BlockSet.coverLeaf(DOCUMENT_COUNT));
    window.moveToNext();
    window.clearExcessBits(words);
    long[] certain = words.clone();
    RangeIndex.Selection selection = index.selectRange(minimum, maximum, snapshot.isDense());
    selection.intersectWords(window, words, uncertain, Scratch.acquireForThread());
    selection.retainCertainWords(window, certain, Scratch.acquireForThread());
    assertThat(certain)
        .isEqualTo(
            IntStream.range(0, WORD_COUNT).mapToLong(i -> words[i] & ~uncertain[i]).toArray());
    BitSet expected = new BitSet();
    for (int document = 0; document < DOCUMENT_COUNT; document++) {
      expected.set(
          document, snapshot.get(document) >= minimum && snapshot.get(document) <= maximum);
    }
    BitSet actual = BitSet.valueOf(words).get(0, DOCUMENT_COUNT);
    BitSet.valueOf(uncertain).stream()
        .filter(document -> !expected.get(document))
        .forEach(actual::clear);
    assertThat(actual).as("range %d to %d", minimum, maximum).isEqualTo(expected);
  }
}
