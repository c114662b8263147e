package com.kavra.search.engine.analysis;

import static java.util.Objects.requireNonNullElse;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.collect.Sets;
import com.kavra.search.model.mapping.AnalysisSettings;
import com.kavra.search.model.mapping.AnalysisSettings.Definition;
import com.kavra.search.model.mapping.AnalyzerSizes;
import java.util.Set;

/**
 * Measures the heap of synonyms that {@link AnalyzerSizes} cannot derive from their text, because a
 * rule is stored as the earlier components of its analyzer emit it. Thread-safe.
 */
public final class SynonymSizes {
  /** A measurement stops here, above every limit on definitions. */
  private static final long MAX_MEASURED_BYTES = Runtime.getRuntime().maxMemory();

  /** A measurement builds filters, so it is skipped above the limit on definitions. */
  private static final long MAX_BUILT_BYTES = MAX_MEASURED_BYTES / 4;

  private static final LoadingCache<AnalysisSettings, Long> GROWTH_BYTES =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .weakKeys()
          .build(SynonymSizes::measureGrowthBytes);

  /** Has the tables that are part of {@link #GROWTH_BYTES}. */
  private static final LoadingCache<AnalysisSettings, Long> TABLE_BYTES =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .weakKeys()
          .build(TableSizes::estimateTotalBytes);

  private SynonymSizes() {}

  /**
   * Returns {@link AnalyzerSizes#estimateExpansionBytes} plus the tables and the growth of the
   * rules, or throws a 4xx for an invalid rule. The first call analyzes every rule of {@code
   * settings}, but retains none. A result above a quarter of the heap is a lower bound.
   */
  public static long measureExpansionBytes(AnalysisSettings settings) {
    long textBytes = AnalyzerSizes.estimateExpansionBytes(settings);
    Long growthBytes = GROWTH_BYTES.getIfPresent(settings);
    if (growthBytes != null) {
      return textBytes + growthBytes;
    }
    long estimatedBytes = textBytes + TableSizes.estimateTotalBytes(settings);
    return estimatedBytes > MAX_BUILT_BYTES
        ? estimatedBytes
        : textBytes + GROWTH_BYTES.get(settings);
  }

  /** Returns 0 unless this process has measured {@code settings}, which every build does. */
  public static long getKnownGrowthBytes(AnalysisSettings settings) {
    return requireNonNullElse(GROWTH_BYTES.getIfPresent(settings), 0L);
  }

  /**
   * Returns the tables that a sum over the measured {@code indexSettings} counts more than once,
   * since indices with the same settings share their analyzers.
   */
  public static long sumDuplicateTableBytes(Iterable<AnalysisSettings> indexSettings) {
    Set<AnalysisSettings> countedSettings = Sets.newIdentityHashSet();
    long totalBytes = 0;
    for (AnalysisSettings settings : indexSettings) {
      if (!countedSettings.add(settings) && getKnownGrowthBytes(settings) > 0) {
        totalBytes += TABLE_BYTES.get(settings);
      }
    }
    return totalBytes;
  }

  private static long measureGrowthBytes(AnalysisSettings settings) {
    long totalBytes = 0;
    for (Definition analyzer : settings.analyzers().values()) {
      long growthBytes =
          ChainDefinition.resolve(settings, analyzer)
              .measureSynonymGrowthBytes(MAX_MEASURED_BYTES - totalBytes);
      totalBytes +=
          Math.max(0, growthBytes - AnalyzerSizes.estimateSynonymGramBytes(settings, analyzer));
    }
    // Validation also builds each filter alone, and discards it before the next build.
    for (String name : settings.filters().keySet()) {
      totalBytes =
          Math.max(
              totalBytes,
              ChainDefinition.resolveFilter(settings, name)
                  .measureSynonymGrowthBytes(MAX_MEASURED_BYTES));
    }
    return totalBytes + TABLE_BYTES.get(settings);
  }
}
