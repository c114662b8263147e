package com.kavra.search.model.mapping;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Ints;
import com.kavra.search.model.mapping.AnalysisSettings.Definition;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Estimates the heap of analyzers without building them. */
public final class AnalyzerSizes {
  private static final int BYTES_PER_SYNONYM_PAIR = 3;
  private static final int BYTES_PER_VALUE = 24;
  private static final long BYTES_PER_CHARACTER = 3;

  /** Includes the arrays of the build. */
  private static final long BYTES_PER_GRAM_CHARACTER = 6;

  private static final Set<String> REPEATING_TOKENIZER_TYPES =
      Set.of("edge_ngram", "ngram", "path_hierarchy");

  private AnalyzerSizes() {}

  /**
   * Returns the heap that is not proportional to the text of {@code settings}: a synonym rule
   * expands to pairs, and each analyzer builds its own copy of a component.
   */
  public static long estimateExpansionBytes(AnalysisSettings settings) {
    return estimateComponentBytes(settings, "filter", settings.filters())
        + estimateComponentBytes(settings, "char_filter", settings.charFilters())
        + estimateComponentBytes(settings, "tokenizer", settings.tokenizers())
        + settings.analyzers().values().stream()
            .mapToLong(analyzer -> estimateSynonymGramBytes(settings, analyzer))
            .sum();
  }

  /** Returns the heap of one copy of each filter of {@code settings}. */
  public static long estimateFilterBytes(AnalysisSettings settings) {
    return Stream.concat(
            settings.filters().values().stream(), settings.charFilters().values().stream())
        .mapToLong(AnalyzerSizes::estimateCopyBytes)
        .sum();
  }

  static long countSynonymPairs(Definition definition) {
    boolean expands = !definition.getValue("expand", "true").equals("false");
    return definition.getValues("synonyms").stream()
        .flatMap(String::lines)
        .mapToLong(rule -> countPairs(rule, expands))
        .sum();
  }

  private static long estimateComponentBytes(
      AnalysisSettings settings, String parameter, Map<String, Definition> componentsByName) {
    Multiset<String> usedNames = HashMultiset.create();
    Iterables.concat(settings.analyzers().values(), settings.normalizers().values())
        .forEach(analyzer -> usedNames.addAll(analyzer.getValues(parameter)));
    long totalBytes = 0;
    for (Multiset.Entry<String> use : usedNames.entrySet()) {
      Definition component = componentsByName.get(use.getElement());
      if (component != null) {
        totalBytes +=
            BYTES_PER_SYNONYM_PAIR * countSynonymPairs(component) * use.getCount()
                + estimateCopyBytes(component) * (use.getCount() - 1);
      }
    }
    return totalBytes;
  }

  /**
   * Synonym rules pass through the tokenizer of their analyzer, which may repeat each character.
   */
  public static long estimateSynonymGramBytes(AnalysisSettings settings, Definition analyzer) {
    String tokenizerName = analyzer.getValue("tokenizer", "");
    Definition tokenizer =
        settings.tokenizers().getOrDefault(tokenizerName, Definition.ofType(tokenizerName));
    if (!REPEATING_TOKENIZER_TYPES.contains(tokenizer.getValue("type", ""))) {
      return 0;
    }
    Map<String, Definition> filtersByName = settings.filters();
    return analyzer.getValues("filter").stream()
        .map(filtersByName::get)
        .filter(Objects::nonNull)
        .flatMap(filter -> filter.getValues("synonyms").stream())
        .flatMap(String::lines)
        .mapToLong(
            rule -> BYTES_PER_GRAM_CHARACTER * rule.length() * countRepetitions(tokenizer, rule))
        .sum();
  }

  /** Returns about how many tokens have each character of {@code rule}, or 0 if only one has. */
  private static long countRepetitions(Definition tokenizer, String rule) {
    long maxGram = Math.min(rule.length(), getGramLength(tokenizer, "max_gram", 2));
    return switch (tokenizer.getValue("type", "")) {
      case "edge_ngram" -> maxGram / 2 + 1;
      case "ngram" -> Math.max(0, maxGram - getGramLength(tokenizer, "min_gram", 1) + 1) * maxGram;
      case "path_hierarchy" ->
          CharMatcher.anyOf(tokenizer.getValue("delimiter", "/")).countIn(rule) / 2;
      default -> 0;
    };
  }

  /** The analyzer's validation refuses a value that is no number. */
  private static int getGramLength(Definition tokenizer, String parameter, int defaultLength) {
    return Math.clamp(
        Objects.requireNonNullElse(Ints.tryParse(tokenizer.getValue(parameter, "")), defaultLength),
        0,
        Short.MAX_VALUE);
  }

  /** Returns the heap of one copy of {@code component} that is proportional to its text. */
  public static long estimateCopyBytes(Definition component) {
    return component.parameters().values().stream()
        .flatMap(List::stream)
        .mapToLong(value -> BYTES_PER_VALUE + BYTES_PER_CHARACTER * value.length())
        .sum();
  }

  private static long countPairs(String rule, boolean expands) {
    List<Long> phraseCounts =
        Splitter.on("=>")
            .omitEmptyStrings()
            .splitToStream(rule.replaceAll("\\\\.", "x"))
            .map(side -> CharMatcher.is(',').countIn(side) + 1L)
            .toList();
    long inputCount = phraseCounts.isEmpty() ? 0 : phraseCounts.getFirst();
    if (phraseCounts.size() > 1) {
      return inputCount * phraseCounts.getLast();
    }
    return expands ? inputCount * (inputCount - 1) : inputCount;
  }
}
