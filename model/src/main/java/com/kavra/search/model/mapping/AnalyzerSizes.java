package com.kavra.search.model.mapping;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.kavra.search.model.mapping.AnalysisSettings.Definition;
import java.util.List;
import java.util.Map;

/** Estimates the heap of analyzers without building them. */
public final class AnalyzerSizes {
  private static final int BYTES_PER_SYNONYM_PAIR = 3;
  private static final int BYTES_PER_VALUE = 24;
  private static final long BYTES_PER_CHARACTER = 3;

  private AnalyzerSizes() {}

  /**
   * Returns the heap that is not proportional to the text of {@code settings}: a synonym rule
   * expands to pairs, and each analyzer builds its own copy of a component.
   */
  public static long estimateExpansionBytes(AnalysisSettings settings) {
    return estimateComponentBytes(settings, "filter", settings.filters())
        + estimateComponentBytes(settings, "char_filter", settings.charFilters())
        + estimateComponentBytes(settings, "tokenizer", settings.tokenizers());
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

  private static long estimateCopyBytes(Definition component) {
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
