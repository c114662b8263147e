package com.kavra.search.engine.search.rank;

import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.search.cache.CacheKey;
import com.kavra.search.engine.search.cache.LeafValue;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.plan.QueryPlan;
import com.kavra.search.engine.search.postings.PostingsKey;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.engine.search.score.TermWeight;
import com.kavra.search.engine.search.sort.TopHits;
import com.kavra.search.model.codec.BinaryWriter;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * The best matches of a text query in one leaf, live or not, in the order of relevance. Filters and
 * live documents are applied when it is read, so one value serves every search with that text and
 * those statistics. Immutable. See journal/search-caches.md.
 *
 * @param isComplete whether the query has no other match in the leaf
 */
public record RankedMatches(int[] documents, float[] scores, boolean isComplete)
    implements LeafValue {
  private static final int MIN_SIZE = 64;
  private static final int MAX_SIZE = 512;

  /** A canonical encoding of a plan and its weights. */
  public record Key(BytesRef encoding) implements CacheKey<RankedMatches> {
    /**
     * Returns the key of {@code plan}, or null if its ranking is not worth caching or can change.
     */
    public static @Nullable Key create(QueryPlan plan, TermWeight[] weights) {
      BinaryWriter writer = new BinaryWriter();
      return writePlan(writer, plan, weights) ? new Key(new BytesRef(writer.toByteArray())) : null;
    }

    @Override
    public long getMemoryBytes() {
      return encoding.length;
    }

    @Override
    public Kind getKind() {
      return Kind.RANKING;
    }

    private static boolean writePlan(BinaryWriter writer, QueryPlan plan, TermWeight[] weights) {
      return switch (plan) {
        case QueryPlan.All _ -> writePlans(writer.writeByte(0), List.of(), weights);
        case QueryPlan.Constant(QueryPlan filter, float score) ->
            writePlan(writer.writeByte(1).writeFloat(score), filter, weights);
        case QueryPlan.Sum sum ->
            writePlans(
                    writer.writeByte(2).writeVarInt(sum.minimumOptionalCount()),
                    sum.required(),
                    weights)
                && writePlans(writer, sum.optional(), weights);
        case QueryPlan.Max max ->
            writePlans(writer.writeByte(3).writeFloat(max.tieBreaker()), max.clauses(), weights);
        case QueryPlan.InPostings(PostingsKey key) -> writePostingsKey(writer.writeByte(4), key);
        case QueryPlan.Weighted(PostingsKey key, int index) ->
            writePostingsKey(
                writer
                    .writeByte(5)
                    .writeFloat(weights[index].weight())
                    .writeFloat(weights[index].bm25().getAverageLength()),
                key);
        default -> false;
      };
    }

    private static boolean writePlans(
        BinaryWriter writer, List<QueryPlan> plans, TermWeight[] weights) {
      writer.writeVarInt(plans.size());
      for (QueryPlan plan : plans) {
        if (!writePlan(writer, plan, weights)) {
          return false;
        }
      }
      return true;
    }

    private static boolean writePostingsKey(BinaryWriter writer, PostingsKey key) {
      writer.writeString(key.field());
      switch (key) {
        case PostingsKey.SingleTerm single -> writer.writeByte(0).writeString(single.term());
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

  /** Returns how many matches to keep. A small leaf supplies a small share of a search's hits. */
  public static int chooseSize(Leaf leaf) {
    return Math.clamp(leaf.getMaxDocument() / 1024, MIN_SIZE, MAX_SIZE);
  }

  /** Returns the matches that {@code topHits} selected from one leaf. */
  public static RankedMatches fromTopHits(TopHits topHits) {
    List<RankedHit> hits = topHits.finish();
    int[] documents = new int[hits.size()];
    float[] scores = new float[hits.size()];
    for (int i = 0; i < documents.length; i++) {
      documents[i] = TopHits.getDocument(hits.get(i).address());
      scores[i] = hits.get(i).score();
    }
    return new RankedMatches(documents, scores, hits.size() < topHits.getLimit());
  }

  @Override
  public long getMemoryBytes() {
    return (long) documents.length * (Integer.BYTES + Float.BYTES);
  }

  @Override
  public int touch() {
    return documents.length + scores.length;
  }

  /** Returns how many of the matches {@code filter} accepts. */
  public int countHits(Matcher filter, Scratch scratch) {
    int[] batch = scratch.borrowInts();
    System.arraycopy(documents, 0, batch, 0, documents.length);
    int hitCount = filter.retain(batch, documents.length, scratch);
    scratch.release(batch);
    return hitCount;
  }

  /**
   * Offers the leaf's competitive hits to {@code topHits}, whose only key is relevance, and returns
   * true. If {@code filter} leaves too few of these matches to be sure, it offers none.
   */
  public boolean offerHits(Matcher filter, TopHits topHits, Scratch scratch) {
    int[] hitIndexes = scratch.borrowInts();
    int[] batch = scratch.borrowInts();
    float minScore = topHits.getMinCompetitiveScore();
    int hitCount = 0;
    int start = 0;
    while (hitCount < topHits.getLimit() && start < documents.length && scores[start] >= minScore) {
      int end = Math.min(documents.length, start + Math.max(start / 2, topHits.getLimit() + 8));
      while (scores[end - 1] < minScore) {
        end--;
      }
      System.arraycopy(documents, start, batch, 0, end - start);
      int matchCount = filter.retain(batch, end - start, scratch);
      for (int i = start, matchIndex = 0; matchIndex < matchCount; i++) {
        if (documents[i] == batch[matchIndex]) {
          hitIndexes[hitCount++] = i;
          matchIndex++;
        }
      }
      start = end;
    }
    boolean isSufficient = isComplete || hitCount >= topHits.getLimit() || start < documents.length;
    for (int i = 0; isSufficient && i < Math.min(hitCount, topHits.getLimit()); i++) {
      topHits.offerByRelevance(documents[hitIndexes[i]], scores[hitIndexes[i]]);
    }
    scratch.release(batch);
    scratch.release(hitIndexes);
    return isSufficient;
  }
}
