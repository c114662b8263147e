package com.kavra.search.engine.search.suggest;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.search.Suggestion;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The corrections of {@code text}, which is one word or all of the requested text. */
public record SuggestionEntry(String text, int offset, int length, List<Correction> corrections) {
  /**
   * One correction.
   *
   * @param frequency for a word, the documents that have it
   * @param highlighted for a phrase, the text with its changes marked, if that was requested
   */
  public record Correction(
      String text, float score, long frequency, @Nullable String highlighted) {}

  /** Returns the results of one suggestion in two indices as one. */
  public static List<SuggestionEntry> mergeEntries(
      Suggestion suggestion, List<SuggestionEntry> left, List<SuggestionEntry> right) {
    if (!Lists.transform(left, SuggestionEntry::text)
        .equals(Lists.transform(right, SuggestionEntry::text))) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "the indices analyze the text of suggestion [%s] differently", suggestion.name());
    }
    return Streams.zip(
            left.stream(),
            right.stream(),
            (first, second) -> first.addCorrections(suggestion, second))
        .toList();
  }

  /** Returns the best {@code size} of {@code corrections}, in order. */
  static List<Correction> selectBest(
      Stream<Correction> corrections, int size, boolean sortsByFrequency) {
    Comparator<Correction> byScore = Comparator.comparingDouble(Correction::score);
    Comparator<Correction> byFrequency = Comparator.comparingLong(Correction::frequency);
    return corrections
        .sorted(
            (sortsByFrequency
                    ? byFrequency.thenComparing(byScore)
                    : byScore.thenComparing(byFrequency))
                .reversed()
                .thenComparing(Correction::text))
        .limit(size)
        .toList();
  }

  private SuggestionEntry addCorrections(Suggestion suggestion, SuggestionEntry other) {
    Map<String, Correction> correctionsByText =
        Stream.concat(corrections.stream(), other.corrections.stream())
            .collect(
                Collectors.toMap(
                    Correction::text,
                    Function.identity(),
                    (left, right) ->
                        new Correction(
                            left.text,
                            Math.max(left.score, right.score),
                            left.frequency + right.frequency,
                            left.highlighted)));
    int size =
        suggestion.phrase() != null ? suggestion.phrase().size() : suggestion.candidates().size();
    return new SuggestionEntry(
        text,
        offset,
        length,
        selectBest(
            correctionsByText.values().stream(), size, suggestion.candidates().sortsByFrequency()));
  }
}
