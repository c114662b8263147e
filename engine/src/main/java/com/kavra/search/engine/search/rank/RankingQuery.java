package com.kavra.search.engine.search.rank;

import com.kavra.search.engine.search.cache.CacheKey;
import com.kavra.search.engine.search.plan.QueryPlan;
import com.kavra.search.engine.search.postings.PostingsKey;
import com.kavra.search.engine.search.postings.TermPattern;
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
    BinaryWriter writer = new BinaryWriter();
    List<TermWeight> weights = new ArrayList<>();
    return writePlan(
            writer,
            plan,
            index -> {
              weights.add(allWeights[index]);
              allWeights[index]
                  .bm25()
                  .writeParameters(writer.writeByte(allWeights[index].baseFactor()));
            })
        ? new RankingQuery(new Key(new BytesRef(writer.toByteArray())), weights)
        : null;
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

  private static boolean writePlan(BinaryWriter writer, QueryPlan plan, IntConsumer weightIndexes) {
    return switch (plan) {
      case QueryPlan.All _ -> writePlans(writer.writeByte(0), List.of(), weightIndexes);
      case QueryPlan.Constant(QueryPlan filter, float score) ->
          writePlan(writer.writeByte(1).writeFloat(score), filter, weightIndexes);
      case QueryPlan.Sum sum ->
          writePlans(
                  writer.writeByte(2).writeVarInt(sum.minimumOptionalCount()),
                  sum.required(),
                  weightIndexes)
              && writePlans(writer, sum.optional(), weightIndexes);
      case QueryPlan.Max max ->
          writePlans(
              writer.writeByte(3).writeFloat(max.tieBreaker()), max.clauses(), weightIndexes);
      case QueryPlan.InPostings(PostingsKey key) -> writePostingsKey(writer.writeByte(4), key);
      case QueryPlan.Weighted(PostingsKey key, int index) -> {
        writer.writeByte(5);
        weightIndexes.accept(index);
        yield writePostingsKey(writer, key);
      }
      default -> false;
    };
  }

  private static boolean writePlans(
      BinaryWriter writer, List<QueryPlan> plans, IntConsumer weightIndexes) {
    writer.writeVarInt(plans.size());
    for (QueryPlan plan : plans) {
      if (!writePlan(writer, plan, weightIndexes)) {
        return false;
      }
    }
    return true;
  }

  private static boolean writePostingsKey(BinaryWriter writer, PostingsKey key) {
    writer.writeString(key.field());
    switch (key) {
      case PostingsKey.SingleTerm single -> writer.writeByte(0).writeString(single.term());
      case PostingsKey.Expansions(_, TermPattern.Fuzzy pattern) ->
          writer
              .writeByte(3)
              .writeString(pattern.text())
              .writeByte(pattern.maxEdits())
              .writeVarInt(pattern.prefixLength())
              .writeBoolean(pattern.transpositions());
      case PostingsKey.Phrase phrase -> {
        writer.writeByte(phrase.isPrefix() ? 1 : 2).writeVarInt(phrase.slop());
        writer.writeList(
            phrase.slots(),
            (_, slot) ->
                writer
                    .writeVarInt(slot.position())
                    .writeList(slot.terms(), BinaryWriter::writeString));
      }
      default -> {
        return false;
      }
    }
    return true;
  }
}
