package com.kavra.search.engine.analysis;

import java.io.Reader;
import com.kavra.search.model.ErrorType;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.core.KeywordTokenizer;
import org.apache.lucene.analysis.core.LetterTokenizer;
import org.apache.lucene.analysis.core.WhitespaceTokenizer;
import org.apache.lucene.analysis.standard.StandardTokenizer;
/** Character filters, a tokenizer and token filters. */
final class AnalysisChain extends Analyzer {
  private final List<UnaryOperator<Reader>> charFilters;
  private final Supplier<Tokenizer> tokenizerFactory;
  private final List<UnaryOperator<TokenStream>> filters;

  AnalysisChain(List<UnaryOperator<Reader>> charFilters, Supplier<Tokenizer> tokenizerFactory, List<UnaryOperator<TokenStream>> filters) {
    this.charFilters = List.copyOf(charFilters);
    this.tokenizerFactory = tokenizerFactory;
    this.filters = List.copyOf(filters);
  }

  @Override
  protected Reader initReader(String fieldName, Reader text) {
    Reader reader = text;
    for (UnaryOperator<Reader> charFilter : charFilters) {
      reader = charFilter.apply(reader);
    }
    return reader;
  }

  @Override
  protected TokenStreamComponents createComponents(String fieldName) {
    Tokenizer tokenizer = tokenizerFactory.get();
    TokenStream stream = tokenizer;
    for (UnaryOperator<TokenStream> filter : filters) {
      stream = filter.apply(stream);
    }
    return new TokenStreamComponents(tokenizer, stream);
  }
}
