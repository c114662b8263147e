package com.kavra.search.engine.search.highlight;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.text.BreakIterator;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class TextBoundariesTest {
  private static final List<String> PARTS =
      List.of(
          "lamp ",
          "Desk ",
          "old. The ",
          "new! ",
          "3.5 kg, ",
          "it's ",
          "what? So ",
          "\n",
          "机。",
          "e.g. x ");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void boundariesEqualThoseOfTheIterator(boolean isSentence) {
    SplittableRandom random = new SplittableRandom(1);
    BreakIterator expected =
        isSentence
            ? BreakIterator.getSentenceInstance(Locale.ROOT)
            : BreakIterator.getWordInstance(Locale.ROOT);
    for (int round = 0; round < 300; round++) {
      String text = random.ints(12, 0, PARTS.size()).mapToObj(PARTS::get).collect(joining());
      TextBoundaries boundaries = new TextBoundaries((BreakIterator) expected.clone(), text);
      for (int offset : random.ints(20, 0, text.length()).toArray()) {
        expected.setText(text);
        assertThat(boundaries.findFollowing(offset))
            .as("after %d of %s", offset, text)
            .isEqualTo(expected.following(offset));
        assertThat(boundaries.findPreceding(offset))
            .as("before %d of %s", offset, text)
            .isEqualTo(expected.preceding(offset + 1));
      }
    }
  }
}
