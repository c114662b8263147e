package com.kavra.search.model.cluster;

import com.google.common.base.Splitter;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.NamePatterns;
import java.util.List;

/**
 * The names of indices and aliases that a request may use. An allowed alias allows the documents of
 * whichever indices it names, unless it has a filter: gets, writes and scores ignore that, so it
 * cannot isolate documents.
 *
 * @param patterns names in which {@code *} stands for any text
 */
public record IndexScope(List<String> patterns) {
  public static final IndexScope ALL = new IndexScope(List.of("*"));

  public IndexScope {
    patterns = List.copyOf(patterns);
  }

  public boolean allowsName(String name) {
    return this == ALL
        || patterns.stream().anyMatch(pattern -> NamePatterns.matches(pattern, name));
  }

  /** Returns whether some allowed name gives access to all documents of {@code index}. */
  public boolean allowsIndex(IndexMetadata index) {
    return allowsName(index.name())
        || index.aliases().stream()
            .anyMatch(alias -> allowsName(alias) && index.getAliasOptions(alias).filter() == null);
  }

  /**
   * Throws a 403 for an exact name in {@code expression} that is not allowed, even if it is
   * unknown.
   */
  public void checkExpression(String expression) {
    if (this == ALL) {
      return;
    }
    for (String term : Splitter.on(',').split(expression)) {
      if (!term.startsWith("-") && !IndexNameResolver.isPattern(term) && !allowsName(term)) {
        throw createForbiddenException(term);
      }
    }
  }

  /**
   * Throws a 403 that names only {@code expression}, unless all its {@code indices} are allowed.
   */
  public void checkIndices(String expression, List<IndexMetadata> indices) {
    for (IndexMetadata index : indices) {
      checkIndex(expression, index);
    }
  }

  /** Throws a 403 that names only {@code expression}, unless {@code index} is allowed. */
  public void checkIndex(String expression, IndexMetadata index) {
    if (!allowsIndex(index)) {
      throw createForbiddenException(expression);
    }
  }

  public KavraException createForbiddenException(String name) {
    return ErrorType.FORBIDDEN.createException(
        "for this request, the API key allows only the indices and unfiltered aliases %s, got [%.200s]",
        patterns, name);
  }
}
