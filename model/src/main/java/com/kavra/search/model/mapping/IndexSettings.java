package com.kavra.search.model.mapping;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.FeatureVersion;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/**
 * The validated settings of an index.
 *
 * @param values the settings that were given, by flat key with the {@code index.} prefix. A scalar
 *     is a list of one value. Never modified.
 * @param resetKeys the settings that were given as null
 */
public record IndexSettings(
    SortedMap<String, List<String>> values,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> resetKeys) {
  public static final IndexSettings DEFAULTS = new IndexSettings(new TreeMap<>());

  /**
   * Accepted and, apart from {@link #SLOW_LOG_KEY}, without effect. They tune OpenSearch's storage,
   * caches, logs or own limits.
   */
  private static final Pattern INEFFECTIVE_KEY =
      Pattern.compile(
          "index\\.(refresh_interval|codec|number_of_routing_shards|max_(ngram|shingle)_diff"
              + "|mapping\\.nested_fields\\.limit|knn(\\.(?!training_threshold).+)?"
              + "|(translog|merge|search\\.(slowlog|idle)|indexing\\.slowlog|(requests|queries)\\.cache)\\..+)");

  /**
   * What OpenSearch or Kavra Search adds to the settings of an index by itself. These describe that
   * index and its cluster, so a new index that is created from a copy of its settings drops them.
   */
  private static final Pattern GENERATED_KEY =
      Pattern.compile(
          "index\\.(uuid|history\\.uuid|provided_name|creation_date(_string)?|gc_deletes_since|replication\\.type"
              + "|routing_partition_size|verified_before_close|blocks\\.read_only_allow_delete"
              + "|(version|resize|remote_store|routing\\.allocation\\.initial_recovery)\\..+)");

  /** The settings that only the controller and background tasks read. */
  private static final Pattern PLACEMENT_KEY =
      Pattern.compile(
          "index\\.(number_of_(replicas|shards)|max_voters|partition_max_(docs|bytes)"
              + "|knn\\.training_threshold)");

  /** The settings that change how searches travel, and no result. They need feature version 6. */
  private static final Pattern SEARCH_ROUTING_KEY =
      Pattern.compile(
          "index\\.search\\.(coordinator_count|frame_interval_millis|max_prefetch_mb_per_second)");

  public static final String WRITE_BLOCK_KEY = "index.blocks.write";

  /** How long a delete with an external version keeps that version, from feature version 6. */
  public static final String DELETE_RETENTION_KEY = "index.gc_deletes";

  public static final String DEFAULT_DELETE_RETENTION = "7d";

  private static final String DEFAULT_PIPELINE_KEY = "index.search.default_pipeline";
  private static final String ESCAPE_HTML_KEY = "index.highlight.escape_html";
  private static final Set<String> BOOLEAN_KEYS = Set.of(WRITE_BLOCK_KEY, ESCAPE_HTML_KEY);
  private static final String SLOW_LOG_KEY = "index.search.slowlog.threshold.query.warn";
  private static final Duration DEFAULT_SLOW_LOG_THRESHOLD = Duration.ofMillis(500);
  private static final int MAX_KEY_LENGTH = 1000;
  private static final List<String> TRUE = List.of("true");
  private static final List<String> FALSE = List.of("false");

  public IndexSettings(SortedMap<String, List<String>> values) {
    this(values, List.of());
  }

  /** Parses settings that are flat or nested, with or without the {@code index.} prefix. */
  public static IndexSettings parse(JsonNode settings) {
    return parseExcept(settings, _ -> false);
  }

  /**
   * Like {@link #parse}, and also accepts all that {@code GET _settings} returns for another index.
   */
  public static IndexSettings parseForNewIndex(JsonNode settings) {
    return parseExcept(settings, GENERATED_KEY.asMatchPredicate());
  }

  private static IndexSettings parseExcept(JsonNode settings, Predicate<String> isIgnoredKey) {
    if (!settings.isObject()) {
      throw ErrorType.PARSING.createException("[settings] must be an object, got [%s]", settings);
    }
    IndexSettings parsed = new IndexSettings(new TreeMap<>(), new ArrayList<>());
    parsed.flatten("", settings);
    parsed.values.keySet().removeIf(isIgnoredKey);
    parsed.resetKeys.removeIf(isIgnoredKey);
    parsed.values.forEach(IndexSettings::validateSetting);
    parsed.resetKeys.forEach(key -> validateSetting(key, List.of()));
    parsed.getAnalysis();
    return parsed;
  }

  /** Returns whether the setting {@code key} is a list, even if it has one value. */
  public static boolean isListKey(String key) {
    return AnalysisRequests.isListKey(key);
  }

  /** Returns these settings changed by {@code update}. */
  public IndexSettings merge(IndexSettings update) {
    SortedMap<String, List<String>> merged = new TreeMap<>(values);
    for (String key : Iterables.concat(update.values.keySet(), update.resetKeys)) {

      if (isNumeric(key) && !IndexSetting.forKey(key).isUpdatable()) {
        throw ErrorType.ILLEGAL_ARGUMENT.createException(
            "setting [%s] can be set only when the index is created", key);
      }
    }
    merged.keySet().removeAll(Set.copyOf(update.resetKeys));
    merged.putAll(update.values);
    // Releases up to 0.2.0 stored a null in a new index as an empty list.
    merged
        .entrySet()
        .removeIf(entry -> entry.getValue().isEmpty() && !AnalysisSettings.hasKey(entry.getKey()));
    IndexSettings result = new IndexSettings(merged);
    result.checkVoterCount(update);
    return result;
  }

  /** Returns these settings, with the values of {@code schema} for those that it also holds. */
  public IndexSettings withValuesOf(IndexSchema schema) {
    SortedMap<String, List<String>> changed = new TreeMap<>(values);
    changed.keySet().removeIf(AnalysisSettings::hasKey);
    changed.putAll(schema.analysis().toSettingValues());
    if (getIntValue(IndexSetting.MAX_RESULT_WINDOW) != schema.maxResultWindow()) {
      changed.put(
          IndexSetting.MAX_RESULT_WINDOW.getKey(),
          List.of(Integer.toString(schema.maxResultWindow())));
    }
    return new IndexSettings(changed);
  }

  /** Returns the value of {@code setting}, or its default. Parses it, so not for hot paths. */
  public long getValue(IndexSetting setting) {
    List<String> value = values.getOrDefault(setting.getKey(), List.of());
    return value.isEmpty() ? setting.getDefaultValue() : setting.parseValue(value);
  }

  /** Returns whether {@code setting} was given a value, which may equal its default. */
  public boolean hasValue(IndexSetting setting) {
    return !values.getOrDefault(setting.getKey(), List.of()).isEmpty();
  }

  /** Like {@link #getValue}, for the settings whose range fits in an int. */
  public int getIntValue(IndexSetting setting) {
    return Math.toIntExact(getValue(setting));
  }

  /**
   * Throws a 400 if {@code requested}, which these settings include, leaves copies without a vote
   * and does not say so. Settings that an earlier release stored pass until a request changes
   * either count.
   */
  public void checkVoterCount(IndexSettings requested) {
    String replicasKey = IndexSetting.NUMBER_OF_REPLICAS.getKey();
    String votersKey = IndexSetting.MAX_VOTERS.getKey();
    long replicaCount = getValue(IndexSetting.NUMBER_OF_REPLICAS);
    long maxVoterCount = getValue(IndexSetting.MAX_VOTERS);
    if ((requested.values.containsKey(replicasKey)
            || requested.values.containsKey(votersKey)
            || requested.resetKeys.contains(votersKey))
        && replicaCount >= maxVoterCount
        && !hasValue(IndexSetting.MAX_VOTERS)) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "setting [%s] is %d, but at most %d copies vote, and a write is acknowledged by a majority of those: set [%s] as well",
          replicasKey, replicaCount, maxVoterCount, votersKey);
    }
  }

  /** Throws a 400 if a setting that is reset is a pattern, which {@link #merge} would ignore. */
  public void checkExactResetKeys() {
    for (String key : resetKeys) {
      if (key.contains("*")) {
        throw ErrorType.ILLEGAL_ARGUMENT.createException(
            "settings cannot be reset by a pattern, got [%s]; name each setting", key);
      }
    }
  }

  /** Returns whether the index refuses writes of documents. */
  public boolean isWriteBlocked() {
    return TRUE.equals(values.get(WRITE_BLOCK_KEY));
  }

  /** Returns whether a highlight with HTML tags and without an {@code encoder} escapes its text. */
  public boolean escapesHighlights() {
    return !FALSE.equals(values.get(ESCAPE_HTML_KEY));
  }

  /** Returns the name of the search pipeline for a search that names none. */
  public Optional<String> findDefaultSearchPipeline() {
    return values.getOrDefault(DEFAULT_PIPELINE_KEY, List.of()).stream().findFirst();
  }

  /** Throws a 400 for a setting that {@code version} lacks. */
  public void checkSupportedBy(FeatureVersion version) {
    for (String key : Iterables.concat(values.keySet(), resetKeys)) {
      if (key.startsWith("index.knn")
          || key.equals(DEFAULT_PIPELINE_KEY)
          || SEARCH_ROUTING_KEY.matcher(key).matches()) {
        version.checkSupports(FeatureVersion.V6, "setting [" + key + "]");
      }
    }
    if (values.containsKey(DELETE_RETENTION_KEY) || resetKeys.contains(DELETE_RETENTION_KEY)) {
      version.checkSupports(FeatureVersion.V6, "setting [" + DELETE_RETENTION_KEY + "]");
    }
  }

  /** Returns the duration from which a search is logged as slow, or nothing if none is. */
  public Optional<Duration> findSlowLogThreshold() {
    return parseSlowLogThreshold(values.getOrDefault(SLOW_LOG_KEY, List.of()));
  }

  /** Returns the value of {@link #DELETE_RETENTION_KEY}. */
  public Duration getDeleteRetention() {
    return parseDeleteRetention(values.getOrDefault(DELETE_RETENTION_KEY, List.of()));
  }

  /** Returns whether every read and write has the same outcome under {@code other}. */
  public boolean hasSameRequestRules(IndexSettings other) {
    return Sets.union(values.keySet(), other.values.keySet()).stream()
        .allMatch(
            key ->
                Objects.equals(values.get(key), other.values.get(key))
                    || key.equals(DELETE_RETENTION_KEY)
                    || INEFFECTIVE_KEY.matcher(key).matches()
                    || SEARCH_ROUTING_KEY.matcher(key).matches()
                    || PLACEMENT_KEY.matcher(key).matches());
  }

  public AnalysisSettings getAnalysis() {
    return AnalysisSettings.EMPTY.merge(this);
  }

  private void flatten(String path, JsonNode node) {
    if (path.length() > MAX_KEY_LENGTH) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "the name of a setting may have at most %d characters, got %d in [%.100s...]",
          MAX_KEY_LENGTH, path.length(), path);
    }
    if (node.isObject()) {
      node.forEachEntry((name, child) -> flatten(ObjectMapping.joinPath(path, name), child));
      return;
    }
    String key = path.startsWith("index.") ? path : "index." + path;
    if (node.valueStream().anyMatch(JsonNode::isContainer)) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "setting [%s] must be a value or a list of values", key);
    }
    // An empty list is a value only in the analysis settings.
    if (node.isNull() || (node.isArray() && node.isEmpty() && !AnalysisSettings.hasKey(key))) {
      resetKeys.add(key);
    } else if (node.isArray()) {
      values.put(key, node.valueStream().map(JsonNode::asString).toList());
    } else {
      values.put(key, AnalysisRequests.splitScalar(key, node.asString()));
    }
  }

  private static Optional<Duration> parseSlowLogThreshold(List<String> value) {
    String text = String.join(",", value);
    return switch (text) {
      case "" -> Optional.of(DEFAULT_SLOW_LOG_THRESHOLD);
      case "-1" -> Optional.empty();
      default -> Optional.of(TimeValues.parse(SLOW_LOG_KEY, text));
    };
  }

  private static Duration parseDeleteRetention(List<String> value) {
    return TimeValues.parse(
        DELETE_RETENTION_KEY, value.isEmpty() ? DEFAULT_DELETE_RETENTION : String.join(",", value));
  }

  private static boolean isNumeric(String key) {
    return !AnalysisSettings.hasKey(key)
        && !key.equals(DELETE_RETENTION_KEY)
        && !key.equals(DEFAULT_PIPELINE_KEY)
        && !BOOLEAN_KEYS.contains(key)
        && !INEFFECTIVE_KEY.matcher(key).matches();
  }

  private static void validateSetting(String key, List<String> value) {
    if (BOOLEAN_KEYS.contains(key)) {
      if (!value.isEmpty() && !value.equals(TRUE) && !value.equals(FALSE)) {
        throw ErrorType.ILLEGAL_ARGUMENT.createException(
            "setting [%s] must be true or false, got %s", key, value);
      }
    } else if (key.equals(DEFAULT_PIPELINE_KEY) && value.size() > 1) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "setting [%s] must be one name, got %d", key, value.size());
    } else if (key.equals(SLOW_LOG_KEY)) {
      parseSlowLogThreshold(value);
    } else if (key.equals(DELETE_RETENTION_KEY)) {
      parseDeleteRetention(value);
    } else if (isNumeric(key)) {
      IndexSetting setting = IndexSetting.forKey(key);
      if (!value.isEmpty()) {
        setting.parseValue(value);
      }
    }
  }
}
