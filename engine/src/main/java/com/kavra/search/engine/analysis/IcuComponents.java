package com.kavra.search.engine.analysis;

import static com.google.common.base.Preconditions.checkArgument;

import com.ibm.icu.text.FilteredNormalizer2;
import com.ibm.icu.text.Normalizer2;
import com.ibm.icu.text.UnicodeSet;
import java.io.Reader;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.icu.ICUFoldingFilter;
import org.apache.lucene.analysis.icu.ICUNormalizer2CharFilter;
import org.apache.lucene.analysis.icu.ICUNormalizer2Filter;
import org.apache.lucene.analysis.icu.segmentation.ICUTokenizer;

/** The components of OpenSearch's {@code analysis-icu} plugin. */
final class IcuComponents {
  private static final int MAX_EXPRESSION_LENGTH = 1000;

  private IcuComponents() {}

  static Analyzer createAnalyzer(ComponentParameters parameters) {
    parameters.checkSupported("method", "mode");
    Normalizer2 normalizer = getNormalizer(parameters, "method");
    return new AnalysisChain(
        List.of(reader -> normalizeChars(reader, normalizer)),
        ICUTokenizer::new,
        List.of(stream -> normalizeTokens(stream, ICUFoldingFilter.NORMALIZER)),
        List.of());
  }

  static Supplier<Tokenizer> createTokenizer(ComponentParameters parameters) {
    parameters.checkSupported();
    return ICUTokenizer::new;
  }

  static UnaryOperator<Reader> createCharFilter(ComponentParameters parameters) {
    Normalizer2 normalizer = createNormalizer(parameters);
    return reader -> normalizeChars(reader, normalizer);
  }

  static UnaryOperator<TokenStream> createFilter(ComponentParameters parameters) {
    Normalizer2 normalizer = createNormalizer(parameters);
    return stream -> normalizeTokens(stream, normalizer);
  }

  private static Reader normalizeChars(Reader reader, Normalizer2 normalizer) {
    return new ICUNormalizer2CharFilter(IcuInputLimiter.limitChars(reader, normalizer), normalizer);
  }

  private static TokenStream normalizeTokens(TokenStream stream, Normalizer2 normalizer) {
    return new ICUNormalizer2Filter(IcuInputLimiter.limitTokens(stream, normalizer), normalizer);
  }

  private static Normalizer2 createNormalizer(ComponentParameters parameters) {
    boolean isFolding = parameters.getType().equals("icu_folding");
    if (isFolding) {
      parameters.checkSupported("unicode_set_filter");
    } else {
      parameters.checkSupported("unicode_set_filter", "name", "mode");
    }
    Normalizer2 normalizer =
        isFolding ? ICUFoldingFilter.NORMALIZER : getNormalizer(parameters, "name");
    String pattern = parameters.getString("unicode_set_filter", "");
    try {
      checkArgument(
          pattern.length() <= MAX_EXPRESSION_LENGTH,
          "expected at most %s characters",
          MAX_EXPRESSION_LENGTH);
      return pattern.isEmpty()
          ? normalizer
          : new FilteredNormalizer2(normalizer, new UnicodeSet(pattern).freeze());
    } catch (IllegalArgumentException e) {
      throw parameters.createError("invalid [unicode_set_filter]: " + e.getMessage());
    }
  }

  private static Normalizer2 getNormalizer(ComponentParameters parameters, String key) {
    String form = parameters.getChoice(key, "nfkc_cf", "nfc", "nfkc");
    boolean composes = parameters.getChoice("mode", "compose", "decompose").equals("compose");
    return Normalizer2.getInstance(
        null, form, composes ? Normalizer2.Mode.COMPOSE : Normalizer2.Mode.DECOMPOSE);
  }
}
