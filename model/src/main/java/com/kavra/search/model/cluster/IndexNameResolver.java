package com.kavra.search.model.cluster;

import com.google.common.base.Splitter;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.NamePatterns;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Looks up the open indices of one cluster map by name, alias or wildcard. Immutable. */
public final class IndexNameResolver {
  /** The most characters of an expression, times the number of names, for an I/O thread. */
  private static final int MAX_FAST_COMPARISON_COUNT = 20_000;

  private final Map<String, List<IndexMetadata>> indicesByNameOrAlias = new LinkedHashMap<>();

  IndexNameResolver(Collection<IndexMetadata> indices) {
    for (IndexMetadata index : indices) {
      if (index.open()) {
        indicesByNameOrAlias.put(index.name(), List.of(index));
        for (String alias : index.aliases()) {
          indicesByNameOrAlias.merge(
              alias,
              List.of(index),
              (first, second) -> Stream.concat(first.stream(), second.stream()).toList());
        }
      }
    }
  }

  /** Returns the index with the name {@code nameOrAlias}, the indices with that alias, or none. */
  public List<IndexMetadata> findIndices(String nameOrAlias) {
    return indicesByNameOrAlias.getOrDefault(nameOrAlias, List.of());
  }

  /**
   * Returns the one index that a document request for {@code nameOrAlias} addresses, or null if
   * there is none. Throws a 400 for an alias of several indices.
   */
  public @Nullable IndexMetadata findSingleIndex(String nameOrAlias) {
    List<IndexMetadata> indices = findIndices(nameOrAlias);
    if (indices.size() > 1) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "alias [%s] has more than one index associated with it %s, can't execute a single index op",
          nameOrAlias, indices.stream().map(IndexMetadata::name).toList());
    }
    return indices.isEmpty() ? null : indices.getFirst();
  }

  /**
   * Returns the distinct indices that {@code expression} names: a comma-separated list of names,
   * aliases, patterns with {@code *}, and {@code _all}. After a pattern, {@code -name} excludes.
   * Throws a 404 for an unknown name; a pattern may match nothing.
   */
  public List<IndexMetadata> resolveExpression(String expression) {
    List<IndexMetadata> exactMatches = indicesByNameOrAlias.get(expression);
    if (exactMatches != null) {
      return exactMatches;
    }
    Map<IndexId, IndexMetadata> resolved = new LinkedHashMap<>();
    boolean patternSeen = false;
    for (String term : Splitter.on(',').split(expression)) {
      if (patternSeen && term.startsWith("-")) {
        findMatches(term.substring(1)).forEach(index -> resolved.remove(index.id()));
        continue;
      }
      List<IndexMetadata> matches = findMatches(term);
      if (isPattern(term)) {
        patternSeen = true;
      } else if (matches.isEmpty()) {
        throw createNotFoundException(term);
      }
      matches.forEach(index -> resolved.put(index.id(), index));
    }
    return List.copyOf(resolved.values());
  }

  /** Returns whether {@link #resolveExpression} can take too long for an I/O thread. */
  public boolean isSlowToResolve(String expression) {
    return (long) expression.length() * indicesByNameOrAlias.size() > MAX_FAST_COMPARISON_COUNT
        && !indicesByNameOrAlias.containsKey(expression);
  }

  /** Returns whether the indices that {@code expression} names can change by an index creation. */
  public static boolean isPattern(String expression) {
    return expression.indexOf('*') >= 0 || expression.equals("_all");
  }

  /** Returns the 404 for an unknown index. */
  public static KavraException createNotFoundException(String name) {
    return ErrorType.INDEX_NOT_FOUND.createException("no such index [%s]", name);
  }

  private List<IndexMetadata> findMatches(String term) {
    if (!isPattern(term)) {
      return findIndices(term);
    }
    return indicesByNameOrAlias.entrySet().stream()
        .filter(entry -> term.equals("_all") || NamePatterns.matches(term, entry.getKey()))
        .flatMap(entry -> entry.getValue().stream())
        .toList();
  }
}
