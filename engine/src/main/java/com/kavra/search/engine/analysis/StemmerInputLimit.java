package com.kavra.search.engine.analysis;

import java.io.IOException;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.jspecify.annotations.Nullable;

/**
 * Hides a token from a stemmer or a normalization whose work on it has no useful bound. The filter
 * sees an empty term, and the token continues unchanged.
 */
final class StemmerInputLimit extends TokenFilter {
  /** Twice the longest term that is indexed. Many of these filters take quadratic time. */
  private static final int MAX_TOKEN_CHARS = 64 << 10;

  /** The Porter stemmer recurses once for each {@code y} of a run. */
  private static final String EXCESSIVE_PORTER_RUN = "y".repeat(1_001);

  /** Each of these turns one token into one token. */
  private static final Pattern LIMITED_FACTORY =
      Pattern.compile(
          "(?i).*(stem|normalization)|snowballPorter|scandinavianFolding|cjkWidth|decimalDigit|turkishLowercase");

  private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
  private final boolean isPorter;
  private @Nullable String hiddenTerm;

  private StemmerInputLimit(TokenStream input, boolean isPorter) {
    super(input);
    this.isPorter = isPorter;
  }

  /** Returns {@code filter}, with a limit on its input if its {@code factoryName} needs one. */
  static UnaryOperator<TokenStream> limitInput(
      String factoryName, UnaryOperator<TokenStream> filter) {
    if (!LIMITED_FACTORY.matcher(factoryName).matches()) {
      return filter;
    }
    return stream -> {
      StemmerInputLimit limit =
          new StemmerInputLimit(stream, factoryName.equalsIgnoreCase("porterStem"));
      return limit.new TermRestorer(filter.apply(limit));
    };
  }

  @Override
  public boolean incrementToken() throws IOException {
    hiddenTerm = null;
    if (!input.incrementToken()) {
      return false;
    }
    if (term.length() > MAX_TOKEN_CHARS
        || (isPorter
            && term.length() >= EXCESSIVE_PORTER_RUN.length()
            && term.toString().contains(EXCESSIVE_PORTER_RUN))) {
      hiddenTerm = term.toString();
      term.setEmpty();
    }
    return true;
  }

  private final class TermRestorer extends TokenFilter {
    TermRestorer(TokenStream input) {
      super(input);
    }

    @Override
    public boolean incrementToken() throws IOException {
      boolean hasToken = input.incrementToken();
      if (hiddenTerm != null) {
        term.setEmpty().append(hiddenTerm);
        hiddenTerm = null;
      }
      return hasToken;
    }
  }
}
