package com.kavra.search.engine.analysis;

import com.google.common.base.Splitter;
import com.kavra.search.model.mapping.AnalysisSettings;
import com.kavra.search.model.mapping.AnalysisSettings.Definition;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Rewrites the parameters of a Kuromoji or ICU analyzer or token filter, so that it reads them as
 * OpenSearch does. An index from before feature version 5 keeps its tokens.
 */
final class PluginParameters {
  private static final Splitter TAG_SPLITTER = Splitter.on(',').trimResults().omitEmptyStrings();

  private PluginParameters() {}

  static ComponentParameters applyRules(AnalysisSettings settings, ComponentParameters component) {
    if (!settings.hasVersion5Rules()) {
      return component;
    }
    SortedMap<String, List<String>> parameters = new TreeMap<>(component.definition().parameters());
    switch (component.getType()) {
      case "kuromoji", "ja_stop" ->
          parameters.computeIfPresent(
              "stopwords",
              (_, words) -> words.stream().flatMap(word -> expandWord(component, word)).toList());
      case "kuromoji_part_of_speech" ->
          parameters.computeIfPresent(
              "stoptags", (_, tags) -> tags.stream().flatMap(TAG_SPLITTER::splitToStream).toList());
      // Only the character filter has a mode.
      case "icu_normalizer" -> parameters.remove("mode");
      default -> {}
    }
    return new ComponentParameters(component.description(), new Definition(parameters));
  }

  private static Stream<String> expandWord(ComponentParameters component, String word) {
    return word.equals(KuromojiComponents.JAPANESE_STOP_WORDS)
        ? Stream.of(word)
        : WordLists.expandWords(component, List.of(word)).stream();
  }
}
