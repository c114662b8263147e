package com.kavra.search.cluster.metadata;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.kavra.search.engine.analysis.SynonymSizes;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.cluster.AliasOptions;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.IndexTemplate;
import com.kavra.search.model.codec.EncodedSize;
import com.kavra.search.model.mapping.AnalysisSettings;
import com.kavra.search.model.mapping.AnalyzerSizes;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.replication.ReplicatedGroup;
import com.kavra.search.scheduler.memory.HeapAccounts;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the size of index definitions (I12). Every node holds all of them on its heap, and a shard
 * logs its own in one entry. Thread-safe.
 */
public final class DefinitionLimits {
  /** Leaves space in an entry for a batch of a move's changes. */
  private static final int MAX_SCHEMA_BYTES = ReplicatedGroup.MAX_COMMAND_BYTES - (2 << 20);

  /** The decoded objects, and the encoded copies while a map is stored or sent. */
  private static final int HEAP_BYTES_PER_ENCODED_BYTE = 4;

  private static final int HEAP_BYTES_PER_TOKEN = 48;

  /** So that a cluster at the limit can still block writes, add copies or swap an alias. */
  private static final int MAX_EXEMPT_GROWTH_BYTES = 2048;

  private final LongSupplier limitBytes;
  private static final LoadingCache<IndexMetadata, Long> MEMORY_BYTES_BY_DEFINITION =
      CacheBuilder.newBuilder()
          .weakKeys()
          .build(CacheLoader.from(DefinitionLimits::estimateMemoryBytes));

  private static final LoadingCache<IndexTemplate, Long> MEMORY_BYTES_BY_TEMPLATE =
      CacheBuilder.newBuilder()
          .weakKeys()
          .build(CacheLoader.from(DefinitionLimits::estimateRecordBytes));

  public static final DefinitionLimits PROCESS =
      new DefinitionLimits(() -> HeapAccounts.getCurrent().definitions.getLimitBytes());

  DefinitionLimits(LongSupplier limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Returns the heap of the indices and templates of {@code map}. */
  public static long sumMemoryBytes(ClusterMap map) {
    return sumMemoryBytes(map.getIndices()) + sumTemplateBytes(map);
  }

  private static long sumMemoryBytes(Collection<IndexMetadata> definitions) {
    return definitions.stream()
            .mapToLong(
                index ->
                    MEMORY_BYTES_BY_DEFINITION.getUnchecked(index)
                        + SynonymSizes.getKnownGrowthBytes(index.schema().analysis()))
            .sum()
        - SynonymSizes.sumDuplicateTableBytes(
            definitions.stream().map(index -> index.schema().analysis()).toList());
  }

  /**
   * Throws a 400 if the analyzers of {@code settings} alone exceed the limit, without building
   * them.
   */
  public static void checkAnalyzerSizes(Collection<AnalysisSettings> settings) {
    PROCESS.checkTotalMemory(
        settings.stream().mapToLong(SynonymSizes::measureExpansionBytes).sum()
            - SynonymSizes.sumDuplicateTableBytes(settings));
  }

  /** Throws a 400 if a definition grows from {@code current} to {@code planned} past a limit. */
  public void checkGrowth(ClusterMap current, ClusterMap planned) {
    long grownBytes = 0;
    Map<IndexId, IndexMetadata> currentDefinitions = getNewestDefinitions(current);
    Collection<IndexMetadata> plannedDefinitions = getNewestDefinitions(planned).values();
    for (IndexMetadata next : plannedDefinitions) {
      grownBytes = checkDefinition(currentDefinitions.get(next.id()), next, grownBytes);
    }
    long templateBytes = sumTemplateBytes(planned);
    if (grownBytes > 0 || templateBytes > sumTemplateBytes(current)) {
      checkTotalMemory(sumMemoryBytes(plannedDefinitions) + templateBytes);
    }
  }

  /**
   * Checks one of the definitions of a change, so that a change of many indices is refused before
   * all are built or encoded.
   *
   * @param grownBytes the heap of the earlier definitions of the change that have grown
   * @return {@code grownBytes}, plus the heap of {@code next} if it has grown
   */
  public long checkDefinition(
      @Nullable IndexMetadata previous, IndexMetadata next, long grownBytes) {
    if (previous != null && next.schema().epoch() <= previous.schema().epoch()) {
      return grownBytes;
    }
    // Aliases share one filter until they are encoded.
    long filterBytes = estimateFilterBytes(next);
    if (filterBytes - (previous == null ? 0 : estimateFilterBytes(previous))
        > MAX_EXEMPT_GROWTH_BYTES) {
      checkTotalMemory(grownBytes + filterBytes);
    }
    if (previous != null && !isLarger(next, previous)) {
      return grownBytes;
    }
    checkSchemaSize(next);
    long totalBytes = grownBytes + MEMORY_BYTES_BY_DEFINITION.getUnchecked(next);
    checkTotalMemory(totalBytes);
    return totalBytes;
  }

  private static long estimateFilterBytes(IndexMetadata index) {
    return index.aliasOptions().values().stream()
        .map(AliasOptions::filter)
        .filter(Objects::nonNull)
        .mapToLong(filter -> (long) HEAP_BYTES_PER_ENCODED_BYTE * filter.length())
        .sum();
  }

  /** Returns the heap of the built analyzers of {@code settings}, without building them. */
  public static long measureAnalyzerBytes(AnalysisSettings settings) {
    return SynonymSizes.measureExpansionBytes(settings)
        + AnalyzerSizes.estimateFilterBytes(settings);
  }

  /**
   * Throws a 400 unless analyzers of {@code addedBytes} fit, before they are built for validation.
   */
  public void checkRoomForAnalyzers(ClusterMap map, long addedBytes) {
    if (addedBytes > MAX_EXEMPT_GROWTH_BYTES) {
      checkTotalMemory(
          sumMemoryBytes(getNewestDefinitions(map).values()) + sumTemplateBytes(map) + addedBytes);
    }
  }

  private static Map<IndexId, IndexMetadata> getNewestDefinitions(ClusterMap map) {
    Map<IndexId, IndexMetadata> definitions = new LinkedHashMap<>();
    Stream.concat(
            map.getIndices().stream(),
            map.getSchemaChanges().stream().flatMap(change -> change.updatedIndices().stream()))
        .forEach(index -> definitions.put(index.id(), index));
    return definitions;
  }

  private boolean isLarger(IndexMetadata next, IndexMetadata previous) {
    long growthBytes =
        MEMORY_BYTES_BY_DEFINITION.getUnchecked(next)
            - MEMORY_BYTES_BY_DEFINITION.getUnchecked(previous);
    return growthBytes > MAX_EXEMPT_GROWTH_BYTES
        || !next.schema().mapping().getSize().equals(previous.schema().mapping().getSize());
  }

  private static void checkSchemaSize(IndexMetadata index) {
    int schemaBytes = IndexSchema.CODEC.encode(index.schema()).length;
    if (schemaBytes > MAX_SCHEMA_BYTES) {
      throw ErrorType.VALIDATION.createException(
          "the mapping and analysis settings of index [%s] may have at most %d bytes together, got %d",
          index.name(), MAX_SCHEMA_BYTES, schemaBytes);
    }
  }

  private void checkTotalMemory(long memoryBytes) {
    long maxMemoryBytes = limitBytes.getAsLong();
    if (memoryBytes > maxMemoryBytes) {
      throw ErrorType.VALIDATION.createException(
          "the definitions of all indices would take %d bytes of memory, but the limit is %d, a quarter of the controller's heap or what its data leaves; delete an index or increase the heap of every node",
          memoryBytes, maxMemoryBytes);
    }
  }

  private static long estimateMemoryBytes(IndexMetadata index) {
    return estimateRecordBytes(index)
        + AnalyzerSizes.estimateExpansionBytes(index.schema().analysis());
  }

  private static long sumTemplateBytes(ClusterMap map) {
    return map.getTemplates().listAll().stream()
        .mapToLong(MEMORY_BYTES_BY_TEMPLATE::getUnchecked)
        .sum();
  }

  private static long estimateRecordBytes(Record value) {
    EncodedSize size = EncodedSize.measureRecord(value);
    return (long) HEAP_BYTES_PER_ENCODED_BYTE * size.byteCount()
        + (long) HEAP_BYTES_PER_TOKEN * size.tokenCount();
  }
}
