package com.kavra.search.engine.postings;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.postings.set.DocumentSet;
import com.kavra.search.engine.postings.set.GrowingSet;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class GrowingSetTest {
  @Test
  void viewsStayValidWhileTheSetTurnsDenseAndSparse() {
    SplittableRandom random = new SplittableRandom(1);
    GrowingSet set = new GrowingSet();
    IntArrayList members = new IntArrayList();
    Map<Integer, DocumentSet> viewsByMaxDocument = new HashMap<>();
    for (int document = 0; document < 200_000; document++) {
      if (random.nextInt(document % 100_000 / 200 == 10 ? 2 : 2_000) == 0) {
        members.add(document);
      }
      if (random.nextInt(300) == 0) {
        set.appendMembers(members.elements(), members.size(), document + 1);
        viewsByMaxDocument.computeIfAbsent(document + 1, set::createView);
        viewsByMaxDocument.computeIfAbsent(1 + random.nextInt(document + 1), set::createView);
      }
    }

    viewsByMaxDocument.forEach(
        (maxDocument, view) ->
            assertThat(PositionLists.listMembers(view))
                .isEqualTo(members.intStream().filter(member -> member < maxDocument).toArray()));
  }

  @Test
  void sparseSetTakesNoBitmapOfTheChunk() {
    GrowingSet set = new GrowingSet();
    set.appendMembers(IntStream.range(0, 100).map(i -> i * 4_000).toArray(), 100, 400_000);

    assertThat(set.createView(400_000).getMemoryBytes()).isLessThan(2_000);
  }
}
