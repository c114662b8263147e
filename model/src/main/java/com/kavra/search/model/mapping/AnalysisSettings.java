package com.kavra.search.model.mapping;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.FeatureVersion;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The {@code index.analysis} and {@code index.similarity} settings: the custom components of each
 * kind by name. The engine validates the definitions when it builds the analyzers.
 *
 * @param rulesVersion the stored format version that created the index, 3 also for 4, or 0 for one
 *     before 3. Postings outlive log entries, so the meaning of a definition follows the index.
 */
public record AnalysisSettings(
    SortedMap<String, Definition> analyzers,
    SortedMap<String, Definition> filters,
    // Stored format version 1 lacks the following.
    @JsonSetter(nulls = Nulls.AS_EMPTY) SortedMap<String, Definition> tokenizers,
    @JsonSetter(nulls = Nulls.AS_EMPTY) SortedMap<String, Definition> charFilters,
    @JsonSetter(nulls = Nulls.AS_EMPTY) SortedMap<String, Definition> normalizers,
    @JsonSetter(nulls = Nulls.AS_EMPTY) SortedMap<String, Definition> similarities,
    @JsonSetter(nulls = Nulls.AS_EMPTY) int rulesVersion) {
  /** The rules of a requested definition, until {@link #withRules}. */
  private static final int CURRENT_RULES_VERSION = 3;

  /** The analyzer of a text field that names none. It is {@code standard} unless defined. */
  public static final String DEFAULT_ANALYZER_NAME = "default";

  public static final AnalysisSettings EMPTY =
      new AnalysisSettings(
          new TreeMap<>(),
          new TreeMap<>(),
          new TreeMap<>(),
          new TreeMap<>(),
          new TreeMap<>(),
          new TreeMap<>(),
          CURRENT_RULES_VERSION);

  private static final String KEY_PREFIX = "index.analysis.";
  private static final String SIMILARITY_PREFIX = "index.similarity.";

  private static final int MAX_PARAMETER_COUNT = 32;

  /** The parameters of a component. A scalar is a list of one value. */
  public record Definition(SortedMap<String, List<String>> parameters) {
    /** Returns the definition of a built-in component, which has only a type. */
    public static Definition ofType(String type) {
      return new Definition(new TreeMap<>(Map.of("type", List.of(type))));
    }

    public Definition withValue(String name, String value) {
      SortedMap<String, List<String>> changed = new TreeMap<>(parameters);
      changed.put(name, List.of(value));
      return new Definition(changed);
    }

    public List<String> getValues(String name) {
      return parameters.getOrDefault(name, List.of());
    }

    public String getValue(String name, String defaultValue) {
      List<String> values = getValues(name);
      return values.isEmpty() ? defaultValue : values.getFirst();
    }
  }

  /** Returns whether {@code key} is one of these settings. */
  static boolean hasKey(String key) {
    return key.startsWith(KEY_PREFIX) || key.startsWith(SIMILARITY_PREFIX);
  }

  /** Returns the similarity of {@code field}, or throws a 400. */
  public Similarity resolveSimilarity(FieldMapping field) {
    String name = field.options().getSimilarity();
    Definition definition = similarities.get(name);
    if (definition == null && !name.equals("default") && !name.equals("BM25")) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "[similarity] must be BM25 or a name from index.similarity, got [%s]", name);
    }
    return definition == null ? Similarity.DEFAULT : Similarity.parse(name, definition);
  }

  /**
   * Returns whether built-in components ignore custom ones of the same name, and a rule or a list
   * may stand for several words.
   */
  public boolean hasVersion3Rules() {
    return rulesVersion >= 3;
  }

  /**
   * Returns whether the Kuromoji and ICU components read all their parameters as OpenSearch does.
   */
  public boolean hasVersion5Rules() {
    return rulesVersion >= FeatureVersion.V5.getNumber();
  }

  /** Returns these definitions with the rules of an index that {@code version} creates. */
  public AnalysisSettings withRules(FeatureVersion version) {
    return version.isAtLeast(FeatureVersion.V5)
        ? new AnalysisSettings(
            analyzers,
            filters,
            tokenizers,
            charFilters,
            normalizers,
            similarities,
            FeatureVersion.V5.getNumber())
        : this;
  }

  /** Returns whether no component of an analyzer is defined. */
  public boolean isEmpty() {
    return analyzers.isEmpty()
        && filters.isEmpty()
        && tokenizers.isEmpty()
        && charFilters.isEmpty()
        && normalizers.isEmpty();
  }

  /** Returns these definitions with the parameters in {@code update} added, replaced or reset. */
  public AnalysisSettings merge(IndexSettings update) {
    AnalysisSettings merged =
        new AnalysisSettings(
            new TreeMap<>(analyzers),
            new TreeMap<>(filters),
            new TreeMap<>(tokenizers),
            new TreeMap<>(charFilters),
            new TreeMap<>(normalizers),
            new TreeMap<>(similarities),
            rulesVersion);
    update.resetKeys().stream()
        .filter(AnalysisSettings::hasKey)
        .forEach(key -> merged.setParameter(key, null));
    update
        .values()
        .forEach(
            (key, values) -> {
              if (hasKey(key)) {
                merged.setParameter(key, values);
              }
            });
    AnalysisRequests.checkChangedDefinitions(this, merged);
    // Analyzers are cached by the identity of their settings.
    return merged.equals(this) ? this : merged;
  }

  /** Returns the index settings that define these components. */
  SortedMap<String, List<String>> toSettingValues() {
    SortedMap<String, List<String>> values = new TreeMap<>();
    Map.of(
            KEY_PREFIX + "analyzer.",
            analyzers,
            KEY_PREFIX + "filter.",
            filters,
            KEY_PREFIX + "tokenizer.",
            tokenizers,
            KEY_PREFIX + "char_filter.",
            charFilters,
            KEY_PREFIX + "normalizer.",
            normalizers,
            SIMILARITY_PREFIX,
            similarities)
        .forEach(
            (prefix, definitions) ->
                definitions.forEach(
                    (name, definition) ->
                        definition
                            .parameters()
                            .forEach(
                                (key, value) -> values.put(prefix + name + "." + key, value))));
    return values;
  }

  /** Removes the parameter if {@code values} is null, and a definition with its last parameter. */
  private void setParameter(String key, @Nullable List<String> values) {
    String[] names =
        key.substring((key.startsWith(KEY_PREFIX) ? KEY_PREFIX : "index.").length())
            .split("\\.", 3);
    SortedMap<String, Definition> definitions =
        switch (names.length < 3 ? "" : names[0]) {
          case "analyzer" -> analyzers;
          case "filter" -> filters;
          case "tokenizer" -> tokenizers;
          case "char_filter" -> charFilters;
          case "normalizer" -> normalizers;
          case "similarity" -> similarities;
          default ->
              throw ErrorType.ILLEGAL_ARGUMENT.createException(
                  "unsupported setting [%s]; index.analysis has analyzer, normalizer, tokenizer, filter and char_filter",
                  key);
        };
    Definition existing = definitions.get(names[1]);
    SortedMap<String, List<String>> parameters =
        existing == null ? new TreeMap<>() : new TreeMap<>(existing.parameters());
    parameters.compute(names[2], (_, _) -> values);
    if (parameters.size() > MAX_PARAMETER_COUNT) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "%s [%s] has more than %d parameters", names[0], names[1], MAX_PARAMETER_COUNT);
    }
    definitions.compute(
        names[1], (_, _) -> parameters.isEmpty() ? null : new Definition(parameters));
  }
}
