package com.kavra.search.model.mapping;

import com.kavra.search.model.ErrorType;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The {@code index.analysis} settings, fixed when the index is created. The engine validates the
 * definitions when it builds the analyzers.
 *
 * @param analyzers the custom analyzers by name
 * @param filters the custom token filters by name
 */
public record AnalysisSettings(
    SortedMap<String, Definition> analyzers, SortedMap<String, Definition> filters) {
  /** The analyzer of a text field that names none. It is {@code standard} unless defined. */
  public static final String DEFAULT_ANALYZER_NAME = "default";

  public static final AnalysisSettings EMPTY =
      new AnalysisSettings(new TreeMap<>(), new TreeMap<>());

  static final String KEY_PREFIX = "index.analysis.";

  /** The parameters of an analyzer or filter. A scalar is a list of one value. */
  public record Definition(SortedMap<String, List<String>> parameters) {
    public List<String> getValues(String name) {
      return parameters.getOrDefault(name, List.of());
    }

    public String getValue(String name, String defaultValue) {
      List<String> values = getValues(name);
      return values.isEmpty() ? defaultValue : values.getFirst();
    }
  }

  /** Extracts the definitions from flat settings. */
  static AnalysisSettings fromSettings(Map<String, List<String>> settings) {
    AnalysisSettings analysis = new AnalysisSettings(new TreeMap<>(), new TreeMap<>());
    settings.forEach(
        (key, values) -> {
          if (key.startsWith(KEY_PREFIX)) {
            analysis.addParameter(key, values);
          }
        });
    return analysis;
  }

  private void addParameter(String key, List<String> values) {
    String[] names = key.substring(KEY_PREFIX.length()).split("\\.", 3);
    if (names.length < 3 || !(names[0].equals("analyzer") || names[0].equals("filter"))) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "unsupported setting [%s]; index.analysis supports [analyzer] and [filter]", key);
    }
    (names[0].equals("analyzer") ? analyzers : filters)
        .computeIfAbsent(names[1], _ -> new Definition(new TreeMap<>()))
        .parameters()
        .put(names[2], values);
  }
}
