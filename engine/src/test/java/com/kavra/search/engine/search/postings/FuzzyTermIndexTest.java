package com.kavra.search.engine.search.postings;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.engine.search.statistics.CountTable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares the index, through a statistics table, with a test of every term. */
class FuzzyTermIndexTest {
  /** The first two have the same character class. */
  private static final List<String> ALPHABET = List.of("a", "A", "b", "é", "😀");

  private final Random random = new Random(1);

  /** Short terms; more terms of one length than a tile holds; more positions than it indexes. */
  @ParameterizedTest
  @CsvSource({"0, 0, 8, 5000, 300", "0, 7, 8, 30000, 40", "21, 0, 7, 2000, 100"})
  void findsExactlyTheTermsOfThePattern(
      int prefixLength, int minLength, int maxLength, int termCount, int patternCount) {
    String prefix = "b".repeat(prefixLength);
    SortedMap<BytesRef, Long> counts = new TreeMap<>();
    for (int i = 0; i < termCount; i++) {
      counts.put(
          new BytesRef(prefix + generateText(minLength, maxLength)), random.nextLong(1, 1000));
    }
    CountTable.Builder builder = new CountTable.Builder();
    counts.forEach((term, count) -> builder.addTerm("title", term, count));
    CountTable table = builder.build();
    List<TermPattern.Fuzzy> patterns =
        Stream.generate(
                () ->
                    new TermPattern.Fuzzy(
                        prefix + generateText(Math.max(1, minLength - 2), maxLength + 2),
                        random.nextInt(1, 3),
                        random.nextInt(3) == 0 ? random.nextInt(5) : 0,
                        random.nextBoolean()))
            .limit(patternCount)
            .toList();

    // In parallel, so that several cursors build the index.
    patterns.parallelStream().forEach(pattern -> assertExpansions(table, counts, pattern));
  }

  private static void assertExpansions(
      CountTable table, Map<BytesRef, Long> counts, TermPattern.Fuzzy pattern) {
    Map<String, Long> expected = new HashMap<>();
    counts.forEach(
        (term, count) -> {
          if (pattern.matchesTerm(term)) {
            expected.put(term.utf8ToString(), count);
          }
        });
    assertThat(table.listFrequencies("title", pattern)).as("%s", pattern).isEqualTo(expected);
    assertThat(
            table.getValue(
                new StatisticsKey(StatisticsKey.Kind.FUZZY_FREQUENCY, "title", "", pattern)))
        .as("%s", pattern)
        .isEqualTo(expected.values().stream().reduce(1L, Math::max));
  }

  private String generateText(int minLength, int maxLength) {
    return random
        .ints(random.nextInt(minLength, maxLength), 0, ALPHABET.size())
        .mapToObj(ALPHABET::get)
        .collect(joining());
  }
}
