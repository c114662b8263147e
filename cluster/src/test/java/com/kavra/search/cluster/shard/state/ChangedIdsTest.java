package com.kavra.search.cluster.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import java.util.List;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ChangedIdsTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 50, 2000})
  void agreesWithASortedMapThroughCompactions(int idCount) {
    SplittableRandom random = new SplittableRandom(idCount);
    SortedMap<Long, String> expected = new TreeMap<>();
    ChangedIds changes = new ChangedIds();
    assertThat(changes.getChanges(0)).isEmpty();

    for (long sequenceNumber = 0; sequenceNumber < 10_000; sequenceNumber += random.nextInt(1, 4)) {
      int number = random.nextInt(idCount);
      String id = number + "é😀".repeat(number % 3);
      boolean isNew = !expected.values().remove(id);
      expected.put(sequenceNumber, id);

      assertThat(changes.addChange(id, sequenceNumber)).isEqualTo(isNew);
      changes = changes.compactIfWasteful();

      long first = random.nextLong(sequenceNumber + 2);
      assertThat(ImmutableList.copyOf(changes.getChanges(first)))
          .isEqualTo(List.copyOf(expected.tailMap(first).entrySet()));
      assertThat(changes.getIdCount()).isEqualTo(expected.size());
      assertThat(changes.getLastSequenceNumber()).isEqualTo(sequenceNumber);
    }
  }
}
