package com.kavra.search.engine.search.plan;

import com.kavra.search.engine.search.postings.PhraseSlot;
import com.kavra.search.engine.search.postings.PostingsKey;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.mapping.EncodedRange;
import java.util.List;

/** Encodes the plans of ordinary searches: terms, phrases and ranges, and their combinations. */
public final class QueryPlanCodec {
  private enum Tag {
    ALL,
    NONE,
    IN_POSTINGS,
    IN_RANGE,
    WEIGHTED,
    CONSTANT,
    SUM,
    MAX,
    FILTERED
  }

  private static final Tag[] TAGS = Tag.values();

  private QueryPlanCodec() {}

  /** Writes {@code plan}. Returns false, leaving a partial encoding, if it has another node. */
  public static boolean tryWritePlan(BinaryWriter writer, QueryPlan plan) {
    return switch (plan) {
      case QueryPlan.All _, QueryPlan.None _ -> {
        writer.writeEnum(plan instanceof QueryPlan.All ? Tag.ALL : Tag.NONE);
        yield true;
      }
      case QueryPlan.InRange(String field, EncodedRange range) -> {
        writer
            .writeEnum(Tag.IN_RANGE)
            .writeString(field)
            .writeLong(range.min())
            .writeLong(range.max());
        yield true;
      }
      case QueryPlan.InPostings(PostingsKey key) ->
          tryWriteKey(writer.writeEnum(Tag.IN_POSTINGS), key);
      case QueryPlan.Weighted(PostingsKey key, int weightIndex) ->
          tryWriteKey(writer.writeEnum(Tag.WEIGHTED).writeVarInt(weightIndex), key);
      case QueryPlan.Constant(QueryPlan filter, float score) ->
          tryWritePlan(writer.writeEnum(Tag.CONSTANT).writeFloat(score), filter);
      case QueryPlan.Sum(List<QueryPlan> required, List<QueryPlan> optional, int count) ->
          tryWritePlans(writer.writeEnum(Tag.SUM).writeVarInt(count), required)
              && tryWritePlans(writer, optional);
      case QueryPlan.Max(List<QueryPlan> clauses, float tieBreaker) ->
          tryWritePlans(writer.writeEnum(Tag.MAX).writeFloat(tieBreaker), clauses);
      case QueryPlan.Filtered(QueryPlan query, List<QueryPlan> filters, List<QueryPlan> excluded) ->
          tryWritePlan(writer.writeEnum(Tag.FILTERED), query)
              && tryWritePlans(writer, filters)
              && tryWritePlans(writer, excluded);
      default -> false;
    };
  }

  public static QueryPlan readPlan(BinaryReader reader) {
    return switch (reader.readEnum(TAGS)) {
      case ALL -> new QueryPlan.All();
      case NONE -> new QueryPlan.None();
      case IN_RANGE ->
          new QueryPlan.InRange(
              reader.readString(), new EncodedRange(reader.readLong(), reader.readLong()));
      case IN_POSTINGS -> new QueryPlan.InPostings(readKey(reader));
      case WEIGHTED -> {
        int weightIndex = reader.readVarInt();
        yield new QueryPlan.Weighted(readKey(reader), weightIndex);
      }
      case CONSTANT -> {
        float score = reader.readFloat();
        yield new QueryPlan.Constant(readPlan(reader), score);
      }
      case SUM -> {
        int count = reader.readVarInt();
        yield new QueryPlan.Sum(readPlans(reader), readPlans(reader), count);
      }
      case MAX -> {
        float tieBreaker = reader.readFloat();
        yield new QueryPlan.Max(readPlans(reader), tieBreaker);
      }
      case FILTERED ->
          new QueryPlan.Filtered(readPlan(reader), readPlans(reader), readPlans(reader));
    };
  }

  private static boolean tryWritePlans(BinaryWriter writer, List<QueryPlan> plans) {
    writer.writeVarInt(plans.size());
    for (QueryPlan plan : plans) {
      if (!tryWritePlan(writer, plan)) {
        return false;
      }
    }
    return true;
  }

  private static List<QueryPlan> readPlans(BinaryReader reader) {
    return reader.readList(QueryPlanCodec::readPlan);
  }

  private static boolean tryWriteKey(BinaryWriter writer, PostingsKey key) {
    writer.writeString(key.field());
    if (key instanceof PostingsKey.SingleTerm(_, String term)) {
      writer.writeBoolean(true).writeString(term);
      return true;
    } else if (key
        instanceof PostingsKey.Phrase(_, List<PhraseSlot> slots, int slop, boolean isPrefix)) {
      writer
          .writeBoolean(false)
          .writeList(
              slots,
              (output, slot) ->
                  output
                      .writeVarInt(slot.position())
                      .writeList(slot.terms(), BinaryWriter::writeString))
          .writeVarInt(slop)
          .writeBoolean(isPrefix);
      return true;
    }
    return false;
  }

  private static PostingsKey readKey(BinaryReader reader) {
    String field = reader.readString();
    return reader.readBoolean()
        ? new PostingsKey.SingleTerm(field, reader.readString())
        : new PostingsKey.Phrase(
            field,
            reader.readList(
                input ->
                    new PhraseSlot(input.readVarInt(), input.readList(BinaryReader::readString))),
            reader.readVarInt(),
            reader.readBoolean());
  }
}
