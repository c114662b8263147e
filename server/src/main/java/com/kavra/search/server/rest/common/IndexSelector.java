package com.kavra.search.server.rest.common;

import com.google.common.base.Splitter;
import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.cluster.search.IndexTarget;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.IndexNameResolver;
import com.kavra.search.model.cluster.IndexNameResolver.Term;
import com.kavra.search.model.cluster.IndexScope;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.server.http.RestRequest;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The indices that a request addresses.
 *
 * @param expression names, aliases and patterns, separated by commas
 * @param ignoreUnavailable whether an unknown name is left out instead of failing with 404
 * @param allowNoIndices whether a pattern or the whole expression may match nothing
 * @param expandWildcards false if patterns match no index
 * @param indexScope patterns match only its names, and any other exact name fails with 403
 * @param requiresExcludedNames whether excluding an unknown name is like selecting one
 */
public record IndexSelector(
    String expression,
    boolean ignoreUnavailable,
    boolean allowNoIndices,
    boolean expandWildcards,
    IndexScope indexScope,
    boolean requiresExcludedNames)
    implements IndexTarget {
  /** No index is throttled, so {@code ignore_throttled} changes nothing. */
  public static final List<String> PARAMETERS =
      List.of("ignore_unavailable", "allow_no_indices", "expand_wildcards", "ignore_throttled");

  /** Matches nothing, because no index or alias starts with an underscore. */
  public static final String NO_INDICES = "_*";

  private static final List<String> INDEX_STATES =
      List.of("open", "closed", "hidden", "all", "none");
  private static final int MAX_RETRY_COUNT = 8;

  public IndexSelector(
      String expression,
      boolean ignoreUnavailable,
      boolean allowNoIndices,
      boolean expandWildcards,
      IndexScope indexScope) {
    this(
        expression,
        ignoreUnavailable,
        allowNoIndices,
        expandWildcards,
        indexScope,
        /* requiresExcludedNames= */ false);
  }

  public IndexSelector(String expression, boolean ignoreUnavailable) {
    this(
        expression,
        ignoreUnavailable,
        /* allowNoIndices= */ true,
        /* expandWildcards= */ true,
        IndexScope.ALL);
  }

  /** Reads the path variable {@code index}, all indices by default, and {@link #PARAMETERS}. */
  public static IndexSelector of(RestRequest request) {
    String indexStates = request.findParameter("expand_wildcards");
    return new IndexSelector(
        Objects.requireNonNullElse(request.findPathVariable("index"), "_all"),
        request.getBoolean("ignore_unavailable", false),
        request.getBoolean("allow_no_indices", true),
        indexStates == null || includesOpenIndices(indexStates),
        request.getIndexScope());
  }

  /**
   * Returns the selector of a request that changes its indices. A misspelled exclusion must not
   * select the index that it was meant to spare.
   */
  public IndexSelector forChange() {
    return new IndexSelector(
        expression,
        ignoreUnavailable,
        allowNoIndices,
        expandWildcards,
        indexScope,
        !ignoreUnavailable && streamExcludedNames().findAny().isPresent());
  }

  private Stream<String> streamExcludedNames() {
    return IndexNameResolver.parseTerms(expression).stream()
        .filter(term -> term.isExclusion() && !IndexNameResolver.isPattern(term.pattern()))
        .map(Term::pattern);
  }

  /** Returns a selector that leaves unknown names out. */
  public IndexSelector withIgnoreUnavailable() {
    return new IndexSelector(
        expression, /* ignoreUnavailable= */ true, allowNoIndices, expandWildcards, indexScope);
  }

  /**
   * Parses the value of {@code expand_wildcards}. No index is closed or hidden, and {@code none}
   * cancels the states before it.
   */
  public static boolean includesOpenIndices(String indexStates) {
    List<String> states = Splitter.on(',').omitEmptyStrings().splitToList(indexStates);
    if (!INDEX_STATES.containsAll(states)) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "[expand_wildcards] must list some of %s, got [%.200s]", INDEX_STATES, indexStates);
    }
    return Math.max(states.lastIndexOf("open"), states.lastIndexOf("all"))
        > states.lastIndexOf("none");
  }

  @Override
  public List<IndexMetadata> resolveIndices(ClusterMap map) {
    indexScope.checkExpression(expression);
    List<IndexMetadata> indices =
        map.getNameResolver().resolveExpression(narrowExpression(map), indexScope);
    indexScope.checkIndices(expression, indices);
    return indices;
  }

  @Override
  public boolean needsLatestMap(ClusterMap map) {
    return IndexNameResolver.isPattern(expression) || (ignoreUnavailable && hasUnknownName(map));
  }

  @Override
  public @Nullable String findAliasFilter(IndexMetadata index) {
    return IndexNameResolver.findAliasFilter(
        expandWildcards
            ? expression
            : splitTerms().map(this::applyWildcardOption).collect(Collectors.joining(",")),
        index,
        indexScope);
  }

  /** Returns the selected indices in {@code map}, by name. */
  public List<IndexMetadata> resolve(ClusterMap map) {
    return resolveIndices(map).stream().sorted(Comparator.comparing(IndexMetadata::name)).toList();
  }

  /** Returns the selected indices as of now: a change that was acknowledged earlier is seen. */
  public CompletableFuture<List<IndexMetadata>> fetchIndices(
      RestRequest request, ClusterMapSource mapSource) {
    return request.applyInPart(mapSource.confirmLatestMap(), this::resolve);
  }

  /**
   * Calls {@code change}, which resolves an expression itself and fails on an unknown name. With
   * {@code ignoreUnavailable}, calls it again without a name that was deleted meanwhile.
   */
  public CompletableFuture<Void> applyChange(
      ClusterMapSource mapSource, Function<String, CompletableFuture<Void>> change) {
    IndexSelector selector = forChange();
    return selector.applyChange(mapSource, selector::narrowExpression, change);
  }

  /** Like {@link #applyChange}, but an index that is being created or restored counts as known. */
  public CompletableFuture<Void> applyDeletion(
      ClusterMapSource mapSource, Function<String, CompletableFuture<Void>> deletion) {
    return applyChange(
        mapSource,
        map ->
            narrowExpression(
                map.applyChanges(
                    map.getIndices().stream()
                        .filter(index -> !index.open())
                        .map(index -> new MapChange.PutIndex(index.asOpen(List.of())))
                        .toList())),
        deletion);
  }

  private CompletableFuture<Void> applyChange(
      ClusterMapSource mapSource,
      Function<ClusterMap, String> createExpression,
      Function<String, CompletableFuture<Void>> change) {
    if (hasDefaultOptions()) {
      return change.apply(expression);
    }
    CompletableFuture<Void> result =
        fetchMapWithNames(mapSource).thenApply(createExpression).thenCompose(change);
    for (int i = 0; ignoreUnavailable && i < MAX_RETRY_COUNT; i++) {
      result =
          result.exceptionallyCompose(
              failure ->
                  KavraException.from(failure).getType() == ErrorType.INDEX_NOT_FOUND
                      ? mapSource.confirmLatestMap().thenApply(createExpression).thenCompose(change)
                      : CompletableFuture.failedFuture(failure));
    }
    return result;
  }

  /** Returns this node's map if it has every name, and otherwise the latest map. */
  public CompletableFuture<ClusterMap> fetchMapWithNames(ClusterMapSource mapSource) {
    ClusterMap map = mapSource.getMap();
    return requiresExcludedNames
            || hasUnknownName(map)
            || (!allowNoIndices && IndexNameResolver.isPattern(expression))
        ? mapSource.confirmLatestMap()
        : CompletableFuture.completedFuture(map);
  }

  private boolean hasUnknownName(ClusterMap map) {
    return selectKnownTerms(map).count() < splitTerms().count();
  }

  /**
   * Without a pattern before it, {@code -name} is an unknown name. It is not ignored if {@code
   * name} is listed too, because the request would then change an index that it was meant to spare.
   */
  private Stream<String> selectKnownTerms(ClusterMap map) {
    List<Term> terms = IndexNameResolver.parseTerms(expression);
    Set<String> patterns = terms.stream().map(Term::pattern).collect(Collectors.toSet());
    return terms.stream()
        .filter(
            term ->
                term.isExclusion()
                    || IndexNameResolver.isPattern(term.pattern())
                    || (term.pattern().startsWith("-")
                        && patterns.contains(term.pattern().substring(1)))
                    || !map.getNameResolver().findIndices(term.pattern()).isEmpty())
        .map(Term::toString);
  }

  private String applyWildcardOption(String term) {
    return expandWildcards || !IndexNameResolver.isPattern(term) ? term : NO_INDICES;
  }

  private Stream<String> splitTerms() {
    return IndexNameResolver.parseTerms(expression).stream().map(Term::toString);
  }

  private boolean hasDefaultOptions() {
    return !ignoreUnavailable && allowNoIndices && expandWildcards && !requiresExcludedNames;
  }

  /**
   * Returns an expression that selects the same indices with the default options, or throws a 404.
   */
  private String narrowExpression(ClusterMap map) {
    if (hasDefaultOptions()) {
      return expression;
    }
    List<String> terms =
        (ignoreUnavailable ? selectKnownTerms(map) : splitTerms())
            .map(this::applyWildcardOption)
            .toList();
    String narrowed = terms.isEmpty() ? NO_INDICES : String.join(",", terms);
    if (requiresExcludedNames) {
      streamExcludedNames().forEach(name -> checkMatchExists(map, name, name));
    }
    if (!allowNoIndices) {
      for (Term term : IndexNameResolver.parseTerms(narrowed)) {
        if (expandWildcards && !terms.isEmpty() && IndexNameResolver.isPattern(term.pattern())) {
          checkMatchExists(map, term.pattern(), term.toString());
        }
      }
      checkMatchExists(map, narrowed, expression);
    }
    return narrowed;
  }

  private void checkMatchExists(ClusterMap map, String expression, String reportedName) {
    if (map.getNameResolver().resolveExpression(expression, indexScope).isEmpty()) {
      throw IndexNameResolver.createNotFoundException(reportedName);
    }
  }
}
