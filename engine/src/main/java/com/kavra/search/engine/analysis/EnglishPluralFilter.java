package com.kavra.search.engine.analysis;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.KeywordAttribute;

/** The stemmer {@code plural_english}, which Lucene does not have. */
final class EnglishPluralFilter extends TokenFilter {
  private static final List<String> SIBILANT_SUFFIXES = List.of("xes", "sses", "shes", "ches");

  /** Plurals whose singular ends with an e, although their suffix suggests otherwise. */
  private static final List<String> EXCEPTIONS =
      Splitter.on(' ')
          .splitToList(
              "avalanches caches canoes cliches headaches heartaches moustaches mustaches oboes"
                  + " porsches quiches shoes tranches");

  private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
  private final KeywordAttribute keyword = addAttribute(KeywordAttribute.class);

  /** Whether the end of an exception, such as "aches", is one too. */
  private final boolean hasVersion3Rules;

  EnglishPluralFilter(TokenStream input, boolean hasVersion3Rules) {
    super(input);
    this.hasVersion3Rules = hasVersion3Rules;
  }

  @Override
  public boolean incrementToken() throws IOException {
    if (!input.incrementToken()) {
      return false;
    }
    if (!keyword.isKeyword()) {
      String singular = removePluralSuffix(term.toString());
      term.setEmpty().append(singular);
    }
    return true;
  }

  private boolean isException(String word) {
    return EXCEPTIONS.stream()
        .anyMatch(
            exception ->
                word.endsWith(exception) || (hasVersion3Rules && exception.endsWith(word)));
  }

  private String removePluralSuffix(String word) {
    int length = word.length();
    if (length < 3 || !word.endsWith("s") || word.endsWith("ss") || word.endsWith("us")) {
      return word;
    }
    if (length > 4 && word.endsWith("ies")) {
      return word.substring(0, length - 3) + "y";
    }
    boolean hasLongSuffix =
        (length > 3 && word.endsWith("oes"))
            || (length > 4 && SIBILANT_SUFFIXES.stream().anyMatch(word::endsWith));
    return word.substring(0, length - (hasLongSuffix && !isException(word) ? 2 : 1));
  }
}
