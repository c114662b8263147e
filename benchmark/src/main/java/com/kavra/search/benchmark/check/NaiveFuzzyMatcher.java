package com.kavra.search.benchmark.check;

import com.google.common.base.Strings;
import com.kavra.search.benchmark.workload.Text;
import com.kavra.search.benchmark.workload.TextQuery;
import com.kavra.search.benchmark.workload.Vocabulary;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.stream.Collectors;

/** Compares the words of a fuzzy query with those of a text. Not thread-safe. */
final class NaiveFuzzyMatcher {
  private final TextQuery.FuzzyWords query;

  /** For each term id seen, a bit for each query word that it matches. */
  private final Int2IntMap wordMasksByTermId = new Int2IntOpenHashMap();

  NaiveFuzzyMatcher(TextQuery.FuzzyWords query) {
    this.query = query;
  }

  boolean matchesText(Text text) {
    int wordMask = 0;
    for (int position = 0; position < text.getLength(); position++) {
      wordMask |= getWordMask(text.getTermId(position));
    }
    return Integer.bitCount(wordMask) >= query.getRequiredWordCount();
  }

  /** Returns {@code text} with each matching word in {@code em} tags. */
  String highlightText(Text text) {
    return text.streamTermIds()
        .mapToObj(
            termId ->
                (getWordMask(termId) == 0 ? "%s" : "<em>%s</em>")
                    .formatted(Vocabulary.getWord(termId)))
        .collect(Collectors.joining(" "));
  }

  private int getWordMask(int termId) {
    return wordMasksByTermId.computeIfAbsent(termId, this::computeWordMask);
  }

  private int computeWordMask(int termId) {
    int wordMask = 0;
    for (String word : query.words()) {
      int maxEditCount = Math.min(2, word.length() / 3);
      String term = Vocabulary.getWord(termId);
      boolean isMatch =
          countAbsentLetters(word, term) <= maxEditCount && isWithinEdits(word, term, maxEditCount);
      wordMask = wordMask << 1 | (isMatch ? 1 : 0);
    }
    return wordMask;
  }

  /** Returns a cheap lower bound of the edits. */
  private static int countAbsentLetters(String word, String term) {
    int count = 0;
    for (int i = 0; i < word.length(); i++) {
      count += term.indexOf(word.charAt(i)) < 0 ? 1 : 0;
    }
    return count;
  }

  /** An edit inserts, deletes or replaces a letter, or swaps two adjacent ones. */
  private static boolean isWithinEdits(String left, String right, int editCount) {
    if (Math.abs(left.length() - right.length()) > editCount) {
      return false;
    }
    int start = Strings.commonPrefix(left, right).length();
    if (start == left.length() || start == right.length()) {
      return true;
    }
    String leftRest = left.substring(start + 1);
    String rightRest = right.substring(start + 1);
    return isWithinEdits(leftRest, rightRest, editCount - 1)
        || isWithinEdits(leftRest, right.substring(start), editCount - 1)
        || isWithinEdits(left.substring(start), rightRest, editCount - 1)
        || (leftRest.indexOf(right.charAt(start)) == 0
            && rightRest.indexOf(left.charAt(start)) == 0
            && isWithinEdits(leftRest.substring(1), rightRest.substring(1), editCount - 1));
  }
}
