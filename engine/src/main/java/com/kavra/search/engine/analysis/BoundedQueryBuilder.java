package com.kavra.search.engine.analysis;

import static com.google.common.base.Preconditions.checkArgument;

import com.kavra.search.scheduler.CurrentTask;
import java.io.IOException;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.QueryBuilder;

/**
 * Builds one query from a bounded number of tokens (I12). Lucene limits only the paths through a
 * token graph, each of which can be as long as the text. Not thread-safe.
 */
final class BoundedQueryBuilder extends QueryBuilder {
  /** The tokens of the graph and of all its paths. Either may have 1,024, the limit of clauses. */
  private static final int MAX_TOKEN_COUNT = 4096;

  private final TokenStreamCache streams;
  private int tokenCount;

  BoundedQueryBuilder(Analyzer analyzer, TokenStreamCache streams) {
    super(analyzer);
    this.streams = streams;
  }

  @Override
  protected Query createFieldQuery(
      Analyzer textAnalyzer,
      BooleanClause.Occur operator,
      String field,
      String text,
      boolean quoted,
      int slop) {
    try {
      return super.createFieldQuery(textAnalyzer, operator, field, text, quoted, slop);
    } finally {
      streams.recordText(text);
    }
  }

  /** Lucene calls this for the text, and again for each path. */
  @Override
  protected Query createFieldQuery(
      TokenStream source, BooleanClause.Occur operator, String field, boolean quoted, int slop) {
    TokenStream counted =
        new TokenFilter(source) {
          @Override
          public boolean incrementToken() throws IOException {
            CurrentTask.pollPreemption();
            checkArgument(
                ++tokenCount <= MAX_TOKEN_COUNT, "they have more than %s words", MAX_TOKEN_COUNT);
            return input.incrementToken();
          }
        };
    return super.createFieldQuery(counted, operator, field, quoted, slop);
  }
}
