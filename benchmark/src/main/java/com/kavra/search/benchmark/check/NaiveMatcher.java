package com.kavra.search.benchmark.check;

import com.kavra.search.benchmark.workload.Filter;
import com.kavra.search.benchmark.workload.Listing;
import com.kavra.search.benchmark.workload.Search;
import com.kavra.search.benchmark.workload.Text;
import com.kavra.search.benchmark.workload.TextQuery;
import com.kavra.search.benchmark.workload.Vocabulary;
import java.util.List;
import java.util.function.Predicate;

/** Decides whether a listing matches a search by scanning its words. Not thread-safe. */
final class NaiveMatcher {
  private final Search search;
  private final Predicate<Listing> queryPredicate;

  NaiveMatcher(Search search) {
    this.search = search;
    this.queryPredicate = createPredicate(search.query());
  }

  /** Returns whether {@code listing} counts in the facets. */
  boolean matchesQuery(Listing listing) {
    return matchesFilters(search.filters(), listing) && queryPredicate.test(listing);
  }

  boolean matchesPostFilters(Listing listing) {
    return matchesFilters(search.postFilters(), listing);
  }

  private static boolean matchesFilters(List<Filter> filters, Listing listing) {
    for (Filter filter : filters) {
      if (!filter.matchesListing(listing)) {
        return false;
      }
    }
    return true;
  }

  private static Predicate<Listing> createPredicate(TextQuery query) {
    return switch (query) {
      case TextQuery.Words words -> listing -> matchesWords(words, listing);
      case TextQuery.FuzzyWords words -> {
        NaiveFuzzyMatcher matcher = new NaiveFuzzyMatcher(words);
        yield listing ->
            matcher.matchesText(listing.title()) || matcher.matchesText(listing.description());
      }
      case TextQuery.TitleCompletion(Text words, String prefix) ->
          listing ->
              containsAllWords(listing.title(), words)
                  && containsWord(listing.title(), word -> word.startsWith(prefix));
      case TextQuery.DescriptionInfix(String infix) ->
          listing -> containsWord(listing.description(), word -> word.contains(infix));
      case TextQuery.DescriptionPrefix(String prefix) ->
          listing -> containsWord(listing.description(), word -> word.startsWith(prefix));
      case TextQuery.MatchAll _ -> _ -> true;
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
