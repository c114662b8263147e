package com.kavra.search.engine.search.result;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Collections2;
import com.google.common.primitives.Floats;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.search.Hybrid;
import com.kavra.search.model.search.ScoreFusion;
import com.kavra.search.model.search.SearchRequest;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The hits of a hybrid search by their fused scores, from the merged rankings of all partitions.
 */
public final class FusedRanking {
  private final SearchRequest request;
  private final Hybrid hybrid;
  private final ScoreFusion fusion;
  private final QueryResult merged;
  private final Map<DocumentKey, Candidate> candidates = new LinkedHashMap<>();

  /** Identifies a document in every ranking. Its source ordinal does not, after a merge. */
  private record DocumentKey(IndexId indexId, long tieKey, long address) {
    DocumentKey(RankedHit hit) {
      this(hit.indexId(), hit.tieKey(), hit.address());
    }
  }

  /** A document, and by query its normalized score, or 0. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Candidate(RankedHit hit, float[] scores) {}

  /** {@code request} must have a {@link Hybrid}, whose queries {@code fusion} suits. */
  public FusedRanking(SearchRequest request, ScoreFusion fusion, QueryResult merged) {
    this.request = request;
    this.fusion = fusion;
    this.merged = merged;
    hybrid = requireNonNull(request.hybrid());
    for (int queryIndex = 0; queryIndex < hybrid.queries().size(); queryIndex++) {
      addRanking(queryIndex);
    }
  }

  /**
   * Returns the result as that of an ordinary search: the first {@code from + size} hits. Throws a
   * 400 if the page starts after the fused hits, although more documents match.
   */
  public QueryResult toResult() {
    float minScore = requireNonNullElse(hybrid.minScore(), Float.NEGATIVE_INFINITY);
    List<RankedHit> hits =
        candidates.values().stream()
            .map(
                each ->
                    HybridRankings.removeLabel(each.hit)
                        .withScore(fusion.combineScores(each.scores)))
            .filter(hit -> hit.score() >= minScore)
            .sorted((left, right) -> ResultMerger.compareHits(List.of(), left, right))
            .toList();
    int from = request.rescore() == null ? request.from() : request.rescore().from();
    if (from > candidates.size() && isTruncated()) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "Reached end of search result, increase pagination_depth value to see more results: [from] is %d, but [pagination_depth] %d gives %d hits",
          from, hybrid.depth(), candidates.size());
    }
    List<RankedHit> firstHits =
        ResultMerger.mergeHits(
            List.of(),
            request.from() + request.size(),
            request.collapse() != null,
            hits,
            List.of());
    return new QueryResult(
        hybrid.minScore() == null ? merged.hitCount() : hits.size(),
        hybrid.minScore() != null || merged.isHitCountExact(),
        firstHits.isEmpty() ? Float.NaN : firstHits.getFirst().score(),
        firstHits,
        merged.aggregations());
  }

  /**
   * Returns {@code document} with the explanation of the fused score of {@code hit} in place of the
   * union's. Its last explanations must be those of the queries.
   */
  public FetchedDocument explainHit(RankedHit hit, FetchedDocument document) {
    float[] scores = requireNonNull(candidates.get(new DocumentKey(hit))).scores;
    int firstQueryIndex = document.explanations().size() - scores.length;
    List<Explanation> details = new ArrayList<>();
    for (int i = 0; i < scores.length; i++) {
      if (scores[i] != 0) {
        details.add(
            Explanation.of(
                scores[i],
                describeTechnique(fusion.normalization()) + " normalization of:",
                document.explanations().get(firstQueryIndex + i)));
      }
    }
    List<Explanation> explanations =
        new ArrayList<>(document.explanations().subList(0, firstQueryIndex));
    explanations.set(
        0,
        new Explanation(
            fusion.combineScores(scores),
            describeTechnique(fusion.combination())
                + (fusion.weights().isEmpty() ? "" : ", weights " + fusion.weights())
                + " combination of:",
            details));
    return document.withExplanations(explanations);
  }

  private void addRanking(int queryIndex) {
    int queryCount = hybrid.queries().size();
    // The first hits of groups are either among the best documents, or after all of those.
    Map<DocumentKey, RankedHit> hits = new LinkedHashMap<>();
    for (int rankingIndex : new int[] {queryIndex, queryIndex + queryCount}) {
      HybridRankings.selectRanking(merged.hits(), rankingIndex)
          .forEach(hit -> hits.putIfAbsent(new DocumentKey(hit), hit));
    }
    float[] scores =
        fusion.normalizeScores(
            queryIndex, Floats.toArray(Collections2.transform(hits.values(), RankedHit::score)));
    int rank = 0;
    for (Map.Entry<DocumentKey, RankedHit> entry : hits.entrySet()) {
      Candidate candidate =
          candidates.computeIfAbsent(
              entry.getKey(), _ -> new Candidate(entry.getValue(), new float[queryCount]));
      candidate.scores[queryIndex] = scores[rank++];
    }
  }

  private boolean isTruncated() {
    return IntStream.range(0, hybrid.queries().size())
        .anyMatch(
            index -> HybridRankings.selectRanking(merged.hits(), index).size() == hybrid.depth());
  }

  private static String describeTechnique(Enum<?> technique) {
    return technique.name().toLowerCase(Locale.ROOT);
  }
}
