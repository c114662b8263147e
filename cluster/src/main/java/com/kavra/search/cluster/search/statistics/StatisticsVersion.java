package com.kavra.search.cluster.search.statistics;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.codec.Codec;
import java.util.concurrent.atomic.AtomicBoolean;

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

  private static final int MAX_CACHED_FUZZY_KEY_COUNT = 8192;

  private final Cache<StatisticsKey, Long> fuzzyValues =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_CACHED_FUZZY_KEY_COUNT).build();
  private final IndexId indexId;
  private final long number;
  private final CorpusSummary summary;
  private final AtomicBoolean isDue = new AtomicBoolean();
  private volatile boolean hasHiddenChanges;

  StatisticsVersion(IndexId indexId, long number, CorpusSummary summary) {
    this.indexId = indexId;
    this.number = number;
    this.summary = summary;
  }

  /** Returns the value of {@code key}, or {@link CountTable#UNKNOWN}. */
  long getValue(StatisticsKey key) {
    if (key.kind() != StatisticsKey.Kind.FUZZY_FREQUENCY) {
      return summary.counts().getValue(key);
    }
    // Not computed under the cache's lock, because this thread may have a low priority.
    Long value = fuzzyValues.getIfPresent(key);
    if (value == null) {
      value = summary.counts().getValue(key);
      fuzzyValues.put(key, value);
    }
    return value;
  }

  /** Records that this node has seen a shard of the index lose its last partition. */
  void markChangesHidden() {
    hasHiddenChanges = true;
  }

  boolean hasHiddenChanges() {
    return hasHiddenChanges;
  }

  /**
   * Records that a search has found this version out of date, and returns whether it is the first.
   */
  boolean markDue() {
    return !isDue.get() && isDue.compareAndSet(false, true);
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
