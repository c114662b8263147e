package com.kavra.search.engine.analysis;

import com.google.common.primitives.Ints;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.mapping.AnalysisSettings.Definition;
import java.util.List;

/**
 * The parameters of one analyzer, tokenizer or filter.
 *
 * @param description names the component in error messages, such as {@code filter [my_stop]}
 */
record ComponentParameters(String description, Definition definition) {
  String getType() {
    return getString("type", "custom");
  }

  /** Throws a 400 if there is a parameter other than {@code type} and {@code names}. */
  void checkSupported(String... names) {
    for (String name : definition.parameters().keySet()) {
      if (!name.equals("type") && !List.of(names).contains(name)) {
        throw createError("unsupported parameter [" + name + "]");
      }
    }
  }

  boolean hasParameter(String name) {
    return definition.parameters().containsKey(name);
  }

  String getString(String name, String defaultValue) {
    return definition.getValue(name, defaultValue);
  }

  /** Returns one of {@code choices}, by default the first, or throws a 400. */
  String getChoice(String name, String... choices) {
    String value = getString(name, choices[0]);
    if (!List.of(choices).contains(value)) {
      throw createError(
          "[%s] must be one of %s, got [%s]".formatted(name, List.of(choices), value));
    }
    return value;
  }

  List<String> getStrings(String name) {
    return definition.getValues(name);
  }

  boolean getBoolean(String name, boolean defaultValue) {
    String value = getString(name, Boolean.toString(defaultValue));
    if (!value.equals("true") && !value.equals("false")) {
      throw createError("[" + name + "] must be true or false, got [" + value + "]");
    }
    return value.equals("true");
  }

  int getInt(String name, int defaultValue, int min, int max) {
    String text = getString(name, Integer.toString(defaultValue));
    Integer value = Ints.tryParse(text);
    if (value == null || value < min || value > max) {
      throw createError("[%s] must be from %d to %d, got [%s]".formatted(name, min, max, text));
    }
    return value;
  }

  List<String> requireStrings(String name) {
    if (!hasParameter(name)) {
      throw createError("[" + name + "] is required");
    }
    return getStrings(name);
  }

  KavraException createError(String reason) {
    return ErrorType.ILLEGAL_ARGUMENT.createException("%s: %s", description, reason);
  }
}
