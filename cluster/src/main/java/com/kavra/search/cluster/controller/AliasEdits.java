package com.kavra.search.cluster.controller;

import com.google.common.collect.Maps;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.NamePatterns;
import com.kavra.search.model.cluster.AliasOptions;
import com.kavra.search.model.cluster.IndexMetadata;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Collects the alias actions of one request. An action takes logarithmic time for each index, so a
 * request at the limits does not block the control executor. Used once.
 */
final class AliasEdits {
  private static final int MAX_ALIASES_PER_INDEX = 1000;

  private final Map<IndexId, EditedIndex> editedIndices = new LinkedHashMap<>();
  private final Set<String> addedAliases = new LinkedHashSet<>();

  /** The published definition of an index, and all its aliases after the edits. */
  record EditedIndex(IndexMetadata index, SortedMap<String, AliasOptions> optionsByAlias) {}

  /** Throws a 400 if {@code index} may not have {@code aliasCount} aliases. */
  static void checkAliasCount(IndexMetadata index, int aliasCount) {
    if (aliasCount > MAX_ALIASES_PER_INDEX) {
      throw ErrorType.VALIDATION.createException(
          "index [%s] has reached its limit of %d aliases", index.name(), MAX_ALIASES_PER_INDEX);
    }
  }

  /** Returns the aliases of {@code index} that match {@code pattern}. */
  static List<String> findAliases(IndexMetadata index, String pattern) {
    if (pattern.equals("_all")) {
      return index.aliases();
    }
    if (!pattern.contains("*")) {
      return Collections.binarySearch(index.aliases(), pattern) < 0 ? List.of() : List.of(pattern);
    }
    return index.aliases().stream().filter(alias -> NamePatterns.matches(pattern, alias)).toList();
  }

  void addAlias(IndexMetadata index, String alias, AliasOptions options) {
    Map<String, AliasOptions> optionsByAlias = getOptionsByAlias(index);
    optionsByAlias.put(alias, options);
    checkAliasCount(index, optionsByAlias.size());
    addedAliases.add(alias);
  }

  void removeAliases(IndexMetadata index, List<String> aliases) {
    aliases.forEach(getOptionsByAlias(index)::remove);
  }

  List<EditedIndex> listEditedIndices() {
    return List.copyOf(editedIndices.values());
  }

  Set<String> getAddedAliases() {
    return Collections.unmodifiableSet(addedAliases);
  }

  private Map<String, AliasOptions> getOptionsByAlias(IndexMetadata index) {
    return editedIndices
        .computeIfAbsent(
            index.id(),
            _ ->
                new EditedIndex(
                    index, new TreeMap<>(Maps.toMap(index.aliases(), index::getAliasOptions))))
        .optionsByAlias();
  }
}
