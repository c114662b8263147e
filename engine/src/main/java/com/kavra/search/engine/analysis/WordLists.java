package com.kavra.search.engine.analysis;

import com.google.common.base.Splitter;
import com.kavra.search.model.mapping.AnalysisSettings.Definition;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Rewrites the entries of a filter's lists that stand for several words, as Lucene needs them. */
final class WordLists {
  private WordLists() {}

  static ComponentParameters expandLists(ComponentParameters filter) {
    SortedMap<String, List<String>> parameters = new TreeMap<>(filter.definition().parameters());
    parameters.computeIfPresent(
        "rules", (_, rules) -> rules.stream().flatMap(WordLists::splitOverrideRule).toList());
    parameters.computeIfPresent("common_words", (_, words) -> expandWords(filter, words));
    return new ComponentParameters(filter.description(), new Definition(parameters));
  }

  /** Returns {@code words}, with the stop words of each language that they name. */
  static List<String> expandWords(ComponentParameters component, List<String> words) {
    return Language.parseWords(component, words).stream()
        .map(word -> new String((char[]) word))
        .sorted()
        .toList();
  }

  private static Stream<String> splitOverrideRule(String rule) {
    int arrowIndex = rule.lastIndexOf("=>");
    return arrowIndex < 0
        ? Stream.of(rule)
        : Splitter.on(',')
            .splitToStream(rule.substring(0, arrowIndex))
            .map(word -> word + rule.substring(arrowIndex));
  }
}
