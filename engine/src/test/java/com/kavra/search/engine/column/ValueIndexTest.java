package com.kavra.search.engine.column;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ValueIndexTest {
  private static final int DOCUMENT_COUNT = 5_000;

  /** Updates arrive during the build, and until the index is discarded and built again. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void usableIndexListsEveryDocumentUnderItsSnapshotValue(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    UndoLog undoLog = new UndoLog();
    MutableColumn column = MutableColumn.createDense(undoLog, 0);
    for (int document = 0; document < DOCUMENT_COUNT; document++) {
      column.addFlatValue(document, random.nextLong(-1000, 1000));
    }
    List<NumericColumn> snapshots = new ArrayList<>();
    Set<ValueIndex> usedIndexes = new HashSet<>();
    for (int round = 0; round < 80; round++) {
      snapshots.add(column.openReader(undoLog.getPosition(), DOCUMENT_COUNT));
      for (int i = 0; i < 200; i++) {
        column.update(random.nextInt(DOCUMENT_COUNT), random.nextLong(-2000, 2000), 1);
      }
      NumericColumn snapshot = snapshots.get(random.nextInt(Math.max(0, round - 8), round + 1));
      ValueIndex index = snapshot.findValueIndex(DOCUMENT_COUNT, random.nextInt(4_000));
      if (index != null) {
        usedIndexes.add(index);
        assertThat(listDocumentsInTheirBucket(index, snapshot).cardinality())
            .as("round %d", round)
            .isEqualTo(DOCUMENT_COUNT);
        long minimum = random.nextLong(-2000, 2000);
        assertLookupListsMatches(index, snapshot, minimum, minimum + random.nextInt(60));
      }
    }
    assertThat(usedIndexes).hasSizeGreaterThan(1);
  }

  @Test
  void lookupOfAUniqueValueListsFewCandidates() {
    UndoLog undoLog = new UndoLog();
    MutableColumn column = MutableColumn.createDense(undoLog, 0);
    for (int document = 0; document < DOCUMENT_COUNT; document++) {
      column.addFlatValue(document, document * 1000L);
    }
    column.getValueIndex().buildIndex(DOCUMENT_COUNT);
    ValueIndex index = column.openReader(undoLog.getPosition(), DOCUMENT_COUNT).findLookupIndex();
    long[] values = {1_234_000, 3_456_000};

    assertThat(index.createLookup(values, values).listCandidates().toIntArray())
        .containsExactly(1234, 3456);
  }

  private static void assertLookupListsMatches(
      ValueIndex index, NumericColumn snapshot, long minimum, long maximum) {
    List<Integer> candidates =
        index.createLookup(new long[] {minimum}, new long[] {maximum}).listCandidates();
    assertThat(candidates)
        .containsAll(
            IntStream.range(0, DOCUMENT_COUNT)
                .filter(
                    document ->
                        snapshot.get(document) >= minimum && snapshot.get(document) <= maximum)
                .boxed()
                .toList());
  }

  private static BitSet listDocumentsInTheirBucket(ValueIndex index, NumericColumn snapshot) {
    BitSet documents = new BitSet();
    for (int bucket = 0; bucket < index.getBucketCount(); bucket++) {
      for (IntBuffer listed :
          List.of(index.getInitialDocuments(bucket), index.getUpdatedDocuments(bucket))) {
        while (listed.hasRemaining()) {
          int document = listed.get();
          if (index.findBucket(snapshot.get(document)) == bucket) {
            documents.set(document);
          }
        }
      }
    }
    return documents;
  }
}
