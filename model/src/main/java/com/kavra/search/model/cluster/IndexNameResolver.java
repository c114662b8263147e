package com.kavra.search.model.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.NamePatterns;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Looks up the open indices of one cluster map by name, alias or wildcard. Immutable. */
public final class IndexNameResolver {
  /** The most characters of an expression, times the number of names, for an I/O thread. */
  private static final int MAX_FAST_COMPARISON_COUNT = 20_000;

  /** Bounds the JSON that a search parses for one index before it reserves memory. */
  private static final int MAX_TOTAL_FILTER_LENGTH = 256 << 10;

  private final Map<String, List<IndexMetadata>> indicesByNameOrAlias = new LinkedHashMap<>();

  private final Map<String, List<IndexMetadata>> writeIndicesByAlias = new HashMap<>();

  private final Set<String> hiddenNames;

  /**
   * One name or pattern of an expression.
   *
   * @param isExclusion whether it had a {@code -} and follows a pattern. Excluding an index keeps
   *     its aliases that are listed by name. Excluding an alias removes its indices, except that
   *     the name of a filtered alias removes only itself from a set of filtered aliases.
   */
  public record Term(String pattern, boolean isExclusion) {
    @Override
    public String toString() {
      return isExclusion ? "-" + pattern : pattern;
    }
  }

  IndexNameResolver(Collection<IndexMetadata> indices) {
    this(indices, List.of());
  }

  /** No pattern matches one of {@code hiddenNames}. */
  IndexNameResolver(Collection<IndexMetadata> indices, Collection<String> hiddenNames) {
    this.hiddenNames = Set.copyOf(hiddenNames);
    for (IndexMetadata index : indices) {
      if (index.open()) {
        indicesByNameOrAlias.put(index.name(), List.of(index));
        for (String alias : index.aliases()) {
          if (Boolean.TRUE.equals(index.getAliasOptions(alias).isWriteIndex())) {
            writeIndicesByAlias.put(alias, List.of(index));
          }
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
    return resolveExpression(expression, IndexScope.ALL);
  }

  /** Like {@link #resolveExpression(String)}, as if only the names in {@code scope} existed. */
  public List<IndexMetadata> resolveExpression(String expression, IndexScope scope) {
    List<IndexMetadata> exactMatches = indicesByNameOrAlias.get(expression);
    if (exactMatches != null && scope.allowsName(expression)) {
      return exactMatches;
    }
    Map<IndexId, IndexMetadata> resolved = new LinkedHashMap<>();
    List<Term> terms = parseTerms(expression);
    for (Term term : terms) {
      if (!term.isExclusion()) {
        List<IndexMetadata> matches = findMatches(term.pattern(), scope);
        if (matches.isEmpty() && !isPattern(term.pattern())) {
          throw createNotFoundException(term.pattern());
        }
        matches.forEach(index -> resolved.put(index.id(), index));
      }
    }
    if (terms.stream().anyMatch(Term::isExclusion)) {
      resolved.values().removeIf(index -> selectNames(terms, index, scope).isEmpty());
    }
    return List.copyOf(resolved.values());
  }

  /** Like {@link #findIndices}, but returns only the write index of an alias that has one. */
  public List<IndexMetadata> findWriteIndices(String nameOrAlias) {
    return writeIndicesByAlias.getOrDefault(nameOrAlias, findIndices(nameOrAlias));
  }

  /**
   * Returns the index that takes the writes to {@code nameOrAlias}, or null for an unknown name.
   * Throws a 400 for an alias without a write index.
   */
  public @Nullable IndexMetadata findWriteIndex(String nameOrAlias) {
    List<IndexMetadata> indices = findWriteIndices(nameOrAlias);
    if (indices.isEmpty()) {
      return null;
    }
    if (indices.size() > 1
        || Boolean.FALSE.equals(indices.getFirst().getAliasOptions(nameOrAlias).isWriteIndex())) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "no write index is defined for alias [%s]: set [is_write_index] to true for one of %s",
          nameOrAlias, indices.stream().map(IndexMetadata::name).toList());
    }
    return indices.getFirst();
  }

  /**
   * Returns the JSON of the query that restricts {@code index} under {@code expression}: the union
   * of the filters of the aliases that select it. Returns null if a name without a filter selects
   * it. Throws a 400 if the union is too large.
   */
  public static @Nullable String findAliasFilter(
      String expression, IndexMetadata index, IndexScope scope) {
    if (index.aliasOptions().isEmpty()) {
      return null;
    }
    Set<String> filters = new LinkedHashSet<>();
    long totalLength = 0;
    for (String name : selectNames(parseTerms(expression), index, scope)) {
      String filter = index.getAliasOptions(name).filter();
      if (filter == null) {
        return null;
      } else if (filters.add(filter)) {
        totalLength += filter.length();
      }
    }
    checkArgument(!filters.isEmpty(), "[%s] does not select index [%s]", expression, index.name());
    if (totalLength > MAX_TOTAL_FILTER_LENGTH) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "the filters of the selected aliases of index [%s] may have at most %d characters in total, got %d",
          index.name(), MAX_TOTAL_FILTER_LENGTH, totalLength);
    }
    String queries = String.join(",", filters);
    return filters.size() == 1 ? queries : "{\"bool\":{\"should\":[" + queries + "]}}";
  }

  /** Splits {@code expression}, without its trailing commas. Throws a 400 for date math. */
  public static List<Term> parseTerms(String expression) {
    List<Term> terms = new ArrayList<>();
    boolean patternSeen = false;
    for (String text : Splitter.on(',').split(CharMatcher.is(',').trimTrailingFrom(expression))) {
      boolean isExclusion = patternSeen && text.startsWith("-");
      String pattern = isExclusion ? text.substring(1) : text;
      if (pattern.startsWith("<")) {
        throw ErrorType.ILLEGAL_ARGUMENT.createException(
            "date math in an index name is not supported, got [%.200s]", pattern);
      }
      patternSeen |= isPattern(pattern);
      terms.add(new Term(pattern, isExclusion));
    }
    return terms;
  }

  /** Returns the names of {@code index} that {@code terms} select, and none if it is excluded. */
  private static Set<String> selectNames(List<Term> terms, IndexMetadata index, IndexScope scope) {
    Set<String> names = new LinkedHashSet<>();
    Set<String> listedAliases = new HashSet<>();
    for (Term term : terms) {
      for (String name : Iterables.concat(List.of(index.name()), index.aliases())) {
        if (!matchesTerm(term.pattern(), name) || !scope.allowsName(name)) {
          continue;
        }
        if (!term.isExclusion()) {
          names.add(name);
          if (name.equals(term.pattern()) && !name.equals(index.name())) {
            listedAliases.add(name);
          }
        } else if (name.equals(index.name())) {
          names.retainAll(listedAliases);
        } else if (isFilteredAlias(term.pattern(), index)
            && names.stream().allMatch(selected -> isFilteredAlias(selected, index))) {
          names.remove(name);
          listedAliases.remove(name);
        } else {
          names.clear();
          listedAliases.clear();
        }
      }
    }
    return names;
  }

  private static boolean isFilteredAlias(String name, IndexMetadata index) {
    return index.getAliasOptions(name).filter() != null;
  }

  private static boolean matchesTerm(String term, String name) {
    return term.equals("_all") || NamePatterns.matches(term, name);
  }

  /** Returns whether only the exact {@code name}, and no pattern, finds its index. */
  public boolean isHidden(String name) {
    return hiddenNames.contains(name);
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

  private List<IndexMetadata> findMatches(String term, IndexScope scope) {
    if (!isPattern(term)) {
      return scope.allowsName(term) ? findIndices(term) : List.of();
    }
    return indicesByNameOrAlias.entrySet().stream()
        .filter(entry -> matchesTerm(term, entry.getKey()) && scope.allowsName(entry.getKey()))
        .filter(entry -> !isHidden(entry.getKey()))
        .flatMap(entry -> entry.getValue().stream())
        .filter(scope::allowsIndex)
        .toList();
  }
}
