package com.kavra.search.cluster.search.pointintime;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.collect.Sets;
import com.kavra.search.engine.analysis.SynonymSizes;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.mapping.AnalysisSettings;
import com.kavra.search.model.mapping.AnalyzerSizes;
import com.kavra.search.model.mapping.IndexSchema;
import java.util.Map;
import java.util.Set;

/**
 * Adds up the mappings and analyzers that points in time keep after the cluster map has replaced
 * them. Equal ones are one instance, which is charged once. Not thread-safe.
 */
final class ReplacedDefinitions {
  private static final long BYTES_PER_FIELD = 256;

  /** A filter is kept as text and as its built copy. */
  private static final LoadingCache<AnalysisSettings, Long> ANALYZER_BYTES =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .weakKeys()
          .build(
              settings ->
                  AnalyzerSizes.estimateExpansionBytes(settings)
                      + 2 * AnalyzerSizes.estimateFilterBytes(settings));

  private final ClusterMap map;
  private final Set<Object> chargedParts = Sets.newIdentityHashSet();
  private long memoryBytes;

  ReplacedDefinitions(ClusterMap map) {
    this.map = map;
    for (IndexMetadata index : map.getIndices()) {
      chargedParts.add(index.schema().mapping());
      chargedParts.add(index.schema().analysis());
    }
  }

  /** Charges {@code schemas} and returns true, unless the total would exceed {@code limitBytes}. */
  boolean tryAddSchemas(Map<IndexId, IndexSchema> schemas, long limitBytes) {
    Set<Object> addedParts = Sets.newIdentityHashSet();
    long totalBytes = memoryBytes;
    for (Map.Entry<IndexId, IndexSchema> entry : schemas.entrySet()) {
      IndexSchema schema = entry.getValue();
      IndexMetadata current = map.findIndex(entry.getKey());
      // A shard may have a schema before the local map does.
      if (current != null && current.schema().epoch() <= schema.epoch()) {
        continue;
      }
      if (!chargedParts.contains(schema.mapping()) && addedParts.add(schema.mapping())) {
        totalBytes += BYTES_PER_FIELD * schema.mapping().getFields().size();
      }
      AnalysisSettings analysis = schema.analysis();
      if (!chargedParts.contains(analysis) && addedParts.add(analysis)) {
        totalBytes += ANALYZER_BYTES.get(analysis) + SynonymSizes.getKnownGrowthBytes(analysis);
      }
    }
    if (totalBytes > limitBytes) {
      return false;
    }
    memoryBytes = totalBytes;
    chargedParts.addAll(addedParts);
    return true;
  }
}
