package com.kavra.search.engine.analysis;

import com.google.common.collect.Iterables;
import com.kavra.search.model.codec.RegularExpressions;
import com.kavra.search.model.mapping.AnalysisSettings;
import com.kavra.search.model.mapping.AnalysisSettings.Definition;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Estimates the heap of the tables that a short parameter expands to, such as {@code _greek_}. Each
 * use of a component builds its own.
 */
final class TableSizes {
  private static final long BYTES_PER_WORD = 48;

  /** The default list of a stop filter, of which the Japanese one is the longest. */
  private static final long DEFAULT_STOP_WORD_BYTES = 128 * BYTES_PER_WORD;

  /** One byte for each character up to the highest that has a type. */
  private static final long TYPE_TABLE_BYTES = 68 << 10;

  private static final long UNICODE_SET_BYTES = 16 << 10;
  private static final long BYTES_PER_INSTRUCTION = 64;

  /** The ranges of the largest Unicode class, which the copies of a repetition share. */
  private static final long UNICODE_CLASS_BYTES = 6 << 10;

  private static final Pattern UNICODE_CLASS = Pattern.compile("\\\\[pP]");

  private TableSizes() {}

  /** Returns the heap of the tables of all analyzers and normalizers of {@code settings}. */
  static long estimateTotalBytes(AnalysisSettings settings) {
    Iterable<Definition> analyzers =
        Iterables.concat(settings.analyzers().values(), settings.normalizers().values());
    long totalBytes =
        estimateUsedBytes(analyzers, "filter", settings.filters())
            + estimateUsedBytes(analyzers, "char_filter", settings.charFilters())
            + estimateUsedBytes(analyzers, "tokenizer", settings.tokenizers());
    for (Definition analyzer : analyzers) {
      totalBytes += estimateTableBytes(analyzer);
    }
    return totalBytes;
  }

  /** Returns the heap of the tables of one copy of {@code component}. */
  static long estimateTableBytes(Definition component) {
    return Stream.of("stopwords", "common_words")
            .flatMap(parameter -> component.getValues(parameter).stream())
            .mapToLong(TableSizes::estimateListBytes)
            .sum()
        + Stream.of("pattern", "patterns", "keywords_pattern")
            .flatMap(parameter -> component.getValues(parameter).stream())
            .mapToLong(TableSizes::estimatePatternBytes)
            .sum()
        + (component.getValue("type", "").endsWith("stop") ? DEFAULT_STOP_WORD_BYTES : 0)
        + (component.getValues("type_table").isEmpty() ? 0 : TYPE_TABLE_BYTES)
        + (component.getValues("unicode_set_filter").isEmpty() ? 0 : UNICODE_SET_BYTES);
  }

  private static long estimateUsedBytes(
      Iterable<Definition> analyzers, String parameter, Map<String, Definition> componentsByName) {
    Map<String, Long> bytesByName = new HashMap<>();
    long totalBytes = 0;
    for (Definition analyzer : analyzers) {
      for (String name : analyzer.getValues(parameter)) {
        totalBytes +=
            bytesByName.computeIfAbsent(
                name,
                _ ->
                    estimateTableBytes(
                        componentsByName.getOrDefault(name, Definition.ofType(name))));
      }
    }
    return totalBytes;
  }

  private static long estimateListBytes(String word) {
    Language language =
        word.length() > 2 && word.startsWith("_")
            ? Language.findLanguage(word.substring(1, word.length() - 1))
            : null;
    return language == null ? 0 : BYTES_PER_WORD * language.stopWords().get().size();
  }

  static long estimatePatternBytes(String expression) {
    return BYTES_PER_INSTRUCTION * RegularExpressions.estimateProgramSize(expression)
        + UNICODE_CLASS_BYTES * UNICODE_CLASS.matcher(expression).results().count();
  }
}
