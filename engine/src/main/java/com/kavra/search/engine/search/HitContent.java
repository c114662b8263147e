package com.kavra.search.engine.search;

import com.kavra.search.engine.search.highlight.Highlighter;
import com.kavra.search.engine.search.plan.QueryPlan;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.search.Aggregation;
import com.kavra.search.model.search.SearchRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the response shows of each hit of the page, or of one {@code top_hits} aggregation. */
record HitContent(SearchRequest options, @Nullable Highlighter highlighter) {
  /** Returns the content of the page, followed by that of each aggregation by its number. */
  static List<HitContent> compileAll(SearchRequest request, IndexSchema schema, QueryPlan query) {
    List<HitContent> contents = new ArrayList<>(1);
    Consumer<SearchRequest> compiler =
        options ->
            contents.add(
                new HitContent(
                    options,
                    options.highlight() == null
                        ? null
                        : new Highlighter(options.highlight(), schema, query)));
    compiler.accept(request);
    visitTopHits(request.aggregations(), compiler);
    return contents;
  }

  private static void visitTopHits(
      List<Aggregation> aggregations, Consumer<SearchRequest> visitor) {
    for (Aggregation aggregation : aggregations) {
      if (aggregation instanceof Aggregation.TopHits topHits) {
        visitor.accept(topHits.options());
      }
      visitTopHits(aggregation.subAggregations(), visitor);
    }
  }
}
