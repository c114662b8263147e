package com.kavra.search.engine.search.plan;

import com.kavra.search.model.codec.BinaryWriter;
import org.apache.lucene.util.BytesRef;
import java.util.function.IntConsumer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import com.kavra.search.engine.search.postings.PostingsKey;
/** Encodes the plan of a text query, without its weights, as the key of what is cached for it. */
public final class PlanEncoder {
  private PlanEncoder() {}

  /**
   * Returns the encoding, or null if the matches of {@code plan} can change or are not worth caching.
   *
   * @param weightIndexes receives the index of each weight, in the order of the encoding
   */
  public static @Nullable BytesRef encodePlan(QueryPlan plan, IntConsumer weightIndexes) {
    BinaryWriter writer = new BinaryWriter();
    return writePlan(writer, plan, weightIndexes) ? new BytesRef(writer.toByteArray()) : null;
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
        weightIndexes.accept(index);
        yield writePostingsKey(writer.writeByte(5), key);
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
