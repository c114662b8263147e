package com.kavra.search.benchmark.check;

import com.kavra.search.benchmark.workload.Filter;
import com.kavra.search.benchmark.workload.Listing;
import com.kavra.search.benchmark.workload.Search;
import com.kavra.search.benchmark.workload.Text;
import com.kavra.search.benchmark.workload.TextQuery;
import com.kavra.search.benchmark.workload.Vocabulary;
import java.util.function.Predicate;

/** Decides whether a listing matches a search by scanning its words. */
final class NaiveMatcher {
  private NaiveMatcher() {}

  static boolean matchesSearch(Search search, Listing listing) {
    for (Filter filter : search.filters()) {
      if (!filter.matchesListing(listing)) {
        return false;
      }
    }
    return switch (search.query()) {
      case TextQuery.Words query -> matchesWords(query, listing);
      case TextQuery.DescriptionInfix(String infix) ->
          containsWord(listing.description(), word -> word.contains(infix));
      case TextQuery.DescriptionPrefix(String prefix) ->
          containsWord(listing.description(), word -> word.startsWith(prefix));
      case TextQuery.MatchAll _ -> true;
    };
  }

  static boolean containsAllWords(Text text, Text words) {
    for (int position = 0; position < words.getLength(); position++) {
      if (text.countTerm(words.getTermId(position)) == 0) {
        return false;
      }
    }
    return true;
  }

  private static boolean containsAnyWord(Text text, Text words) {
    for (int position = 0; position < words.getLength(); position++) {
      if (text.countTerm(words.getTermId(position)) > 0) {
        return true;
      }
    }
    return false;
  }

  private static boolean matchesWords(TextQuery.Words query, Listing listing) {
    Text words = query.words();
    return switch (query.mode()) {
      case ALL_WORDS -> containsAllWords(listing.title(), words);
      case ANY_WORD -> containsAnyWord(listing.title(), words);
      case SEVERAL_FIELDS ->
          containsAllWords(listing.title(), words)
              || containsAllWords(listing.description(), words);
      case TITLE_PHRASE -> listing.title().countPhrase(words) > 0;
      case DESCRIPTION_PHRASE -> listing.description().countPhrase(words) > 0;
    };
  }

  private static boolean containsWord(Text text, Predicate<String> predicate) {
    for (int position = 0; position < text.getLength(); position++) {
      if (predicate.test(Vocabulary.getWord(text.getTermId(position)))) {
        return true;
      }
    }
    return false;
  }
}
