package com.kavra.search.cluster.search.fanout;

import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.SchemaChange;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.query.SearchQuery;
import com.kavra.search.model.search.Aggregation;
import com.kavra.search.model.search.HitFields;
import com.kavra.search.model.search.SearchRequest;
import com.kavra.search.model.search.SortKey;
import java.util.List;
import java.util.stream.Stream;

/**
 * Recognizes a search whose result is the same before and after a change: the change only appends
 * fields to the mapping of one index, and the search only names fields that were mapped before. Any
 * part of a search that is not listed here counts as affected, since it may expand a pattern or
 * compute a field name.
 */
final class MappingExtensionCheck {
  private final Mapping published;
  private final List<FieldMapping> addedFields;

  private MappingExtensionCheck(Mapping published, Mapping pending) {
    this.published = published;
    addedFields =
        pending.getFields().subList(published.getFields().size(), pending.getFields().size());
  }

  /** {@code request} must include the alias filter, and address no index but {@code index}. */
  static boolean isSearchUnaffected(
      SearchRequest request, IndexMetadata index, SchemaChange change) {
    if (change.updatedIndices().size() != 1 || !change.deletedIndices().isEmpty()) {
      return false;
    }
    IndexMetadata next = change.updatedIndices().getFirst();
    return next.withSchema(index.schema()).equals(index)
        && onlyAppendsFields(index.schema(), next.schema())
        && new MappingExtensionCheck(index.schema().mapping(), next.schema().mapping())
            .isRequestUnaffected(request);
  }

  private static boolean onlyAppendsFields(IndexSchema published, IndexSchema pending) {
    Mapping before = published.mapping();
    Mapping after = pending.mapping();
    return published.featureVersion() == pending.featureVersion()
        && published.maxResultWindow() == pending.maxResultWindow()
        && published.analysis().equals(pending.analysis())
        && before.getOptions().equals(after.getOptions())
        && hasPrefix(after.getFields(), before.getFields())
        && hasPrefix(after.getObjects(), before.getObjects())
        && after.getObjects().stream()
            .skip(before.getObjects().size())
            .allMatch(object -> object.nesting() == null);
  }

  private static <T> boolean hasPrefix(List<T> list, List<T> prefix) {
    return list.size() >= prefix.size() && list.subList(0, prefix.size()).equals(prefix);
  }

  private boolean isRequestUnaffected(SearchRequest request) {
    return request.highlight() == null
        && request.collapse() == null
        && request.rescore() == null
        && request.innerHits().isEmpty()
        && request.namedQueries().isEmpty()
        && request.fields().equals(HitFields.DEFAULT)
        && isQueryUnaffected(request.query())
        && (request.postFilter() == null || isQueryUnaffected(request.postFilter()))
        && request.sort().stream().allMatch(this::isSortKeyUnaffected)
        && request.aggregations().stream().allMatch(this::isAggregationUnaffected);
  }

  private boolean isQueryUnaffected(SearchQuery query) {
    return switch (query) {
      case SearchQuery.MatchAll _, SearchQuery.MatchNone _, SearchQuery.Ids _ -> true;
      case SearchQuery.Match match -> isFieldUnaffected(match.field());
      case SearchQuery.MatchPhrase phrase -> isFieldUnaffected(phrase.field());
      case SearchQuery.Term term -> isFieldUnaffected(term.field());
      case SearchQuery.Terms terms -> isFieldUnaffected(terms.field());
      case SearchQuery.Range range -> isFieldUnaffected(range.field());
      case SearchQuery.Exists exists -> isFieldUnaffected(exists.field());
      case SearchQuery.Prefix prefix -> isFieldUnaffected(prefix.field());
      case SearchQuery.MultiMatch match ->
          match.fields().stream().allMatch(field -> isFieldUnaffected(field.pattern()));
      case SearchQuery.ConstantScore constant -> isQueryUnaffected(constant.filter());
      case SearchQuery.DisMax disMax -> disMax.queries().stream().allMatch(this::isQueryUnaffected);
      case SearchQuery.Bool bool ->
          Stream.of(bool.must(), bool.filter(), bool.should(), bool.mustNot())
              .flatMap(List::stream)
              .allMatch(this::isQueryUnaffected);
      default -> false;
    };
  }

  private boolean isSortKeyUnaffected(SortKey key) {
    return key instanceof SortKey.Score
        || key instanceof SortKey.Doc
        || (key instanceof SortKey.Field field
            && field.nested() == null
            && isFieldUnaffected(field.field()));
  }

  private boolean isAggregationUnaffected(Aggregation aggregation) {
    return switch (aggregation) {
      case Aggregation.Terms _,
          Aggregation.Range _,
          Aggregation.Histogram _,
          Aggregation.DateHistogram _,
          Aggregation.Metric _,
          Aggregation.Cardinality _ ->
          isFieldUnaffected(aggregation.field())
              && aggregation.subAggregations().stream().allMatch(this::isAggregationUnaffected);
      default -> false;
    };
  }

  /** A query may use a sub-field of {@code name} without naming it. */
  private boolean isFieldUnaffected(String name) {
    FieldMapping field = published.findField(name);
    return field != null
        && !name.contains("*")
        && addedFields.stream().noneMatch(added -> added.name().startsWith(field.name() + "."));
  }
}
