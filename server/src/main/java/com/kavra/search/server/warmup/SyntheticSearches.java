package com.kavra.search.server.warmup;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.kavra.search.cluster.search.query.SearchSample;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.mapping.FieldType;
import com.kavra.search.model.mapping.Mapping;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import tools.jackson.databind.JsonNode;

/**
 * Derives keyword searches from the documents of an index that no client has searched yet. It uses
 * few fields, because a filter or a sort can build a structure in memory. Not thread-safe.
 */
final class SyntheticSearches {

  private static final int DOCUMENTS_PER_REQUEST = 50;
  private static final int MAX_DOCUMENT_OFFSET = 5000;
  private static final int SEARCHES_PER_DOCUMENT = 2;
  private static final int MAX_FIELDS_PER_KIND = 2;
  private static final int MAX_WORD_COUNT = 4;
  private static final Splitter WORD_SPLITTER =
      Splitter.on(CharMatcher.whitespace()).omitEmptyStrings();

  private record FieldValue(String field, JsonNode value) {}

  private final String indexName;
  private final Mapping mapping;
  private final RandomGenerator random;

  SyntheticSearches(String indexName, Mapping mapping, RandomGenerator random) {
    this.indexName = indexName;
    this.mapping = mapping;
    this.random = random;
  }

  /** Returns a search whose response is the argument of {@link #deriveSearches}. */
  SearchSample.Search createDocumentRequest() {
    return createSearch(
        Map.of("from", random.nextInt(MAX_DOCUMENT_OFFSET), "size", DOCUMENTS_PER_REQUEST));
  }

  /** Returns none if {@code response} is an error, or its documents have no text. */
  List<SearchSample.Search> deriveSearches(JsonNode response) {
    return response
        .at("/hits/hits")
        .valueStream()
        .flatMap(hit -> Collections.nCopies(SEARCHES_PER_DOCUMENT, hit.path("_source")).stream())
        .flatMap(source -> deriveSearch(source).stream())
        .toList();
  }

  private Optional<SearchSample.Search> deriveSearch(JsonNode source) {
    List<FieldValue> texts = findValues(source, type -> type == FieldType.TEXT);
    if (texts.isEmpty()) {
      return Optional.empty();
    }
    List<FieldValue> numbers = findValues(source, FieldType::isNumeric);
    List<Object> filters = new ArrayList<>();
    selectValue(findValues(source, type -> type == FieldType.KEYWORD), 0.3)
        .ifPresent(
            keyword -> filters.add(Map.of("term", Map.of(keyword.field(), keyword.value()))));
    selectValue(numbers, 0.4)
        .ifPresent(
            number ->
                filters.add(
                    Map.of("range", Map.of(number.field(), Map.of("gte", number.value())))));
    Object textQuery = createTextQuery(texts);
    Map<String, Object> body = new LinkedHashMap<>();
    body.put(
        "query",
        filters.isEmpty()
            ? textQuery
            : Map.of("bool", Map.of("must", List.of(textQuery), "filter", filters)));
    body.put("size", random.nextInt(10, 50));
    selectValue(numbers, 0.3)
        .ifPresent(
            number ->
                body.put(
                    "sort",
                    List.of(Map.of(number.field(), random.nextBoolean() ? "asc" : "desc"))));
    if (random.nextBoolean()) {
      body.put("track_total_hits", false);
    }
    return Optional.of(createSearch(body));
  }

  private Object createTextQuery(List<FieldValue> texts) {
    FieldValue title =
        Collections.min(texts, Comparator.comparingInt(text -> text.value().asString().length()));
    List<String> words = WORD_SPLITTER.splitToList(title.value().asString());
    int firstIndex = random.nextInt(Math.max(1, words.size()));
    String text =
        String.join(
            " ",
            words.subList(
                firstIndex,
                Math.min(words.size(), firstIndex + 1 + random.nextInt(MAX_WORD_COUNT))));
    return switch (random.nextInt(8)) {
      case 0 -> Map.of("match_phrase", Map.of(title.field(), text));
      case 1, 2 -> Map.of("match", Map.of(title.field(), text));
      case 3, 4 ->
          Map.of(
              "multi_match",
              Map.of(
                  "query",
                  text,
                  "operator",
                  "and",
                  "fields",
                  texts.stream().map(FieldValue::field).toList()));
      default -> Map.of("match", Map.of(title.field(), Map.of("query", text, "operator", "and")));
    };
  }

  private List<FieldValue> findValues(JsonNode source, Predicate<FieldType> acceptsType) {
    return mapping.getVisibleFields().stream()
        .filter(field -> acceptsType.test(field.type()) && field.isIndexed())
        .map(field -> new FieldValue(field.name(), source.path(field.name())))
        .filter(found -> found.value().isString() || found.value().isNumber())
        .limit(MAX_FIELDS_PER_KIND)
        .toList();
  }

  private Optional<FieldValue> selectValue(List<FieldValue> values, double probability) {
    return values.isEmpty() || random.nextDouble() >= probability
        ? Optional.empty()
        : Optional.of(values.get(random.nextInt(values.size())));
  }

  private SearchSample.Search createSearch(Map<String, ?> body) {
    return SearchSample.Search.ofBody(indexName, Json.MAPPER.writeValueAsBytes(body));
  }
}
