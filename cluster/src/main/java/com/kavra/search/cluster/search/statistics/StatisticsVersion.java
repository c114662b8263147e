package com.kavra.search.cluster.search.statistics;

import com.kavra.search.cluster.search.statistics.CorpusSummary.Freshness;
import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.engine.search.statistics.CountTable;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.codec.Codec;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The statistics of one index, as one node built them and every node holds them. Thread-safe. */
public final class StatisticsVersion {
  static final Codec<StatisticsVersion> CODEC =
      Codec.of(
          (writer, version) -> {
            writer.writeLong(version.indexId.value()).writeLong(version.number);
            CorpusSummary.CODEC.write(writer, version.summary);
          },
          reader ->
              new StatisticsVersion(
                  new IndexId(reader.readLong()),
                  reader.readLong(),
                  CorpusSummary.CODEC.read(reader)));

  private final IndexId indexId;
  private final long number;
  private final CorpusSummary summary;
  private volatile boolean wasMisleading;
  private final Set<ShardId> emptiedShardIds = ConcurrentHashMap.newKeySet();

  StatisticsVersion(IndexId indexId, long number, CorpusSummary summary) {
    this.indexId = indexId;
    this.number = number;
    this.summary = summary;
  }

  /** Returns the value of {@code key}, or {@link CountTable#UNKNOWN}. */
  long getValue(StatisticsKey key, CountCache fuzzyValues) {
    if (key.kind() != StatisticsKey.Kind.FUZZY_FREQUENCY) {
      return summary.counts().getValue(key);
    }
    // Not computed under the cache's lock, because this thread may have a low priority.
    long value = fuzzyValues.getValue(indexId, number, key);
    if (value == CountTable.UNKNOWN) {
      value = summary.counts().getValue(key);
      fuzzyValues.putValue(indexId, number, key, value);
    }
    return value;
  }

  /** Records that this node has seen {@code shardIds} lose their last partition. */
  void addEmptiedShards(Set<ShardId> shardIds) {
    emptiedShardIds.addAll(shardIds);
  }

  /** Returns whether {@code state} lacks the count of changes of an emptied shard. */
  boolean hasHiddenChanges(CorpusState state) {
    return !state.textChangeCounts().keySet().containsAll(emptiedShardIds);
  }

  /**
   * Returns how well this version describes {@code state}, and remembers the result.
   *
   * @param servesUntilWrite whether the next version takes effect only at a write
   */
  Freshness assessFreshness(CorpusState state, boolean servesUntilWrite) {
    // A move hides the size of the index, and must not undo the result that the size gave.
    if (wasMisleading && !state.isDocumentCountKnown()) {
      return Freshness.MISLEADING;
    }
    boolean hasHiddenChanges = hasHiddenChanges(state);
    Freshness freshness = summary.assessFreshness(state, hasHiddenChanges);
    if (freshness == Freshness.DUE
        && servesUntilWrite
        && summary.isObsolete(state, hasHiddenChanges)) {
      freshness = Freshness.MISLEADING;
    }
    boolean isMisleading = freshness == Freshness.MISLEADING;
    // Every search calls this, and a store would take the cache line from all other cores.
    if (wasMisleading != isMisleading) {
      wasMisleading = isMisleading;
    }
    return freshness;
  }

  /** Returns the last result of {@link #assessFreshness}, which predicts the next. */
  boolean wasMisleading() {
    return wasMisleading;
  }

  /** Returns whether {@code index} is scored with versions, which ends with feature version 5. */
  static boolean isUsedBy(@Nullable IndexMetadata index) {
    return index != null && !index.schema().featureVersion().isAtLeast(FeatureVersion.V5);
  }

  IndexId getIndexId() {
    return indexId;
  }

  /** Returns a positive number. Of two versions of an index, every node prefers the higher. */
  long getNumber() {
    return number;
  }

  CorpusSummary getSummary() {
    return summary;
  }
}
