package com.kavra.search.engine.search.plan;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.NestedLevels;
import com.kavra.search.model.query.SearchQuery;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The filter of a {@code knn} query. On a nested field, a required clause that reads the field's
 * own level tests the element that has the vector, and any other tests the document.
 */
public record NeighborFilter(QueryPlan documents, QueryPlan elements) {
  /** Compiles {@code filter}, which may be absent, for the vectors of {@code field}. */
  public static NeighborFilter compile(
      @Nullable SearchQuery filter, FieldMapping field, QueryCompiler compiler) {
    QueryPlan plan =
        filter == null
            ? new QueryPlan.All()
            : compiler.withLevel(NestedLevels.ROOT).compileUnweightedFilter(filter);
    NestedLevels levels = compiler.getMapping().getLevels();
    if (!levels.isInNestedLevel(field)) {
      return new NeighborFilter(plan, new QueryPlan.All());
    }
    String level = levels.getLevel(field);
    Map<Boolean, List<QueryPlan>> clauses =
        splitConjunction(plan)
            .collect(Collectors.partitioningBy(clause -> testsElement(clause, levels, level)));
    return new NeighborFilter(
        intersect(requireNonNull(clauses.get(false))),
        intersect(requireNonNull(clauses.get(true))));
  }

  /** Returns this filter for only the documents that also match {@code plan}. */
  public NeighborFilter restrictDocuments(QueryPlan plan) {
    return new NeighborFilter(intersect(List.of(documents, plan)), elements);
  }

  private static QueryPlan intersect(List<QueryPlan> clauses) {
    return clauses.isEmpty()
        ? new QueryPlan.All()
        : new QueryPlan.Filtered(new QueryPlan.All(), clauses, List.of());
  }

  private static Stream<QueryPlan> splitConjunction(QueryPlan plan) {
    return switch (plan) {
      case QueryPlan.All _ -> Stream.empty();
      case QueryPlan.Filtered filtered ->
          Stream.concat(
              filtered.listPositiveClauses().stream().flatMap(NeighborFilter::splitConjunction),
              filtered.exclusions().stream()
                  .map(
                      excluded ->
                          new QueryPlan.Filtered(
                              new QueryPlan.All(), List.of(), List.of(excluded))));
      case QueryPlan.Sum sum when sum.minimumOptionalCount() == 0 ->
          sum.required().stream().flatMap(NeighborFilter::splitConjunction);
      default -> Stream.of(plan);
    };
  }

  /**
   * Throws a 400 unless {@code clause} reads only the element at {@code level}, or only the
   * document.
   */
  private static boolean testsElement(QueryPlan clause, NestedLevels levels, String level) {
    List<QueryPlan> leaves = streamLeaves(clause).toList();
    List<String> fields = leaves.stream().flatMap(NeighborFilter::streamFields).toList();
    boolean testsElement = Iterables.any(fields, name -> levels.findField(level, name) != null);
    String testedLevel = testsElement ? level : NestedLevels.ROOT;
    if (Iterables.any(fields, name -> levels.findField(testedLevel, name) == null)
        || (testsElement
            && Iterables.any(
                leaves,
                leaf -> leaf instanceof QueryPlan.Nested || leaf instanceof QueryPlan.InIds))) {
      throw ErrorType.INVALID_QUERY.createException(
          "each required clause in the [filter] of a nested [knn] must read either only the fields of [%s] or only the document, but one reads %.500s; use [nested] for the fields of another level",
          level, fields);
    }
    return testsElement;
  }

  /** A nested query is a leaf. */
  private static Stream<QueryPlan> streamLeaves(QueryPlan plan) {
    List<QueryPlan> others =
        switch (plan) {
          case QueryPlan.Filtered filtered -> filtered.exclusions();
          case QueryPlan.Rescored rescored ->
              Lists.transform(rescored.functions(), QueryPlan.FunctionPlan::filter);
          default -> List.of();
        };
    return plan instanceof QueryPlan.Nested || plan.listPositiveClauses().isEmpty()
        ? Stream.of(plan)
        : Stream.concat(plan.listPositiveClauses().stream(), others.stream())
            .flatMap(NeighborFilter::streamLeaves);
  }

  private static Stream<String> streamFields(QueryPlan leaf) {
    return switch (leaf) {
      case QueryPlan.InPostings postings -> Stream.of(postings.key().field());
      case QueryPlan.HasTerms terms -> Stream.of(terms.field());
      case QueryPlan.InRange range -> Stream.of(range.field());
      case QueryPlan.InValues values -> Stream.of(values.field());
      case QueryPlan.InRegion region -> Stream.of(region.field());
      case QueryPlan.HasVector vector -> Stream.of(vector.field().name());
      default -> Stream.empty();
    };
  }
}
