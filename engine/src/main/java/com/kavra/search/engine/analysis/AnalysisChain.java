package com.kavra.search.engine.analysis;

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

/** A tokenizer followed by token filters. */
final class AnalysisChain extends Analyzer {
  private final Supplier<Tokenizer> tokenizerFactory;
  private final List<UnaryOperator<TokenStream>> filters;

  AnalysisChain(String tokenizerName, List<UnaryOperator<TokenStream>> filters) {
    this.tokenizerFactory =
        switch (tokenizerName) {
          case "standard" -> StandardTokenizer::new;
          case "whitespace" -> WhitespaceTokenizer::new;
          case "keyword" -> KeywordTokenizer::new;
          case "letter" -> LetterTokenizer::new;
          default ->
              throw ErrorType.ILLEGAL_ARGUMENT.createException(
                  "unsupported tokenizer [%s]; expected standard, whitespace, keyword or letter",
                  tokenizerName);
        };
    this.filters = List.copyOf(filters);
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

  @Override
  public int getPositionIncrementGap(String fieldName) {
    return TextAnalyzer.POSITION_GAP;
  }
}
