package com.kavra.search.engine.search.result;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.search.Rescore;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * The merged hits of a search while the stages of its {@code rescore} reorder them. Each window is
 * cut from the hits of all shards, so it does not depend on the placement (I7). Not thread-safe.
 */
public final class RescoredRanking {
  private final Rescore rescore;
  private final QueryResult merged;
  private final Entry[] entries;
  private int stageIndex;

  /** A hit with its current score, and by stage that of the query, or NaN. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Entry(RankedHit hit, float[] queryScores) {}

  public RescoredRanking(Rescore rescore, QueryResult merged) {
    this.rescore = rescore;
    this.merged = merged;
    entries =
        merged.hits().stream()
            .map(hit -> new Entry(hit, new float[rescore.stages().size()]))
            .toArray(Entry[]::new);
  }

  /**
   * Returns the score that a shard below feature version 6 has appended to {@code hit}, or throws
   * the 400 that it has appended.
   */
  public static float readAppendedScore(RankedHit hit, int stageIndex) {
    SortValue outcome = hit.sortValues().get(stageIndex);
    if (outcome instanceof SortValue.OfString(String reason)) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException("%s", reason);
    }
    return (float) outcome.toDouble();
  }

  public boolean isFinished() {
    return stageIndex == rescore.stages().size();
  }

  /** Returns the index of the next stage. */
  public int getStageIndex() {
    return stageIndex;
  }

  public Rescore.Stage getStage() {
    return rescore.stages().get(stageIndex);
  }

  /** Returns the hits that the next stage scores. */
  public List<RankedHit> getWindow() {
    return Stream.of(entries).limit(getStage().windowSize()).map(Entry::hit).toList();
  }

  /** Completes the next stage with the score of its query for each hit of its window, or NaN. */
  public void applyScores(float[] windowScores) {
    Rescore.Stage stage = getStage();
    for (int rank = 0; rank < entries.length; rank++) {
      Entry entry = entries[rank];
      float queryScore = rank < windowScores.length ? windowScores[rank] : Float.NaN;
      entry.queryScores[stageIndex] = queryScore;
      entries[rank] =
          new Entry(
              entry.hit.withScore(stage.combineScores(entry.hit.score(), queryScore)),
              entry.queryScores);
    }
    Arrays.sort(entries, (left, right) -> ResultMerger.compareHits(List.of(), left.hit, right.hit));
    stageIndex++;
  }

  /** Returns the result of the finished stages, whose hits are the client's page. */
  public QueryResult toResult() {
    return new QueryResult(
        merged.hitCount(),
        merged.isHitCountExact(),
        entries.length == 0 ? merged.maxScore() : entries[0].hit.score(),
        Stream.of(entries).skip(rescore.from()).limit(rescore.size()).map(Entry::hit).toList(),
        merged.aggregations());
  }

  /**
   * Returns {@code document}, which is at {@code pageIndex}, with the one explanation of its final
   * score. It must have that of the query, followed by that of each stage.
   */
  public FetchedDocument explainHit(int pageIndex, FetchedDocument document) {
    Explanation result = document.explanations().getFirst();
    for (int i = 0; i < rescore.stages().size(); i++) {
      Rescore.Stage stage = rescore.stages().get(i);
      float queryScore = entries[rescore.from() + pageIndex].queryScores[i];
      Explanation primary = result.multiply(stage.originalWeight(), "primaryWeight");
      Explanation query = document.explanations().get(i + 1);
      result =
          Float.isNaN(queryScore)
              ? primary
              : Explanation.of(
                  stage.combineScores(result.value(), queryScore),
                  stage.mode().name().toLowerCase(Locale.ROOT) + " of:",
                  primary,
                  new Explanation(queryScore, query.description(), query.details())
                      .multiply(stage.queryWeight(), "secondaryWeight"));
    }
    return document.withExplanations(List.of(result));
  }
}
