package com.kavra.search.cluster.controller;

import com.google.common.base.Splitter;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.NamePatterns;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.IndexNameResolver;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Resolves index names and patterns, and an alias only in an exclusion. An exact name also finds an
 * unopened index.
 */
final class ConcreteIndices {
  private ConcreteIndices() {}

  /** Returns the indices that {@code expression} names one by one. Throws a 400 for a pattern. */
  static List<IndexId> resolveForDeletion(ClusterMap map, String expression) {
    if (Splitter.on(',').splitToStream(expression).anyMatch(IndexNameResolver::isPattern)) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "Wildcard expressions or all indices are not allowed: name each index to delete, got [%s]",
          expression);
    }
    return resolveExpression(map, expression).stream().map(IndexMetadata::id).toList();
  }

  static List<IndexMetadata> resolveExpression(ClusterMap map, String expression) {
    Map<IndexId, IndexMetadata> resolved = new LinkedHashMap<>();
    boolean isAfterPattern = false;
    for (String term : Splitter.on(',').split(expression)) {
      String pattern = term.equals("_all") ? "*" : term;
      if (isAfterPattern && pattern.startsWith("-")) {
        removeExcluded(map, term.equals("-_all") ? "*" : term.substring(1), resolved.values());
        continue;
      }
      isAfterPattern |= IndexNameResolver.isPattern(pattern);
      List<IndexMetadata> matches =
          map.getIndices().stream()
              .filter(
                  index ->
                      index.open() && !map.getNameResolver().isHidden(index.name())
                          ? NamePatterns.matches(pattern, index.name())
                          : pattern.equals(index.name()))
              .toList();
      if (matches.isEmpty() && !IndexNameResolver.isPattern(pattern)) {
        throw map.getNameResolver().findIndices(pattern).isEmpty()
            ? IndexNameResolver.createNotFoundException(pattern)
            : ErrorType.ILLEGAL_ARGUMENT.createException(
                "The provided expression [%s] matches an alias, specify the corresponding concrete indices instead.",
                pattern);
      }
      matches.forEach(index -> resolved.put(index.id(), index));
    }
    return List.copyOf(resolved.values());
  }

  /** Throws a 404 for an unknown name, which may be a misspelling of an index to spare. */
  private static void removeExcluded(
      ClusterMap map, String pattern, Collection<IndexMetadata> indices) {
    boolean isRemoved =
        indices.removeIf(
            index ->
                NamePatterns.matches(pattern, index.name())
                    || index.aliases().stream()
                        .anyMatch(alias -> NamePatterns.matches(pattern, alias)));
    if (!isRemoved
        && !IndexNameResolver.isPattern(pattern)
        && map.getNameResolver().findIndices(pattern).isEmpty()) {
      throw IndexNameResolver.createNotFoundException(pattern);
    }
  }
}
