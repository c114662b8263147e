package com.kavra.search.cluster.search.statistics;

import com.kavra.search.engine.search.statistics.CountTable;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Codec;
import java.util.HashMap;
import java.util.Map;

/**
 * The statistics of all live documents in some partitions. Immutable.
 *
 * @param textChangeCounts {@link ShardProgress#textChangeCount} of each shard when it was read
 */
record CorpusSummary(long documentCount, Map<ShardId, Long> textChangeCounts, CountTable counts) {
  static final CorpusSummary EMPTY = new CorpusSummary(0, Map.of(), CountTable.EMPTY);
  static final Codec<CorpusSummary> CODEC = Codec.of(CorpusSummary::write, CorpusSummary::read);

  /** Below this size a summary is rebuilt in milliseconds, and exact statistics are as cheap. */
  static final long SMALL_INDEX_DOCUMENT_COUNT = 50_000;

  /** About a million terms. Searches count the rarer ones themselves. */
  static final long MAX_TABLE_BYTES = 24L << 20;

  /**
   * A summary of this many documents serves until the index has doubled, however much is rewritten.
   * Weights depend on ratios, which a sample of this size estimates well, and an extra round for
   * each search would be costly.
   */
  private static final long LARGE_INDEX_DOCUMENT_COUNT = 1_000_000;

  private static final double RETAINED_VALUE_TOLERANCE = 0.005;

  private static final double NOTICEABLE_FRACTION = 0.01;
  private static final double MISLEADING_GROWTH_FRACTION = 0.1;

  /** Edits that leave the size alone shift frequencies far less than growth does. */
  private static final double NOTICEABLE_CHURN_FRACTION = 0.5;

  /** How well a summary describes the corpus as it is now. */
  enum Freshness {
    CURRENT,

    /** A new version should be built, and this one serves until it arrives. */
    DUE,

    /** Scores would be visibly off, so searches collect exact statistics until a new version. */
    MISLEADING
  }

  /** Returns the summary of this one's partitions and the disjoint ones of {@code other}. */
  CorpusSummary add(CorpusSummary other) {
    Map<ShardId, Long> sumChangeCounts = new HashMap<>(textChangeCounts);
    other.textChangeCounts.forEach(
        (shard, count) -> sumChangeCounts.merge(shard, count, Math::max));
    return new CorpusSummary(
        documentCount + other.documentCount,
        sumChangeCounts,
        counts.add(other.counts).dropRareTerms(1, MAX_TABLE_BYTES));
  }

  /**
   * Returns the summary to publish, without the terms that occur once, which is the default.
   *
   * @param previous the published summary, whose values stay wherever they are still accurate
   * @param maxBytes the memory that is left for this summary's terms
   */
  CorpusSummary prepareVersion(CorpusSummary previous, long maxBytes) {
    CountTable table = counts.dropRareTerms(2, Math.min(maxBytes, MAX_TABLE_BYTES));
    return new CorpusSummary(
        documentCount,
        textChangeCounts,
        Math.min(documentCount, previous.documentCount) < SMALL_INDEX_DOCUMENT_COUNT
            ? table
            : table.retainSimilarValues(previous.counts, RETAINED_VALUE_TOLERANCE));
  }

  /** Returns whether this summary is large, and has the size of {@code previous}. */
  boolean isLargeAndSteadySince(CorpusSummary previous) {
    return documentCount >= LARGE_INDEX_DOCUMENT_COUNT
        && Math.abs(documentCount - previous.documentCount) <= NOTICEABLE_FRACTION * documentCount;
  }

  /**
   * Compares this summary of a whole index with the progress of all its shards. The inputs are the
   * same on every coordinator, so all reach one verdict.
   *
   * @param hasHiddenChanges whether a shard has been emptied, even one that this summary does not
   *     list
   */
  Freshness assessFreshness(CorpusState state, boolean hasHiddenChanges) {
    long changeCount = countChanges(state, hasHiddenChanges);
    long currentDocumentCount = state.documentCount();
    boolean documentCountKnown = state.isDocumentCountKnown();
    long growth = documentCountKnown ? Math.abs(currentDocumentCount - documentCount) : 0;
    if (documentCount < SMALL_INDEX_DOCUMENT_COUNT) {
      return Math.max(changeCount, growth) > NOTICEABLE_FRACTION * documentCount
          ? Freshness.MISLEADING
          : Freshness.CURRENT;
    }
    if (documentCountKnown
        && hasMisleadingGrowth(currentDocumentCount)
        && Math.min(documentCount, currentDocumentCount) < LARGE_INDEX_DOCUMENT_COUNT) {
      return Freshness.MISLEADING;
    }
    return growth > NOTICEABLE_FRACTION * documentCount
            || changeCount > NOTICEABLE_CHURN_FRACTION * documentCount
        ? Freshness.DUE
        : Freshness.CURRENT;
  }

  /**
   * Returns whether this summary is too far from {@code state} to serve it until the next write,
   * which may never come.
   */
  boolean isObsolete(CorpusState state, boolean hasHiddenChanges) {
    return documentCount < LARGE_INDEX_DOCUMENT_COUNT
        ? countChanges(state, hasHiddenChanges) >= documentCount
        : state.isDocumentCountKnown() && state.documentCount() > 2 * documentCount;
  }

  CorpusState getState() {
    return new CorpusState(textChangeCounts, documentCount, /* isDocumentCountKnown= */ true);
  }

  private boolean hasMisleadingGrowth(long currentDocumentCount) {
    return Math.abs(currentDocumentCount - documentCount)
        > MISLEADING_GROWTH_FRACTION * documentCount;
  }

  /**
   * A count of changes stays with its shard when a partition moves, so a shard that is no longer
   * read may have had any number of them.
   */
  private long countChanges(CorpusState state, boolean hasHiddenChanges) {
    return hasHiddenChanges
            || !state.textChangeCounts().keySet().containsAll(textChangeCounts.keySet())
        ? Long.MAX_VALUE
        : state.countChangesSince(textChangeCounts);
  }

  private static void write(BinaryWriter writer, CorpusSummary summary) {
    writeChangeCounts(writer.writeVarLong(summary.documentCount), summary.textChangeCounts);
    CountTable.CODEC.write(writer, summary.counts);
  }

  private static CorpusSummary read(BinaryReader reader) {
    return new CorpusSummary(
        reader.readVarLong(), readChangeCounts(reader), CountTable.CODEC.read(reader));
  }

  static void writeChangeCounts(BinaryWriter writer, Map<ShardId, Long> textChangeCounts) {
    writer.writeVarInt(textChangeCounts.size());
    textChangeCounts.forEach(
        (shard, count) -> writer.writeVarInt(shard.value()).writeVarLong(count));
  }

  static Map<ShardId, Long> readChangeCounts(BinaryReader reader) {
    Map<ShardId, Long> textChangeCounts = new HashMap<>();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      textChangeCounts.put(new ShardId(reader.readVarInt()), reader.readVarLong());
    }
    return textChangeCounts;
  }
}
