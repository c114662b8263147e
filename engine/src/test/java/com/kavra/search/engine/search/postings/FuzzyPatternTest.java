package com.kavra.search.engine.search.postings;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.automaton.ByteRunnable;
import org.junit.jupiter.api.Test;

class FuzzyPatternTest {
  private static final List<String> ALPHABET = List.of("a", "b", "é", "😀");

  @Test
  void matchesTheSameTermsAsLucenesAutomaton() {
    Random random = new Random(1);
    for (int i = 0; i < 200; i++) {
      TermPattern.Fuzzy fuzzy =
          new TermPattern.Fuzzy(
              generateText(random), random.nextInt(1, 3), random.nextInt(3), random.nextBoolean());
      ByteRunnable automaton =
          FuzzyQuery.getFuzzyAutomaton(
                  fuzzy.text(), fuzzy.maxEdits(), fuzzy.prefixLength(), fuzzy.transpositions())
              .getByteRunnable();
      for (int j = 0; j < 200; j++) {
        BytesRef term = new BytesRef(generateText(random));
        assertThat(fuzzy.matchesTerm(term))
            .as("%s against %s", fuzzy, term.utf8ToString())
            .isEqualTo(automaton.run(term.bytes, term.offset, term.length));
      }
    }
  }

  private static String generateText(Random random) {
    return random
        .ints(random.nextInt(1, 7), 0, ALPHABET.size())
        .mapToObj(ALPHABET::get)
        .collect(joining());
  }
}
