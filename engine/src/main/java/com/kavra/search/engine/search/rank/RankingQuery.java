package com.kavra.search.engine.search.rank;

import com.kavra.search.engine.search.plan.PlanEncoder;
import com.kavra.search.engine.search.cache.CacheKey;
import com.kavra.search.engine.search.plan.QueryPlan;
import com.kavra.search.engine.search.postings.PostingsKey;
import com.kavra.search.engine.search.score.TermWeight;
import com.kavra.search.model.codec.BinaryWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * A query whose ranking can be cached.
 *
 * @param key is the same under any statistics, so a ranking outlives them
 * @param weights those of the query's terms under the search's statistics, in the order of the key
 */
public record RankingQuery(Key key, List<TermWeight> weights) {
  /** A canonical encoding of a plan, without its weights. */
  public record Key(BytesRef encoding) implements CacheKey<RankedMatches> {
    @Override
    public long getMemoryBytes() {
      return encoding.length;
    }

    @Override
    public Kind getKind() {
      return Kind.RANKING;
    }
  }

  /**
   * Returns the query of {@code plan}, or null if its ranking is not worth caching or can change.
   */
  public static @Nullable RankingQuery create(QueryPlan plan, TermWeight[] allWeights) {
    
    List<TermWeight> weights = new ArrayList<>();
    BytesRef encoding = PlanEncoder.encodePlan(plan, index -> weights.add(allWeights[index]));
return encoding == null ? null : new RankingQuery(new Key(encoding), weights);
  }

  /** Returns the weight and the average field length of each term. */
  float[] listParameters() {
    float[] parameters = new float[2 * weights.size()];
    for (int i = 0; i < weights.size(); i++) {
      parameters[2 * i] = weights.get(i).weight();
      parameters[2 * i + 1] = weights.get(i).bm25().getAverageLength();
    }
    return parameters;
  }

  /**
   * Returns a bound of the score of a document that had at most {@code oldScore} under {@code
   * oldParameters}.
   */
  double boundScore(float oldScore, float[] oldParameters) {
    double factor = 1;
    double roundingError = oldScore * 1e-4;
    for (int i = 0; i < weights.size(); i++) {
      TermWeight weight = weights.get(i);
      double ratio = weight.weight() / Math.max(oldParameters[2 * i], Double.MIN_NORMAL);
      factor =
          Math.max(
              factor, ratio * weight.bm25().getSaturationBoundFactor(oldParameters[2 * i + 1]));
      roundingError += (weight.weight() + oldParameters[2 * i]) * 1e-6;
    }
    return (oldScore + roundingError) * factor;
  }

}
