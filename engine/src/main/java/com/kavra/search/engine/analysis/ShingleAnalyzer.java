package com.kavra.search.engine.analysis;

import java.io.Reader;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.AnalyzerWrapper;
import org.apache.lucene.analysis.shingle.FixedShingleFilter;

/** Joins each run of {@code shingleSize} tokens of another analyzer into one token. */
final class ShingleAnalyzer extends AnalyzerWrapper {
  private final Analyzer analyzer;
  private final int shingleSize;

  ShingleAnalyzer(Analyzer analyzer, int shingleSize) {
    super(GLOBAL_REUSE_STRATEGY);
    this.analyzer = analyzer;
    this.shingleSize = shingleSize;
  }

  @Override
  protected Analyzer getWrappedAnalyzer(String fieldName) {
    return analyzer;
  }

  @Override
  protected Reader wrapReader(String fieldName, Reader text) {
    return ExpansionMeter.getCurrent().startText(text);
  }

  /**
   * The filter retains the tokens that it looks ahead to, and throws on a graph with too many
   * paths.
   */
  @Override
  protected TokenStreamComponents wrapComponents(
      String fieldName, TokenStreamComponents components) {
    return new TokenStreamComponents(
        components.getSource(),
        new FailureTranslatingFilter(
            new FixedShingleFilter(
                ExpansionMeter.meterRetainedTokens(components.getTokenStream()),
                shingleSize,
                " ",
                "")));
  }
}
