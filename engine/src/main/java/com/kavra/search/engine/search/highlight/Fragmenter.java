package com.kavra.search.engine.search.highlight;

import com.google.common.html.HtmlEscapers;
import com.kavra.search.engine.analysis.Token;
import com.kavra.search.model.search.Highlight;
import com.kavra.search.scheduler.CurrentTask;
import java.text.BreakIterator;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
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

  private final Highlight.Field options;
  private final boolean keepsValuesWhole;
  private final List<Fragment> fragments = new ArrayList<>();
  private @Nullable String firstValue;
  private long reservedBytes;

  /** A part of a value, with its matches in order. */
  private record Fragment(int ordinal, String value, int start, int end, List<Token> matches) {
    /** Rewards distinct terms most, then repeated ones. */
    double computeScore() {
      return (double) matches.stream().map(Token::term).distinct().count()
          + 1
          - 1.0 / matches.size();
    }
  }

  Fragmenter(Highlight.Field options, boolean isKeyword) {
    this.options = options;
    this.keepsValuesWhole = isKeyword || options.fragmentCount() == 0;
  }

  /** Adds the next value of the field, with its matches by ascending start offset. */
  void addValue(String value, List<Token> matches) {
    firstValue = firstValue == null && !value.isEmpty() ? value : firstValue;
    int previousEnd = 0;
    int matchIndex = 0;
    while (matchIndex < matches.size()) {
      CurrentTask.pollPreemption();
      Token first = matches.get(matchIndex);
      int start = keepsValuesWhole ? 0 : findStart(value, first, previousEnd);
      int end = keepsValuesWhole ? value.length() : findEnd(value, first, start);
      int firstIndex = matchIndex;
      do {
        end = Math.max(end, matches.get(matchIndex++).endOffset());
      } while (matchIndex < matches.size() && matches.get(matchIndex).startOffset() < end);
      fragments.add(
          new Fragment(
              fragments.size(), value, start, end, matches.subList(firstIndex, matchIndex)));
      previousEnd = end;
    }
  }

  /** Returns the formatted fragments that the options select. */
  List<String> selectFragments() {
    if (fragments.isEmpty()) {
      return firstValue == null || options.noMatchSize() == 0
          ? List.of()
          : List.of(
              escape(
                  firstValue.substring(0, findWordEnd(firstValue, options.noMatchSize())).strip()));
    }
    Stream<Fragment> best =
        fragments.stream()
            .sorted(Comparator.comparingDouble(Fragment::computeScore).reversed())
            .limit(options.fragmentCount() == 0 ? Long.MAX_VALUE : options.fragmentCount());
    return (options.orderByScore() ? best : best.sorted(Comparator.comparingInt(Fragment::ordinal)))
        .map(this::format)
        .toList();
  }

  /** Returns the memory that {@link #selectFragments} has reserved. */
  long getReservedBytes() {
    return reservedBytes;
  }

  private int findStart(String value, Token match, int previousEnd) {
    BreakIterator sentences = createIterator(BreakIterator.getSentenceInstance(Locale.ROOT), value);
    int sentenceStart = Math.max(previousEnd, findPreceding(sentences, match.startOffset(), value));
    int wordStart = match.startOffset() - options.fragmentSize();
    if (options.fragmentSize() == 0 || wordStart <= sentenceStart) {
      return Math.min(sentenceStart, match.startOffset());
    }
    BreakIterator words = createIterator(BreakIterator.getWordInstance(Locale.ROOT), value);
    return Math.max(sentenceStart, findPreceding(words, wordStart, value));
  }

  private int findEnd(String value, Token match, int start) {
    BreakIterator sentences = createIterator(BreakIterator.getSentenceInstance(Locale.ROOT), value);
    int end =
        match.startOffset() < value.length()
            ? sentences.following(match.startOffset())
            : value.length();
    if (options.fragmentSize() == 0) {
      return end;
    }
    if (end - start > options.fragmentSize()) {
      return Math.min(
          end, findWordEnd(value, Math.max(start + options.fragmentSize(), match.startOffset())));
    }
    for (int next = sentences.next();
        next != BreakIterator.DONE && next - start <= options.fragmentSize();
        next = sentences.next()) {
      end = next;
    }
    return end;
  }

  private String format(Fragment fragment) {
    long tagLength = (long) options.preTag().length() + options.postTag().length();
    reserveChars(fragment.matches().size() * tagLength);
    StringBuilder text = new StringBuilder();
    int position = fragment.start();
    for (Token match : fragment.matches()) {
      if (match.endOffset() > position) {
        int matchStart = Math.max(position, match.startOffset());
        text.append(escape(fragment.value().substring(position, matchStart)))
            .append(options.preTag())
            .append(escape(fragment.value().substring(matchStart, match.endOffset())))
            .append(options.postTag());
        position = match.endOffset();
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
    return options.escapeHtml()
        ? HtmlEscapers.htmlEscaper().escape(text).replace("&#39;", "&#x27;").replace("/", "&#x2F;")
        : text;
  }

  /** Returns the first word boundary after {@code offset}, or the end of {@code value}. */
  private static int findWordEnd(String value, int offset) {
    return offset >= value.length()
        ? value.length()
        : createIterator(BreakIterator.getWordInstance(Locale.ROOT), value).following(offset);
  }

  /** Returns the last boundary at or before {@code offset}. */
  private static int findPreceding(BreakIterator boundaries, int offset, String value) {
    return offset >= value.length()
        ? value.length()
        : Math.max(0, boundaries.preceding(offset + 1));
  }

  private static BreakIterator createIterator(BreakIterator iterator, String value) {
    iterator.setText(value);
    return iterator;
  }
}
