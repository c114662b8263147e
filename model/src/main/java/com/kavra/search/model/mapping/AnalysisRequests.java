package com.kavra.search.model.mapping;

import static com.google.common.collect.ImmutableSet.toImmutableSet;

import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.codec.RegularExpressions;
import com.kavra.search.model.mapping.AnalysisSettings.Definition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Reads and limits the analysis settings of a request. Stored settings never pass through here,
 * because an index must open with whatever an earlier release accepted.
 */
final class AnalysisRequests {
  /** Each filter calls the previous one, so this bounds the depth of the stack. */
  private static final int MAX_FILTER_COUNT = 100;

  private static final int MAX_SYNONYM_PAIR_COUNT = 5_000_000;

  /** Every node analyzes the rules for each analyzer, which takes about 6 s at this limit. */
  private static final long MAX_ANALYZED_SYNONYM_CHARS = 16_000_000;

  /** The lists of names or words. In rules and expressions a comma has a meaning of its own. */
  private static final Set<String> LIST_PARAMETERS =
      Set.of(
          "articles",
          "char_filter",
          "common_words",
          "escaped_tags",
          "filter",
          "keep_words",
          "keywords",
          "protected_words",
          "stem_exclusion",
          "stopwords",
          "token_chars",
          "word_list");

  /** The lists of rules, in which a comma separates only if each part is a whole rule. */
  private static final Set<String> RULE_PARAMETERS =
      Set.of("mappings", "rules", "synonyms", "type_table");

  private AnalysisRequests() {}

  /** Returns the values of the setting {@code key}, which was given as the scalar {@code text}. */
  static List<String> splitScalar(String key, String text) {
    String parameter = getParameterName(key);
    boolean isRuleList =
        RULE_PARAMETERS.contains(parameter)
            && Splitter.on(',').splitToStream(text).allMatch(AnalysisRequests::hasOnlyArrowRules);
    boolean isSeparatorList = parameter.equals("tokenize_on_chars") && !text.equals(",");
    return AnalysisSettings.hasKey(key)
            && (isRuleList || isSeparatorList || LIST_PARAMETERS.contains(parameter))
        ? Splitter.on(',').trimResults().omitEmptyStrings().splitToList(text)
        : List.of(text);
  }

  /** Returns whether the setting {@code key} is a list, whatever its length. */
  static boolean isListKey(String key) {
    String parameter = getParameterName(key);
    return AnalysisSettings.hasKey(key)
        && (LIST_PARAMETERS.contains(parameter)
            || RULE_PARAMETERS.contains(parameter)
            || parameter.equals("tokenize_on_chars")
            || parameter.equals("patterns"));
  }

  private static String getParameterName(String key) {
    return key.substring(key.lastIndexOf('.') + 1);
  }

  private static boolean hasOnlyArrowRules(String text) {
    return Splitter.on('\n').splitToStream(text.strip()).allMatch(line -> line.contains("=>"));
  }

  /** Throws a 400 if a definition exceeds a limit, or would not mean what it does in Java. */
  static void checkChangedDefinitions(AnalysisSettings current, AnalysisSettings changed) {
    long synonymChars = countAnalyzedSynonymChars(changed);
    if (synonymChars > MAX_ANALYZED_SYNONYM_CHARS
        && synonymChars > countAnalyzedSynonymChars(current)) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "the synonym rules of an index may have at most %d characters, counted once for each analyzer that uses them, got %d",
          MAX_ANALYZED_SYNONYM_CHARS, synonymChars);
    }
    Sets.difference(listDefinitions(changed), listDefinitions(current))
        .forEach(entry -> checkDefinition(entry.getKey(), entry.getValue()));
  }

  private static long countAnalyzedSynonymChars(AnalysisSettings settings) {
    Map<String, Long> charCountsByFilter = new HashMap<>();
    settings
        .filters()
        .forEach(
            (name, filter) ->
                charCountsByFilter.put(
                    name,
                    filter.getValues("synonyms").stream()
                        .mapToLong(rule -> rule.length() + 1L)
                        .sum()));
    return settings.analyzers().values().stream()
        .flatMap(analyzer -> analyzer.getValues("filter").stream())
        .mapToLong(name -> charCountsByFilter.getOrDefault(name, 0L))
        .sum();
  }

  private static Set<Map.Entry<String, Definition>> listDefinitions(AnalysisSettings settings) {
    return Stream.of(
            settings.analyzers(),
            settings.normalizers(),
            settings.filters(),
            settings.tokenizers(),
            settings.charFilters())
        .flatMap(definitions -> definitions.entrySet().stream())
        .collect(toImmutableSet());
  }

  private static void checkDefinition(String name, Definition definition) {
    int filterCount =
        definition.getValues("char_filter").size() + definition.getValues("filter").size();
    if (filterCount > MAX_FILTER_COUNT) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "an analyzer may have at most %d filters, got %d in [%s]",
          MAX_FILTER_COUNT, filterCount, name);
    }

    if (AnalyzerSizes.countSynonymPairs(definition) > MAX_SYNONYM_PAIR_COUNT) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "filter [%s]: the rules expand to more than %d pairs", name, MAX_SYNONYM_PAIR_COUNT);
    }
    listExpressions(definition).forEach(RegularExpressions::checkJavaSyntax);
  }

  private static Stream<String> listExpressions(Definition definition) {
    return Stream.of("pattern", "patterns", "keywords_pattern")
        .flatMap(parameter -> definition.getValues(parameter).stream());
  }
}
