package com.kavra.search.cluster.search.statistics;

import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.codec.Codec;
import java.util.List;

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

  StatisticsVersion(IndexId indexId, long number, CorpusSummary summary) {
    this.indexId = indexId;
    this.number = number;
    this.summary = summary;
  }

  /** Returns the value of each of {@code keys}. */
  public long[] getValues(List<StatisticsKey> keys) {
    long[] values = new long[keys.size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = summary.counts().getCount(keys.get(i));
    }
    return values;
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
