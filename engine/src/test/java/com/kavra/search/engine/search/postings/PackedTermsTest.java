package com.kavra.search.engine.search.postings;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PackedTermsTest {
  /** The last two have opposite orders in UTF-8 and in UTF-16. */
  private static final List<String> CHARACTERS = List.of("\0", "a", "b", "é", "ｱ", "😀");

  @ParameterizedTest(name = "{0} terms")
  @ValueSource(ints = {0, 1, 2, 50, 5000})
  void termsAreDistinctAndInTheOrderOfTheirBytes(int termCount) {
    SplittableRandom random = new SplittableRandom(termCount);
    List<String> terms = Stream.generate(() -> generateTerm(random)).limit(termCount).toList();
    List<BytesRef> expected = terms.stream().map(BytesRef::new).sorted().distinct().toList();

    assertThat(PackedTerms.sortDistinct(terms)).isEqualTo(expected).hasSameHashCodeAs(expected);
  }

  private static String generateTerm(SplittableRandom random) {
    return random
        .ints(random.nextInt(6), 0, CHARACTERS.size())
        .mapToObj(CHARACTERS::get)
        .collect(Collectors.joining());
  }
}
