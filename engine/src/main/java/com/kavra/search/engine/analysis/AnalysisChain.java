package com.kavra.search.engine.analysis;

import java.io.Reader;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.Tokenizer;

/**
 * Character filters, a tokenizer and token filters, within the limits of an {@link ExpansionMeter}.
 */
final class AnalysisChain extends Analyzer {

  private final List<UnaryOperator<Reader>> charFilters;
  private final Supplier<Tokenizer> tokenizerFactory;
  private final List<UnaryOperator<TokenStream>> filters;
  private final Normalization normalization;

  /** The filters that suit a part of a word. */
  record Normalization(
      List<UnaryOperator<Reader>> charFilters, List<UnaryOperator<TokenStream>> filters) {}

  /**
   * @param normalizingFilters those of {@code filters} that suit a part of a word
   */
  AnalysisChain(
      List<UnaryOperator<Reader>> charFilters,
      Supplier<Tokenizer> tokenizerFactory,
      List<UnaryOperator<TokenStream>> filters,
      List<UnaryOperator<TokenStream>> normalizingFilters) {
    this(charFilters, tokenizerFactory, filters, new Normalization(List.of(), normalizingFilters));
  }

  AnalysisChain(
      List<UnaryOperator<Reader>> charFilters,
      Supplier<Tokenizer> tokenizerFactory,
      List<UnaryOperator<TokenStream>> filters,
      Normalization normalization) {
    this.normalization = normalization;
    this.charFilters = List.copyOf(charFilters);
    this.tokenizerFactory = tokenizerFactory;
    this.filters = List.copyOf(filters);
  }

  @Override
  protected Reader initReader(String fieldName, Reader text) {
    return applyCharFilters(charFilters, text);
  }

  @Override
  protected Reader initReaderForNormalization(String fieldName, Reader text) {
    return applyCharFilters(normalization.charFilters(), text);
  }

  @Override
  protected TokenStreamComponents createComponents(String fieldName) {
    Tokenizer tokenizer = tokenizerFactory.get();
    return new TokenStreamComponents(tokenizer, applyFilters(filters, tokenizer));
  }

  @Override
  protected TokenStream normalize(String fieldName, TokenStream stream) {
    return applyFilters(normalization.filters(), stream);
  }

  private static Reader applyCharFilters(List<UnaryOperator<Reader>> charFilters, Reader text) {
    Reader output = ExpansionMeter.getCurrent().startText(text);
    for (UnaryOperator<Reader> charFilter : charFilters) {
      output = ExpansionMeter.meterChars(charFilter.apply(output));
    }
    return output;
  }

  private static TokenStream applyFilters(
      List<UnaryOperator<TokenStream>> filters, TokenStream input) {
    TokenStream output = input;
    for (UnaryOperator<TokenStream> filter : filters) {
      output = filter.apply(ExpansionMeter.meterTokens(output));
    }
    return new FailureTranslatingFilter(ExpansionMeter.creditResult(output));
  }
}
