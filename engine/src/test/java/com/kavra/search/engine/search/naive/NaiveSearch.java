package com.kavra.search.engine.search.naive;

import com.kavra.search.engine.search.result.SortValue;
import com.kavra.search.engine.search.result.TotalHits;
import com.kavra.search.model.DocumentIds;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.query.Scalar;
import com.kavra.search.model.query.SearchQuery;
import com.kavra.search.model.search.SearchRequest;
import com.kavra.search.model.search.SortKey;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;

/** The specification of a search: score every document, sort all hits, and cut the page. */
public final class NaiveSearch {
  private final Mapping mapping;
  private final List<NaiveDocument> corpus;

  /** A hit. The score is NaN if the request computes none. */
  public record Hit(String id, float score, List<SortValue> sortValues, JsonNode source) {}

  /** A response. {@code totalHits} is null if the request does not track it. */
  public record Response(
      TotalHits totalHits, float maxScore, List<Hit> hits, String aggregations) {}

  public NaiveSearch(Mapping mapping, Collection<NaiveDocument> corpus) {
    this.mapping = mapping;
    this.corpus = List.copyOf(corpus);
  }

  /** Searches {@code partitions}, with the statistics of the whole corpus. */
  public Response search(SearchRequest request, Predicate<PartitionId> partitions) {
    NaiveQueries queries = new NaiveQueries(mapping, corpus);
    NaiveQueries.Evaluator query = queries.compile(request.query(), 1);
    NaiveQueries.Evaluator postFilter =
        queries.compile(Objects.requireNonNullElse(request.postFilter(), SearchQuery.MATCH_ALL), 1);
    List<NaiveDocument> searched =
        corpus.stream().filter(document -> partitions.test(document.getPartition())).toList();
    List<NaiveDocument> matches = searched.stream().filter(query::matches).toList();
    List<Hit> allHits =
        matches.stream()
            .filter(postFilter::matches)
            .map(document -> createHit(request, document, query.score(document)))
            .toList();
    List<Hit> firstHits =
        allHits.stream()
            .filter(
                hit ->
                    request.searchAfter().isEmpty()
                        || compareValues(request, hit.sortValues(), parseAfter(request)) > 0)
            .sorted(
                Comparator.<Hit>comparingDouble(hit -> request.sort().isEmpty() ? -hit.score() : 0)
                    .thenComparing(
                        Hit::sortValues, (left, right) -> compareValues(request, left, right))
                    .thenComparingLong(hit -> DocumentIds.computeHash(hit.id())))
            .limit((long) request.from() + request.size())
            .toList();
    boolean isByRelevance =
        request.sort().isEmpty() || request.sort().getFirst().equals(new SortKey.Score(true));
    boolean tracksMaxScore = request.trackScores() && request.from() + request.size() > 0;
    List<Hit> scoredHits = isByRelevance ? firstHits : tracksMaxScore ? allHits : List.of();
    int limit = request.trackTotalHitsUpTo();
    return new Response(
        limit < 0 ? null : new TotalHits(Math.min(limit, allHits.size()), allHits.size() <= limit),
        scoredHits.stream().map(Hit::score).max(Float::compare).orElse(Float.NaN),
        firstHits.stream().skip(request.from()).toList(),
        new NaiveAggregations(mapping, queries, searched)
            .describeAll(request.aggregations(), matches));
  }

  private Hit createHit(SearchRequest request, NaiveDocument document, float score) {
    boolean showsScore =
        request.trackScores()
            || request.sort().isEmpty()
            || request.sort().stream()
                .anyMatch(
                    key ->
                        key instanceof SortKey.Score
                            || (key instanceof SortKey.Script script
                                && NaiveScript.fromRequest(script.script())
                                    == NaiveScript.SCORE_AND_PRICE));
    List<SortValue> values = new ArrayList<>();
    for (SortKey key : request.sort()) {
      values.add(
          switch (key) {
            case SortKey.Score _ -> new SortValue.OfFloat(score);
            case SortKey.Doc _ ->
                new SortValue.OfLong(DocumentIds.computeHash(document.getId()) >> 11);
            case SortKey.Script script ->
                new SortValue.OfDouble(
                    NaiveScript.evaluateScript(script.script(), mapping, document, score));
            case SortKey.ShardDoc _ ->
                throw new UnsupportedOperationException("[_shard_doc] depends on the leaves");
            case SortKey.Distance _ ->
                throw new UnsupportedOperationException("not modelled: " + key);
            case SortKey.Field field -> getFieldValue(field, document);
          });
    }
    return new Hit(document.getId(), showsScore ? score : Float.NaN, values, document.getSource());
  }

  private SortValue getFieldValue(SortKey.Field key, NaiveDocument document) {
    if (key.field().equals("_id")) {
      return new SortValue.OfString(document.getId());
    }
    FieldMapping field = mapping.findField(key.field());
    List<SortValue> values =
        document.listValues(key.field()).stream()
            .map(value -> parseValue(field, value.asString()))
            .sorted()
            .toList();
    if (!values.isEmpty()) {
      return key.mode() == SortKey.Mode.MIN ? values.getFirst() : values.getLast();
    }
    if (key.missingValue() != null) {
      return parseValue(field, key.missingValue().asText());
    }
    double extreme =
        key.missingFirst() == key.descending()
            ? Double.POSITIVE_INFINITY
            : Double.NEGATIVE_INFINITY;
    return switch (field.type()) {
      case KEYWORD -> new SortValue.Missing();
      case INTEGER, BOOLEAN -> new SortValue.OfLong((int) extreme);
      default -> toSortValue(field, extreme);
    };
  }

  private static SortValue parseValue(FieldMapping field, String text) {
    return field.type().isNumeric()
        ? toSortValue(field, NaiveDocument.parseNumber(field, text))
        : new SortValue.OfString(text);
  }

  private static SortValue toSortValue(FieldMapping field, double number) {
    return switch (field.type()) {
      case FLOAT -> new SortValue.OfFloat((float) number);
      case DOUBLE, SCALED_FLOAT -> new SortValue.OfDouble(number);
      default -> new SortValue.OfLong((long) number);
    };
  }

  private static List<SortValue> parseAfter(SearchRequest request) {
    return request.searchAfter().stream()
        .<SortValue>map(
            scalar ->
                switch (scalar) {
                  case null -> new SortValue.Missing();
                  case Scalar.Integral(long value) -> new SortValue.OfLong(value);
                  case Scalar.Decimal(double value, _) -> new SortValue.OfDouble(value);
                  default -> new SortValue.OfString(scalar.asText());
                })
        .toList();
  }

  private static int compareValues(
      SearchRequest request, List<SortValue> left, List<SortValue> right) {
    for (int i = 0; i < left.size(); i++) {
      SortKey key = request.sort().get(i);
      int missingOrder =
          Boolean.compare(
              left.get(i) instanceof SortValue.Missing, right.get(i) instanceof SortValue.Missing);
      if (missingOrder != 0) {
        return ((SortKey.Field) key).missingFirst() ? -missingOrder : missingOrder;
      }
      int order =
          key.descending()
              ? right.get(i).compareTo(left.get(i))
              : left.get(i).compareTo(right.get(i));
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }
}
