package com.kavra.search.cluster.search.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.common.primitives.Floats;
import com.google.common.primitives.Ints;
import com.kavra.search.cluster.search.SearchTrace;
import com.kavra.search.cluster.search.serving.Futures;
import com.kavra.search.engine.search.ResumableTask;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.engine.search.result.RescoredRanking;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.query.LtrClause;
import com.kavra.search.model.query.SearchQuery;
import com.kavra.search.model.ranking.RankingModel;
import com.kavra.search.scheduler.CurrentTask;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/**
 * Runs the stages of {@code rescore} on the merged hits. The snapshots of a window's hits score
 * them, or compute their features, and this node evaluates a model over the whole window. See
 * journal/ranking-models.md. Confined to the search's scope.
 *
 * @param results those that the hits were merged from
 */
record RescorePhase(
    SearchContext context,
    NodeResults nodes,
    List<NodeResult> results,
    Map<String, RankingModel> modelsByName,
    RescoredRanking ranking) {
  /** The hits of a window in one snapshot, by their rank. */
  private static final class Part {
    final List<Integer> ranks = new ArrayList<>();
    final LongStream.Builder addresses = LongStream.builder();
    List<float[]> rows = List.of();
  }

  private record SnapshotKey(NodeResult result, int viewIndex) {}

  /**
   * Completes with true once {@link #ranking} is finished, or with false once a result has been
   * replaced.
   */
  CompletableFuture<Boolean> runStages() {
    if (ranking.isFinished()) {
      return completedFuture(true);
    }
    context.trace().enterPhase(SearchTrace.Phase.RESCORE);
    List<RankedHit> window = ranking.getWindow();
    Map<SnapshotKey, Part> parts = splitWindow(window);
    List<CompletableFuture<Boolean>> requests = new ArrayList<>();
    parts.forEach(
        (key, part) -> {
          if (key.result.getIndex().compiled().appendsRescoreScores()) {
            part.rows =
                List.of(
                    Floats.toArray(
                        Lists.transform(
                            part.ranks,
                            rank ->
                                RescoredRanking.readAppendedScore(
                                    window.get(rank), ranking.getStageIndex()))));
          } else {
            requests.add(
                nodes.sendFollowUp(
                    key.result,
                    QueryMessages.RESCORE,
                    new QueryMessages.WindowPart(
                        ranking.getStageIndex(), key.viewIndex, part.addresses.build().toArray()),
                    QueryMessages.WindowScores::estimateMemoryBytes,
                    scores -> part.rows = scores.rows()));
          }
        });
    return Futures.collectUntilFailure(requests)
        .thenCompose(
            answered ->
                answered.contains(false)
                    ? completedFuture(false)
                    : context
                        .scope()
                        .submitTask(
                            ResumableTask.fromStep(
                                () -> {
                                  ranking.applyScores(computeScores(parts.values(), window.size()));
                                  return true;
                                }))
                        .thenCompose(_ -> runStages()));
  }

  private Map<SnapshotKey, Part> splitWindow(List<RankedHit> window) {
    Map<SnapshotKey, Part> parts = new LinkedHashMap<>();
    for (int rank = 0; rank < window.size(); rank++) {
      RankedHit hit = window.get(rank);
      NodeResult result = results.get(ReplyMerge.getResultIndex(hit));
      int viewIndex =
          result
              .getPartialResult()
              .result()
              .hits()
              .get(ReplyMerge.getHitIndex(hit))
              .sourceOrdinal();
      Part part = parts.computeIfAbsent(new SnapshotKey(result, viewIndex), _ -> new Part());
      part.ranks.add(rank);
      part.addresses.add(hit.address());
    }
    return parts;
  }

  private float[] computeScores(Collection<Part> parts, int hitCount) {
    if (!(ranking.getStage().query() instanceof SearchQuery.Features features)
        || features.model() == null) {
      return combineRows(parts, 1, hitCount)[0];
    }
    RankingModel model = modelsByName.get(features.model());
    int featureCount = features.queriesByName().size();
    // A client can edit the derived search in a scroll id.
    if (model == null || model.getFeatureSet().features().size() != featureCount) {
      throw JsonCursor.rejectField("sltr", LtrClause.FEATURES_KEY);
    }
    // The rows of a model's thresholds take at most four times its own memory.
    long byteCount = (long) Float.BYTES * featureCount * hitCount + 4 * model.estimateMemoryBytes();
    CurrentTask.reserveMemory(byteCount);
    float[] scores =
        model.predictScores(
            combineRows(parts, featureCount, hitCount), hitCount, CurrentTask::pollPreemption);
    CurrentTask.releaseMemory(byteCount);
    for (int i = 0; i < hitCount; i++) {
      scores[i] *= features.boost();
    }
    return scores;
  }

  private static float[][] combineRows(Collection<Part> parts, int rowCount, int hitCount) {
    float[][] combined = new float[rowCount][hitCount];
    for (Part part : parts) {
      int[] ranks = Ints.toArray(part.ranks);
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        float[] row = part.rows.get(rowIndex);
        for (int i = 0; i < ranks.length; i++) {
          combined[rowIndex][ranks[i]] = row[i];
        }
      }
    }
    return combined;
  }
}
