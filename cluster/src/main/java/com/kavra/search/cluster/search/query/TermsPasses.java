package com.kavra.search.cluster.search.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.cluster.search.serving.Futures;
import com.kavra.search.engine.search.ResumableTask;
import com.kavra.search.engine.search.result.QueryResult;
import com.kavra.search.engine.search.result.ResultMerger;
import com.kavra.search.engine.search.result.TermsResolver;
import com.kavra.search.engine.search.result.TermsSelection;
import com.kavra.search.scheduler.CurrentTask;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Runs the passes of a {@link TermsResolver} on the snapshots of a search. Confined to its scope.
 */
record TermsPasses(SearchContext context, NodeResults nodes, TermsResolver resolver) {
  /** Completes with true when the resolver is finished, or with false if a result was replaced. */
  CompletableFuture<Boolean> runPasses() {
    if (TermsResolver.isComplete(context.getRequest().aggregations(), resolver.getAggregations())) {
      return completedFuture(true);
    }
    return context
        .scope()
        .submitTask(ResumableTask.fromStep(() -> Optional.ofNullable(resolver.planNextPass())))
        .thenCompose(
            selection -> selection.map(this::runPass).orElseGet(() -> completedFuture(true)));
  }

  private CompletableFuture<Boolean> runPass(TermsSelection selection) {
    // A hedge would discard all earlier passes.
    context.scope().markExpensive();
    List<QueryResult> results = new ArrayList<>();
    List<CompletableFuture<Boolean>> outcomes = new ArrayList<>();
    for (NodeResult node : nodes.getResults()) {
      int resultIndex = outcomes.size();
      outcomes.add(
          nodes.sendFollowUp(
              node,
              QueryMessages.AGGREGATE,
              selection,
              QueryResult::estimateMemoryBytes,
              result ->
                  results.add(
                      ReplyMerge.labelAggregatedHits(context.getRequest(), result, resultIndex))));
    }
    return Futures.collectUntilFailure(outcomes)
        .thenCompose(
            answered ->
                answered.contains(false)
                    ? completedFuture(false)
                    : context
                        .scope()
                        .submitTask(ResumableTask.fromStep(() -> addResults(results)))
                        .thenCompose(_ -> runPasses()));
  }

  private TermsResolver addResults(List<QueryResult> results) {
    resolver.addPassResult(new ResultMerger(context.getRequest()).merge(results).aggregations());
    results.forEach(result -> CurrentTask.releaseMemory(result.estimateMemoryBytes()));
    results.clear();
    return resolver;
  }
}
