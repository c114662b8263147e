package com.kavra.search.engine.analysis;

import java.io.Reader;
import java.util.function.UnaryOperator;

/** Builds character filters from their OpenSearch definitions. */
final class CharFilters {
  private CharFilters() {}

  /** Returns a factory of the filter, or throws a 400. */
  static UnaryOperator<Reader> createCharFilter(ComponentParameters parameters) {
    FactoryArguments arguments = new FactoryArguments(parameters);
    return switch (parameters.getType()) {
      case "html_strip" ->
          arguments
              .acceptNames("escaped_tags")
              .setArgument("escapedTags", String.join(",", parameters.getStrings("escaped_tags")))
              .createCharFilter("htmlStrip");
      case "mapping" ->
          arguments
              .passRules("mappings", "mapping", "\"%s\" => \"%s\"")
              .createCharFilter("mapping");
      case "icu_normalizer" -> IcuComponents.createCharFilter(parameters);
      case "kuromoji_iteration_mark" -> KuromojiComponents.createCharFilter(parameters);
      case "pattern_replace" -> PatternComponents.createCharFilter(parameters);
      default -> throw parameters.createError("unsupported type [" + parameters.getType() + "]");
    };
  }
}
