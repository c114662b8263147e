package com.kavra.search.engine.search.plan;

import com.kavra.search.engine.search.postings.Glob;
import com.kavra.search.engine.search.postings.PostingsKey;
import com.kavra.search.engine.search.postings.TermExpression;
import com.kavra.search.engine.search.postings.TermPattern;
import com.kavra.search.engine.search.script.ScriptFunction;
import com.kavra.search.model.script.SearchScript;
import java.util.List;

/**
 * Estimates the work of a plan from cluster-wide statistics, before any shard is asked. The
 * scheduler demotes a search that overruns, so an estimate need only be of the right order.
 */
public final class CostEstimator {
  /** The cost of evaluating a short script for one document. */
  private static final double SCRIPT_COST = 8;

  /** A search script has no loops, so its length bounds its work. */
  private static final double SCRIPT_COST_PER_CHARACTER = 1 / 32.0;

  /** The assumed share of documents that have a term for which there are no statistics. */
  private static final double UNKNOWN_TERM_SHARE = 0.01;

  /** The cost of reading positions, relative to that of visiting a document. */
  private static final double POSITIONS_COST = 8;

  /** The cost of building and running the automaton of a fuzzy term. */
  private static final double FUZZY_COST = 100_000;

  /** The cost of finding the expansions of a fuzzy term in an index of the vocabulary. */
  private static final double EXPANSION_COST = 10_000;

  /** The assumed share of documents that have an expansion that is not read in place. */
  private static final double RARE_EXPANSIONS_SHARE = 0.002;

  /** The cost of looking up an id or a number. */
  private static final double LOOKUP_COST = 32;

  private final WeightTable weights;
  private final long[] statistics;
  private final double documentCount;

  public CostEstimator(WeightTable weights, long[] statistics, long documentCount) {
    this.weights = weights;
    this.statistics = statistics;
    this.documentCount = (double) documentCount;
  }

  /** Returns an estimate of the documents that must be examined to enumerate the matches. */
  public double estimateMatchCount(QueryPlan plan) {
    return switch (plan) {
      case QueryPlan.None _ -> 0;
      case QueryPlan.Neighbors neighbors -> neighbors.definition().neighbors().size();
      case QueryPlan.All _, QueryPlan.HasTerms _, QueryPlan.HasVector _, QueryPlan.InRegion _ ->
          documentCount;
      case QueryPlan.InRange inRange ->
          inRange.range().min() == inRange.range().max()
              ? estimateValueMatches(inRange.range().min())
              : documentCount;
      case QueryPlan.InValues values -> estimateValueMatches(values.sortedValues());
      case QueryPlan.InIds ids -> ids.ids().size();
      case QueryPlan.InPostings postings -> documentCount * estimateShare(postings.key());
      case QueryPlan.Weighted weighted ->
          (double) weights.getLowestFrequency(weighted.weightIndex(), statistics);
      case QueryPlan.Constant constant -> estimateMatchCount(constant.filter());
      case QueryPlan.Rescored rescored -> estimateMatchCount(rescored.query());
      case QueryPlan.Nested nested -> estimateMatchCount(nested.query());
      case QueryPlan.Max max -> estimateUnion(max.clauses());
      case QueryPlan.Sum sum ->
          estimateIntersection(
              sum.required(),
              sum.minimumOptionalCount() > 0 ? estimateUnion(sum.optional()) : documentCount);
      case QueryPlan.Filtered filtered ->
          estimateIntersection(filtered.filters(), estimateMatchCount(filtered.query()));
    };
  }

  /** Returns an estimate of the work that no pruning saves: expansions, phrases and functions. */
  public double estimateLoadCost(QueryPlan plan) {
    return switch (plan) {
      case QueryPlan.InPostings postings -> estimateLoadCost(postings.key(), plan);
      case QueryPlan.Weighted weighted -> estimateLoadCost(weighted.key(), plan);
      case QueryPlan.Neighbors neighbors ->
          LOOKUP_COST * estimateMatchCount(plan)
              + estimateLoadCost(neighbors.filter().documents())
              + estimateLoadCost(neighbors.filter().elements());
      case QueryPlan.InIds ids -> LOOKUP_COST * ids.ids().size();
      case QueryPlan.InValues values -> LOOKUP_COST * values.sortedValues().length;
      case QueryPlan.Rescored rescored ->
          (4 + sumScriptCosts(rescored)) * estimateMatchCount(plan)
              + estimateLoadCost(rescored.query());
      case QueryPlan.Sum sum -> sumLoadCosts(sum.required()) + sumLoadCosts(sum.optional());
      case QueryPlan.Filtered filtered ->
          estimateLoadCost(filtered.query())
              + sumLoadCosts(filtered.filters())
              + sumLoadCosts(filtered.exclusions());
      default -> sumLoadCosts(plan.listPositiveClauses());
    };
  }

  /**
   * Numbers have no statistics. A field that holds the value v is assumed to have about v distinct
   * values, which tells ids and dates from booleans and counts.
   */
  private double estimateValueMatches(long... values) {
    double share = 0;
    for (long value : values) {
      share += 1 / (1 + Math.abs((double) value));
    }
    return Math.min(documentCount, values.length + share * documentCount);
  }

  private double sumLoadCosts(List<QueryPlan> plans) {
    double cost = 0;
    for (QueryPlan plan : plans) {
      cost += estimateLoadCost(plan);
    }
    return cost;
  }

  private double estimateLoadCost(PostingsKey key, QueryPlan plan) {
    return switch (key) {
      case PostingsKey.SingleTerm _ -> 0;
      case PostingsKey.Phrase phrase ->
          estimateMatchCount(plan) * (phrase.isPrefix() ? POSITIONS_COST : 1);
      case PostingsKey.Alternatives alternatives ->
          documentCount * UNKNOWN_TERM_SHARE * alternatives.keys().size();
      case PostingsKey.TermUnion union -> estimatePatternCost(union.pattern());
      case PostingsKey.Expansions _ -> EXPANSION_COST + documentCount * RARE_EXPANSIONS_SHARE;
      case PostingsKey.TermSum sum -> estimatePatternCost(sum.pattern());
    };
  }

  private double estimatePatternCost(TermPattern pattern) {
    return documentCount * estimateShare(pattern)
        + (pattern instanceof TermPattern.Fuzzy ? FUZZY_COST : 0);
  }

  private double estimateUnion(List<QueryPlan> plans) {
    double count = 0;
    for (QueryPlan plan : plans) {
      count += estimateMatchCount(plan);
    }
    return Math.min(count, documentCount);
  }

  private double estimateIntersection(List<QueryPlan> plans, double otherCount) {
    double count = otherCount;
    for (QueryPlan plan : plans) {
      count = Math.min(count, estimateMatchCount(plan));
    }
    return count;
  }

  private static double estimateShare(PostingsKey key) {
    return key instanceof PostingsKey.TermUnion union
        ? Math.min(1, estimateShare(union.pattern()))
        : UNKNOWN_TERM_SHARE;
  }

  /** Returns the postings of a pattern's terms for each document of the index. */
  private static double estimateShare(TermPattern pattern) {
    return switch (pattern) {
      case TermPattern.Listed listed -> listed.sortedTerms().size() * UNKNOWN_TERM_SHARE / 10;
      case TermPattern.Fuzzy _ -> UNKNOWN_TERM_SHARE;
      case TermPattern.Between _, TermExpression _ -> 1;
      // Each leading letter leaves about an eighth of the terms, of which a document has dozens.
      case TermPattern.AnyGlob(List<Glob> globs) ->
          32 * Math.pow(0.125, globs.size() == 1 ? globs.getFirst().getLiteralPrefix().length : 0);
    };
  }

  /** Returns the cost of evaluating a script for one document. */
  public static double estimateScriptCost(int sourceLength) {
    return Math.max(SCRIPT_COST, SCRIPT_COST_PER_CHARACTER * sourceLength);
  }

  private static double sumScriptCosts(QueryPlan.Rescored plan) {
    return plan.functions().stream()
        .mapToDouble(
            function ->
                function.computed() instanceof ScriptFunction(SearchScript script)
                    ? estimateScriptCost(script.getSourceLength())
                    : 0)
        .sum();
  }
}
