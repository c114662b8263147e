package com.kavra.search.engine.column;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.set.DocumentSet;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SortedPrefixTest {
  private static final int DOCUMENT_COUNT = 64_000;

  private final UndoLog undoLog = new UndoLog();
  private final MutableColumn column = MutableColumn.createDense(undoLog, 0);
  private final int[] members = IntStream.range(0, DOCUMENT_COUNT / 4).map(i -> 4 * i).toArray();
  private final DocumentSet set =
      DocumentSet.fromSortedArray(members, members.length, DOCUMENT_COUNT);

  /** Updates arrive around each build, some of them overrun the log, and snapshots lag behind. */
  @ParameterizedTest
  @CsvSource({"100, false", "100, true", "1000000, false", "9223372036854775807, true"})
  void cursorListsEveryMemberBetweenItsFirstAndItsNextKey(long maxValue, boolean isDescending) {
    SplittableRandom random = new SplittableRandom(maxValue);
    for (int document = 0; document < DOCUMENT_COUNT; document++) {
      column.addFlatValue(document, random.nextLong(-maxValue, maxValue));
    }
    List<NumericColumn> snapshots = new ArrayList<>();
    SortedPrefix prefix = null;
    int servedCount = 0;
    int roundCount = 150;
    for (int round = 0; round < roundCount; round++) {
      snapshots.add(column.openReader(undoLog.getPosition(), DOCUMENT_COUNT));
      SortedPrefixBuilder builder =
          new SortedPrefixBuilder(set, column.obtainUpdateLog(DOCUMENT_COUNT), isDescending);
      boolean isBuildDue = prefix == null || prefix.isStale(members.length);
      for (int i = round % 40 == 39 ? 5_000 : 100; i > 0; i--) {
        int document = random.nextInt(random.nextBoolean() ? 40 : DOCUMENT_COUNT);
        column.update(document, random.nextLong(-maxValue, maxValue), 1);
      }
      prefix = isBuildDue ? builder.advance(Scratch.acquireForThread()) : prefix;
      NumericColumn snapshot = snapshots.get(random.nextInt(Math.max(0, round - 4), round + 1));
      SortedPrefix.Cursor cursor = prefix.openCursor(snapshot, () -> set);
      if (cursor != null) {
        assertListsMembers(cursor, snapshot, isDescending ? -1 : 0, random);
        servedCount++;
      }
    }
    assertThat(servedCount).isStrictlyBetween(roundCount / 2, roundCount);
  }

  private void assertListsMembers(
      SortedPrefix.Cursor cursor, NumericColumn snapshot, long inversion, SplittableRandom random) {
    long[] keys =
        Arrays.stream(members).mapToLong(member -> snapshot.get(member) ^ inversion).toArray();
    long firstKey =
        Arrays.stream(keys).sorted().skip(random.nextInt(3) * 200L).findFirst().orElseThrow();
    cursor.skipBelow(firstKey);
    IntArrayList listed = new IntArrayList();
    for (int i = random.nextInt(1, 80); i > 0 && cursor.hasMore(); i--) {
      cursor.readBucket(listed);
    }
    IntOpenHashSet listedSet = new IntOpenHashSet(listed);
    assertThat(
            IntStream.range(0, keys.length)
                .filter(i -> keys[i] >= firstKey && keys[i] < cursor.getNextKey())
                .map(i -> members[i])
                .filter(member -> !listedSet.contains(member)))
        .isEmpty();
  }
}
