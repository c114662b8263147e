package com.kavra.search.model.mapping;

import com.kavra.search.model.ByteSizes;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.PartitionId;
import java.util.Arrays;
import java.util.List;

/** The numeric index settings, with their defaults and limits. */
public enum IndexSetting {
  PARTITIONS_PER_GENERATION("partitions_per_generation", 256, 1, PartitionId.MAX_SLOT_COUNT, false),
  PARTITION_MAX_DOCS("partition_max_docs", 10_000_000, 1, Integer.MAX_VALUE, true),
  PARTITION_MAX_BYTES("partition_max_bytes", 10L << 30, 1, 1L << 40, true),
  NUMBER_OF_REPLICAS("number_of_replicas", 2, 0, 63, true),
  MAX_VOTERS("max_voters", 7, 3, 7, true),
  NUMBER_OF_SHARDS("number_of_shards", 1, 1, 1024, false),
  MAX_RESULT_WINDOW("max_result_window", 10_000, 1, Integer.MAX_VALUE, true),
  SEARCH_COORDINATOR_COUNT("search.coordinator_count", 0, 0, 10_000, true),
  SEARCH_FRAME_INTERVAL_MILLIS("search.frame_interval_millis", 0, 0, 100, true),
  SEARCH_MAX_PREFETCH_MB_PER_SECOND("search.max_prefetch_mb_per_second", 112, 0, 1_000_000, true),
  KNN_TRAINING_THRESHOLD("knn.training_threshold", 10_000, 100, Integer.MAX_VALUE, true),
  NESTED_OBJECTS_LIMIT("mapping.nested_objects.limit", 10_000, 0, Integer.MAX_VALUE, true),
  TOTAL_FIELDS_LIMIT("mapping.total_fields.limit", 1000, 0, 50_000, true);

  private final String key;
  private final long defaultValue;
  private final long min;
  private final long max;
  private final boolean isUpdatable;

  IndexSetting(String name, long defaultValue, long min, long max, boolean isUpdatable) {
    this.key = "index." + name;
    this.defaultValue = defaultValue;
    this.min = min;
    this.max = max;
    this.isUpdatable = isUpdatable;
  }

  static IndexSetting forKey(String key) {
    return Arrays.stream(values())
        .filter(setting -> setting.key.equals(key))
        .findFirst()
        .orElseThrow(() -> ErrorType.ILLEGAL_ARGUMENT.createException("unknown setting [%s]", key));
  }

  /** Returns the flat name, with the {@code index.} prefix. */
  public String getKey() {
    return key;
  }

  long getDefaultValue() {
    return defaultValue;
  }

  boolean isUpdatable() {
    return isUpdatable;
  }

  long parseValue(List<String> values) {
    String text = String.join(",", values);
    long value =
        this == PARTITION_MAX_BYTES || text.matches("\\d+")
            ? ByteSizes.parseBytes(text).orElse(-1)
            : -1;
    if (value >= min && value <= max) {
      return value;
    }
    throw ErrorType.ILLEGAL_ARGUMENT.createException(
        "setting [%s] must be from %d to %d, got [%s]", key, min, max, text);
  }
}
