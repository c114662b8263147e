package com.kavra.search.engine.search.highlight;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.kavra.search.engine.analysis.Token;
import com.kavra.search.model.search.Highlight;
import com.kavra.search.scheduler.CurrentTask;
import java.text.BreakIterator;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Cuts the values of one field of one hit into fragments around their matches. A fragment is as
 * many whole sentences as fit in the fragment size, or else whole words. Not thread-safe.
 */
final class Fragmenter {
  /** A builder has up to twice the capacity that it needs, and is then copied. */
  private static final long BYTES_PER_FORMATTED_CHAR = 3;

  private static final long MAX_ESCAPE_LENGTH = "&quot;".length();

  private static final double AVERAGE_SENTENCE_LENGTH = 87;

  private final Highlight.Field options;
  private final boolean keepsValuesWhole;
  private final boolean prefersRareTerms;
  private final List<Fragment> fragments = new ArrayList<>();
  private @Nullable String firstValue;
  private long reservedBytes;

  /** The matched terms and the length of all values, which count as joined by one char. */
  private final Multiset<String> matchedTerms = HashMultiset.create();

  private int fieldLength = -1;

  /**
   * A part of a value, with its matches in order. {@code fieldOffset} is its start in the joined
   * values.
   */
  private record Fragment(int fieldOffset, String value, int start, int end, List<Token> matches) {}

  private record ValueBoundaries(TextBoundaries sentences, TextBoundaries words) {}

  Fragmenter(Highlight.Field options, boolean isKeyword, boolean prefersRareTerms) {
    this.prefersRareTerms = prefersRareTerms;
    this.options = options;
    this.keepsValuesWhole = isKeyword || options.fragmentCount() == 0;
  }

  /** Adds the next value of the field, with its matches by ascending start offset. */
  void addValue(String value, List<Token> matches) {
    firstValue = firstValue == null && !value.isEmpty() ? value : firstValue;
    Supplier<ValueBoundaries> boundaries =
        Suppliers.memoize(
            () ->
                new ValueBoundaries(
                    new TextBoundaries(BreakIterator.getSentenceInstance(Locale.ROOT), value),
                    createWordBoundaries(value)));
    int previousEnd = 0;
    int matchIndex = 0;
    while (matchIndex < matches.size()) {
      CurrentTask.pollPreemption();
      Token first = matches.get(matchIndex);
      int start = keepsValuesWhole ? 0 : findStart(boundaries.get(), first, previousEnd);
      int end = keepsValuesWhole ? value.length() : findEnd(boundaries.get(), first, start);
      int firstIndex = matchIndex;
      do {
        matchIndex++;
      } while (matchIndex < matches.size() && matches.get(matchIndex).startOffset() < end);
      fragments.add(
          new Fragment(
              fieldLength + 1 + start, value, start, end, matches.subList(firstIndex, matchIndex)));
      previousEnd = end;
    }
    matches.forEach(match -> matchedTerms.add(match.term()));
    fieldLength += value.length() + 1;
  }

  /** Returns the formatted fragments that the options select. */
  List<String> selectFragments() {
    if (fragments.isEmpty()) {
      return firstValue == null || options.noMatchSize() == 0
          ? List.of()
          : List.of(
              escape(
                  firstValue
                      .substring(
                          0, createWordBoundaries(firstValue).findFollowing(options.noMatchSize()))
                      .strip()));
    }
    Stream<Fragment> best =
        fragments.stream()
            .sorted(Comparator.comparingDouble(this::computeScore).reversed())
            .limit(options.fragmentCount() == 0 ? Long.MAX_VALUE : options.fragmentCount());
    return (options.orderByScore()
            ? best
            : best.sorted(Comparator.comparingInt(Fragment::fieldOffset)))
        .map(this::format)
        .toList();
  }

  /** Returns the memory that {@link #selectFragments} has reserved. */
  long getReservedBytes() {
    return reservedBytes;
  }

  /**
   * Scores by BM25, with the field as a corpus of average sentences. Early fragments get a bonus.
   */
  private double computeScore(Fragment fragment) {
    double sentenceCount = 1 + fieldLength / AVERAGE_SENTENCE_LENGTH;
    double lengthNorm =
        1.2 * (0.25 + 0.75 * (fragment.end() - fragment.start()) / AVERAGE_SENTENCE_LENGTH);
    double score = 0;
    for (Multiset.Entry<String> term :
        HashMultiset.create(Lists.transform(fragment.matches(), Token::term)).entrySet()) {
      double idf =
          prefersRareTerms
              ? Math.log1p((sentenceCount + 0.5) / (matchedTerms.count(term.getElement()) + 0.5))
              : 1;
      score += idf * term.getCount() / (term.getCount() + lengthNorm);
    }
    return score * (1 + 1 / Math.log(AVERAGE_SENTENCE_LENGTH + fragment.fieldOffset()));
  }

  private int findStart(ValueBoundaries boundaries, Token match, int previousEnd) {
    int sentenceStart =
        Math.max(previousEnd, boundaries.sentences().findPreceding(match.startOffset()));
    int wordStart = match.startOffset() - options.fragmentSize();
    if (options.fragmentSize() == 0 || wordStart <= sentenceStart) {
      return Math.min(sentenceStart, match.startOffset());
    }
    return Math.max(sentenceStart, boundaries.words().findPreceding(wordStart));
  }

  private int findEnd(ValueBoundaries boundaries, Token match, int start) {
    TextBoundaries sentences = boundaries.sentences();
    int end = sentences.findFollowing(match.startOffset());
    if (options.fragmentSize() == 0) {
      return end;
    }
    if (end - start > options.fragmentSize()) {
      return Math.min(
          end,
          boundaries
              .words()
              .findFollowing(Math.max(start + options.fragmentSize(), match.startOffset() + 1)));
    }
    if (sentences.findPreceding(match.startOffset()) < start) {
      // The rest of a sentence that was cut is not joined with the next sentence.
      return end;
    }
    for (int next = sentences.findFollowing(end);
        next > end && next - start <= options.fragmentSize();
        next = sentences.findFollowing(end)) {
      end = next;
    }
    return end;
  }

  private String format(Fragment fragment) {
    long tagLength = (long) options.preTag().length() + options.postTag().length();
    reserveChars(fragment.matches().size() * tagLength);
    StringBuilder text = new StringBuilder();
    int position = fragment.start();
    List<Token> matches = fragment.matches();
    for (int index = 0; index < matches.size(); ) {
      int start = matches.get(index).startOffset();
      int end = matches.get(index++).endOffset();
      // Overlapping tokens, such as n-grams, share one pair of tags.
      while (index < matches.size() && matches.get(index).startOffset() < end) {
        end = Math.max(end, matches.get(index++).endOffset());
      }
      // A token of several words, such as a shingle, can pass the end of the fragment.
      end = Math.min(end, fragment.end());
      if (end > start) {
        text.append(escape(fragment.value().substring(position, start)))
            .append(options.preTag())
            .append(escape(fragment.value().substring(start, end)))
            .append(options.postTag());
        position = end;
      }
    }
    return text.append(escape(fragment.value().substring(position, fragment.end())))
        .toString()
        .strip();
  }

  private void reserveChars(long charCount) {
    CurrentTask.reserveMemory(charCount * BYTES_PER_FORMATTED_CHAR);
    reservedBytes += charCount * BYTES_PER_FORMATTED_CHAR;
  }

  private String escape(String text) {
    reserveChars((options.escapeHtml() ? MAX_ESCAPE_LENGTH : 1L) * text.length());
    return options.escapeHtml() ? Highlight.escapeHtmlText(text) : text;
  }

  private static TextBoundaries createWordBoundaries(String value) {
    return new TextBoundaries(BreakIterator.getWordInstance(Locale.ROOT), value);
  }
}
