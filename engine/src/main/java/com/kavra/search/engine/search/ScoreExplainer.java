package com.kavra.search.engine.search;

import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.search.plan.QueryPlan;
import com.kavra.search.engine.search.plan.WeightTable;
import com.kavra.search.engine.search.postings.PostingsKey;
import com.kavra.search.engine.search.postings.TermPattern;
import com.kavra.search.engine.search.result.Explanation;
import com.kavra.search.engine.search.result.FetchedDocument;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.engine.search.score.TermWeight;
import com.kavra.search.engine.search.sort.TopHits;
import com.kavra.search.model.query.DocumentFunction;
import com.kavra.search.model.query.NestedScoreMode;
import com.kavra.search.model.query.ScoreFunction;
import com.kavra.search.model.query.SearchQuery;
import com.kavra.search.model.query.ValueFunction;
import com.kavra.search.scheduler.CurrentTask;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Collectors;
import org.apache.lucene.util.BytesRef;

/** Explains scores from those that each node of a plan gives, so that it repeats no formula. */
final class ScoreExplainer {
  private final WeightTable weightTable;
  private final long[] statistics;
  private final TermWeight[] weights;
  private final List<QueryPlan> plans = new ArrayList<>();
  private final List<Node> roots = new ArrayList<>();

  /** {@code scoredPlan} is the plan at {@code planIndex} without the filters around it. */
  private record Node(
      int planIndex, QueryPlan scoredPlan, String description, List<Node> children) {}

  ScoreExplainer(CompiledSearch search, long[] statistics, TermWeight[] weights) {
    this.weightTable = search.getWeights();
    this.statistics = statistics;
    this.weights = weights;
    roots.add(addPlan(search.getQuery()));
    search.getRescorePlans().forEach(stage -> roots.add(addStage(stage)));
    search.getRankings().stream()
        .filter(ranking -> ranking.getCollapseField() == null)
        .forEach(ranking -> roots.add(addPlan(ranking.getQuery())));
  }

  /** Returns the plans whose scores are needed. */
  List<QueryPlan> getPlans() {
    return plans;
  }

  /** Returns whether {@code hit} is on the page. The hit of an aggregation may be an element. */
  static boolean isExplained(RankedHit hit) {
    return TopHits.getContentNumber(hit.address()) == 0;
  }

  /**
   * Returns {@code documents} with their explanations, given the score of each plan for each hit
   * that {@linkplain #isExplained is explained}.
   */
  List<FetchedDocument> explainHits(
      List<Leaf> leaves, List<RankedHit> hits, List<FetchedDocument> documents, float[][] scores) {
    List<FetchedDocument> explained = new ArrayList<>(hits.size());
    int explainedCount = 0;
    for (RankedHit hit : hits) {
      FetchedDocument document = documents.get(explained.size());
      if (!isExplained(hit)) {
        explained.add(document);
        continue;
      }
      int hitIndex = explainedCount++;
      Leaf leaf = leaves.get(TopHits.getLeafIndex(hit.address()));
      List<Explanation> explanations =
          roots.stream()
              .map(
                  root ->
                      explainNode(
                          root,
                          leaf,
                          TopHits.getDocument(hit.address()),
                          planIndex -> scores[planIndex][hitIndex]))
              .toList();
      CurrentTask.reserveMemory(
          explanations.stream().mapToLong(Explanation::estimateMemoryBytes).sum());
      CurrentTask.pollPreemption();
      explained.add(document.withExplanations(explanations));
    }
    return explained;
  }

  private Node addPlan(QueryPlan plan) {
    return switch (plan) {
      case QueryPlan.Filtered filtered -> {
        Node inner = addPlan(filtered.query());
        plans.set(inner.planIndex(), plan);
        yield inner;
      }
      case QueryPlan.Sum _ -> addNode(plan, "sum of:", addPlans(plan.listPositiveClauses()));
      case QueryPlan.Max(List<QueryPlan> clauses, float tieBreaker) ->
          addNode(
              plan,
              tieBreaker == 0 ? "max of:" : "max plus " + tieBreaker + " times others of:",
              addPlans(clauses));
      case QueryPlan.Weighted weighted ->
          addNode(plan, "weight(" + describePostings(weighted.key()) + "), product of:", List.of());
      case QueryPlan.Rescored rescored -> addFunctions(rescored);
      case QueryPlan.Constant(QueryPlan.InPostings(PostingsKey key), _) ->
          addNode(plan, "ConstantScore(" + describePostings(key) + ")", List.of());
      case QueryPlan.Nested(String path, _, NestedScoreMode mode) ->
          addNode(
              plan,
              "%s of the matching elements of [%s]"
                  .formatted(mode.name().toLowerCase(Locale.ROOT), path),
              List.of());
      case QueryPlan.Neighbors neighbors ->
          addNode(
              plan,
              "boost times the %s score of a nearest vector in [%s]"
                  .formatted(neighbors.field().getVectorSpace().type(), neighbors.field().name()),
              List.of());
      default -> addNode(plan, "ConstantScore", List.of());
    };
  }

  /** The coordinator fills in the value of a model. */
  private Node addStage(RescorePlan stage) {
    if (stage.model() == null) {
      return addPlan(stage.plans().getFirst());
    }
    List<Node> features = new ArrayList<>();
    for (String name : stage.model().queriesByName().keySet()) {
      Node query = addPlan(stage.plans().get(features.size()));
      features.add(
          new Node(
              query.planIndex(),
              new QueryPlan.All(),
              "Feature %d(%s):".formatted(features.size(), name),
              List.of(query)));
    }
    return addNode(
        new QueryPlan.All(),
        "LtrModel: %s using features:".formatted(stage.model().model()),
        features);
  }

  private List<Node> addPlans(List<QueryPlan> clauses) {
    return clauses.stream().map(this::addPlan).toList();
  }

  /** The value of a function is the score of a query that has only that function. */
  private Node addFunctions(QueryPlan.Rescored plan) {
    SearchQuery.FunctionScore definition = plan.definition();
    List<Node> children = new ArrayList<>(List.of(addPlan(plan.query())));
    List<QueryPlan> exclusions = new ArrayList<>();
    for (QueryPlan.FunctionPlan function : plan.functions()) {
      QueryPlan affected =
          new QueryPlan.Filtered(plan.query(), List.of(function.filter()), List.copyOf(exclusions));

      children.add(
          addNode(
              new QueryPlan.Rescored(
                  affected,
                  List.of(function),
                  SearchQuery.FunctionScore.replaceScore(
                      SearchQuery.MATCH_ALL, function.definition(), null, 1)),
              describeFunction(function.definition()),
              List.of()));
      if (definition.scoreMode() == ScoreFunction.ScoreMode.FIRST) {
        exclusions.add(function.filter());
      }
    }
    String description =
        "function score, with score_mode [%s] and boost_mode [%s], of:"
            .formatted(definition.scoreMode(), definition.boostMode());
    return addNode(plan, description.toLowerCase(Locale.ROOT), children);
  }

  private Node addNode(QueryPlan plan, String description, List<Node> children) {
    plans.add(plan);
    return new Node(plans.size() - 1, plan, description, children);
  }

  private Explanation explainNode(Node node, Leaf leaf, int document, IntToDoubleFunction scores) {
    float score = (float) scores.applyAsDouble(node.planIndex());
    if (Float.isNaN(score)) {
      return Explanation.NO_MATCH;
    }
    if (node.scoredPlan() instanceof QueryPlan.Weighted weighted) {
      int fieldLength = requireNonNull(leaf.getFieldLengths(weighted.key().field())).get(document);
      TermWeight weight = weights[weighted.weightIndex()];
      float bm25Score = score - weight.getBaseScore();
      Explanation bm25 =
          new Explanation(
              bm25Score, node.description(), explainTerm(weighted, bm25Score, fieldLength));
      return weight.baseFactor() == 0
          ? bm25
          : Explanation.of(
              score,
              "sum of:",
              Explanation.of(
                  weight.getBaseScore(), "base score, computed as (2 - edits) * boost * idf"),
              bm25);
    }
    List<Explanation> details =
        node.children().stream()
            .filter(child -> !Double.isNaN(scores.applyAsDouble(child.planIndex())))
            .map(child -> explainNode(child, leaf, document, scores))
            .toList();
    return new Explanation(score, node.description(), details);
  }

  private List<Explanation> explainTerm(QueryPlan.Weighted plan, float score, int fieldLength) {
    TermWeight weight = weights[plan.weightIndex()];
    float boost = weightTable.getBoost(plan.weightIndex());
    if (weight.weight() == 0) {
      return List.of(Explanation.of(boost, "boost"));
    }
    return List.of(
        Explanation.of(boost, "boost"),
        Explanation.of(
            weight.weight() / boost,
            "idf, computed as the sum over the terms of log(1 + (N - n + 0.5) / (n + 0.5)) from:",
            Explanation.of(
                (double) weightTable.getLowestFrequency(plan.weightIndex(), statistics),
                "n, number of documents containing the rarest term"),
            Explanation.of(
                (double) weightTable.getDocumentCount(plan.weightIndex(), statistics),
                "N, total number of documents with field")),
        Explanation.of(
            score / weight.weight(),
            "tf, computed as freq / (freq + 1.2 * (0.25 + 0.75 * dl / avgdl)) from:",
            Explanation.of(fieldLength, "dl, length of field"),
            Explanation.of(weight.bm25().getAverageLength(), "avgdl, average length of field")));
  }

  private static String describePostings(PostingsKey key) {
    String terms =
        switch (key) {
          case PostingsKey.SingleTerm single -> single.term();
          case PostingsKey.Phrase phrase ->
              phrase.slots().stream()
                  .map(slot -> String.join("|", slot.terms()))
                  .collect(Collectors.joining(" ", "\"", "\""));
          case PostingsKey.Expansions(_, TermPattern.Fuzzy fuzzy) ->
              fuzzy.text() + "~" + fuzzy.maxEdits();
          case PostingsKey.TermSum(_, TermPattern.Fuzzy fuzzy) ->
              fuzzy.text() + "~" + fuzzy.maxEdits();
          case PostingsKey.TermSum(_, TermPattern.Listed(List<BytesRef> synonyms)) ->
              synonyms.stream().map(BytesRef::utf8ToString).collect(Collectors.joining("|"));
          default -> "*";
        };
    return key.field() + ":" + terms;
  }

  private static String describeFunction(ScoreFunction function) {
    ValueFunction input = function.valueFunction();
    return switch (function.documentFunction()) {
      case DocumentFunction.ScriptScore _ -> "weight times script score";
      case DocumentFunction.RandomScore _ -> "weight times random score";
      case null -> input == null ? "weight" : "weight times function of field " + input.field();
    };
  }
}
