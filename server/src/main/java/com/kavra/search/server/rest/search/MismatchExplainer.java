package com.kavra.search.server.rest.search;

import com.kavra.search.engine.search.result.Explanation;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Names the clauses that keep a document from matching a query. Each clause becomes a named query
 * of one search, so all see the same version.
 */
record MismatchExplainer(ClauseTree root) {
  /**
   * With their wrappers and nested repetitions, they usually stay within the limit on the clauses
   * of a search.
   */
  private static final int MAX_CLAUSE_COUNT = 128;

  private static final String NAME_PREFIX = "_explain:";

  static MismatchExplainer forQuery(JsonNode query) {
    return new MismatchExplainer(
        ClauseTree.splitQuery(query, MAX_CLAUSE_COUNT, /* splitsText= */ true));
  }

  /** Returns this explainer without any clause below the query. */
  MismatchExplainer withoutClauses() {
    return new MismatchExplainer(
        new ClauseTree(root.path(), root.occurrence(), root.query(), List.of()));
  }

  /**
   * Adds a {@code post_filter} to {@code body} that every document passes, and that holds the named
   * clauses.
   */
  void addNamedClauses(ObjectNode body) {
    body.withObject("/post_filter/bool/filter/match_all");
    ArrayNode named = body.withArray("/post_filter/bool/should");
    root.listClauses()
        .skip(1)
        .forEach(
            clause ->
                named
                    .addObject()
                    .putObject("bool")
                    .put("_name", NAME_PREFIX + clause.path())
                    .set("filter", clause.copyWithoutInnerHits()));
  }

  /** Returns the explanation for a hit of that search that does not match the query. */
  Explanation explainMismatch(List<String> matchedQueries) {
    Set<String> names = Set.copyOf(matchedQueries);
    return explainClause(root, clause -> names.contains(NAME_PREFIX + clause.path()));
  }

  private static Explanation explainClause(ClauseTree clause, Predicate<ClauseTree> isMatch) {
    List<Explanation> causes = new ArrayList<>();
    List<ClauseTree> unmatchedOptions = new ArrayList<>();
    for (ClauseTree child : clause.children()) {
      switch (child.occurrence()) {
        case REQUIRED, FILTER -> {
          if (!isMatch.test(child)) {
            causes.add(explainClause(child, isMatch));
          }
        }
        case EXCLUDED -> {
          if (isMatch.test(child)) {
            causes.add(
                Explanation.of(
                    0,
                    "excluded by " + child.path() + ": " + ClauseTree.formatJson(child.query())));
          }
        }
        case OPTIONAL -> {
          if (!isMatch.test(child)) {
            unmatchedOptions.add(child);
          }
        }
      }
    }
    String reason = "";
    if (causes.isEmpty() && !clause.children().isEmpty()) {
      reason = describeIndirectCause(clause, unmatchedOptions.isEmpty());
      unmatchedOptions.forEach(child -> causes.add(explainClause(child, isMatch)));
    }
    return new Explanation(0, "no match on " + clause.describeClause() + reason, causes);
  }

  /** For a clause whose required children all match. */
  private static String describeIndirectCause(ClauseTree clause, boolean doAllChildrenMatch) {
    return switch (clause.getType()) {
      case "nested" -> "; no single element meets all conditions";
      case "function_score", "script_score" -> "; the score is below [min_score]";
      case "match", "multi_match" ->
          doAllChildrenMatch ? "; each word matches alone" : "; too few words match";
      default -> "; too few optional clauses match";
    };
  }
}
