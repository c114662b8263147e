package com.kavra.search.engine.analysis;

import com.google.common.base.Ascii;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.miscellaneous.KeywordMarkerFilter;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;

/** Marks as keywords, which stemmers skip, the tokens whose stemming has no useful bound. */
final class StemmerInputLimit extends KeywordMarkerFilter {
  /** Twice the longest term that is indexed. The Brazilian stemmer takes quadratic time. */
  private static final int MAX_TOKEN_CHARS = 64 << 10;

  /** The Porter stemmer recurses once for each {@code y} of a run. */
  private static final String EXCESSIVE_PORTER_RUN = "y".repeat(1_001);

  private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
  private final boolean isPorter;

  private StemmerInputLimit(TokenStream input, boolean isPorter) {
    super(input);
    this.isPorter = isPorter;
  }

  /** Returns {@code filter}, with a limit on its input if {@code factoryName} is a stemmer's. */
  static UnaryOperator<TokenStream> limitInput(
      String factoryName, UnaryOperator<TokenStream> filter) {
    String name = Ascii.toLowerCase(factoryName);
    return name.endsWith("stem")
        ? stream -> filter.apply(new StemmerInputLimit(stream, name.equals("porterstem")))
        : filter;
  }

  @Override
  protected boolean isKeyword() {
    return term.length() > MAX_TOKEN_CHARS
        || (isPorter
            && term.length() >= EXCESSIVE_PORTER_RUN.length()
            && term.toString().contains(EXCESSIVE_PORTER_RUN));
  }
}
