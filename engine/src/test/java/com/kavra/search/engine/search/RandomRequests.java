package com.kavra.search.engine.search;

import static com.kavra.search.engine.search.RandomDocuments.KEYWORD_FIELDS;
import static com.kavra.search.engine.search.RandomDocuments.NUMBER_FIELDS;
import static com.kavra.search.engine.search.RandomDocuments.TEXT_FIELDS;
import static com.kavra.search.engine.search.RandomDocuments.VALUE_FIELDS;

import com.kavra.search.engine.search.naive.NaiveScript;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Generates search bodies that use every supported query, sort and aggregation. */
final class RandomRequests {
  private static final int RECURRING_TEXT_COUNT = 3;

  private final List<Object> recurringTexts = new ArrayList<>();
  private final RandomGenerator random;
  private final RandomDocuments values;
  private final int idCount;

  RandomRequests(RandomGenerator random, int idCount) {
    this.random = random;
    this.values = new RandomDocuments(random);
    this.idCount = idCount;
  }

  Map<String, Object> generateRequest() {
    Map<String, Object> request = createObject("query", generateQuery(random.nextInt(3), true));
    request.put("size", pick(0, 1, 3, 10, 10, 10, 50, 400));
    putSometimes(request, "from", () -> random.nextInt(30));
    request.put("track_total_hits", pick(false, false, true, 0, 20, 300, 10_000));
    putSometimes(request, "track_scores", () -> true);
    putSometimes(request, "post_filter", () -> generateQuery(1, false));
    putSometimes(request, "aggs", () -> generateAggregations(2, true));
    if (random.nextBoolean()) {
      request.put("sort", generateList(1, pick(1, 1, 3), this::generateSortKey));
    }
    return request;
  }

  /**
   * Returns the shape of the main job, which has the most specialized execution. Texts recur, so
   * that their rankings are cached.
   */
  Map<String, Object> generateShopRequest() {
    if (recurringTexts.size() < RECURRING_TEXT_COUNT || random.nextInt(12) == 0) {
      recurringTexts.addFirst(
          pick(
              generateMatch(), generateMatch(), generateTextQuery(true), createQuery("match_all")));
    }
    Object text =
        recurringTexts.get(random.nextInt(Math.min(recurringTexts.size(), RECURRING_TEXT_COUNT)));
    Map<String, Object> request =
        createObject(
            "query",
                createObject(
                    "bool",
                    createObject(
                        "must", text, "filter", generateList(0, 2, this::generateValueQuery))),
            "size", pick(1, 5, 10, 50),
            "track_total_hits", pick(false, 100, 10_000));
    if (random.nextInt(3) == 0) {
      request.put(
          "sort",
          pick(
              createObject(pick("price", "price", "rating"), pick("asc", "desc")),
              generateSortKey()));
    }
    return request;
  }

  private Object generateQuery(int depth, boolean isScored) {
    if (depth == 0) {
      return random.nextBoolean() ? generateTextQuery(isScored) : generateValueQuery();
    }
    Supplier<Object> clause = () -> generateQuery(random.nextInt(depth), isScored);
    Supplier<Object> filter = () -> generateQuery(random.nextInt(depth), false);
    return switch (random.nextInt(9)) {
      case 8 ->
          createQuery(
              "script_score",
              "query",
              generateQuery(depth - 1, true),
              "script",
              generateScript(),
              "min_score",
              pick(0, 0, 1.5));
      case 0 -> createQuery("constant_score", "filter", filter.get());
      case 1 ->
          createQuery(
              "dis_max", "queries", generateList(1, 3, clause), "tie_breaker", pick(0, 0.3));
      case 2 -> generateFunctionScore(generateQuery(depth - 1, true), filter);
      default -> {
        Map<String, Object> bool = createObject("should", generateList(0, pick(0, 3, 7), clause));
        putSometimes(bool, "must", () -> generateList(1, 2, clause));
        putSometimes(bool, "filter", () -> generateList(1, 2, filter));
        putSometimes(bool, "must_not", () -> generateList(1, 2, filter));
        putSometimes(bool, "minimum_should_match", () -> pick(1, 2, -1, "60%"));
        putSometimes(bool, "boost", () -> pick(0.5, 3));
        yield createObject("bool", bool);
      }
    };
  }

  private Object generateFunctionScore(Object query, Supplier<Object> filter) {
    Supplier<Object> function =
        () -> {
          Map<String, Object> definition = createObject("weight", pick(1, 0.5, 4));
          putSometimes(definition, "filter", filter);
          if (random.nextBoolean()) {
            definition.put(
                "field_value_factor",
                createObject(
                    "field",
                    pick("stock", "rating", "cost"),
                    "missing",
                    2,
                    "factor",
                    1.5,
                    "modifier",
                    pick("none", "log1p", "sqrt")));
          } else if (random.nextBoolean()) {
            definition.putAll(
                pick(
                    Map.of("random_score", Map.of("seed", random.nextInt(99))),
                    Map.of("script_score", Map.of("script", generateScript()))));
          }
          return definition;
        };
    Map<String, Object> body =
        createObject(
            "query", query,
            "functions", generateList(1, 3, function),
            "score_mode", pick("multiply", "sum", "avg", "first", "max", "min"),
            "boost_mode", pick("multiply", "replace", "sum", "avg", "max", "min"));
    putSometimes(body, "max_boost", () -> 3);
    putSometimes(body, "min_score", () -> 1.5);
    return createObject("function_score", body);
  }

  private Object generateScript() {
    return pick(NaiveScript.values()).createRequest(random.nextInt(1, 10));
  }

  private Object generateMatch() {
    Map<String, Object> options =
        createObject("query", values.generateText(random.nextInt(1, pick(3, 5, 9))));
    if (random.nextBoolean()) {
      options.put("operator", "and");
    } else {
      putSometimes(options, "minimum_should_match", () -> pick(2, "75%"));
    }
    putSometimes(options, "boost", () -> pick(0, 0.5, 2));
    if (random.nextInt(3) > 0) {
      if (random.nextInt(10) == 0) {
        options.put("fuzziness", pick("AUTO", 1, 2));
      }
      return createObject("match", createObject(values.pick(TEXT_FIELDS), options));
    }
    options.put("fields", List.of("title^3", "body"));
    options.put("type", pick("best_fields", "best_fields", "most_fields", "cross_fields"));
    putSometimes(options, "tie_breaker", () -> 0.25);
    return createObject("multi_match", options);
  }

  private Object generateTextQuery(boolean isScored) {
    String field = values.pick(TEXT_FIELDS);
    String text = values.generateText(random.nextInt(1, 4));
    return switch (random.nextInt(8)) {
      case 0, 1 ->
          createObject(
              "match_phrase",
              createObject(
                  field, createObject("query", text, "slop", isScored ? 0 : random.nextInt(4))));
      case 2 ->
          createObject(
              "match_phrase_prefix", createObject(field, text.substring(0, text.length() - 1)));
      case 3 -> createQuery("multi_match", "query", text, "type", "phrase", "fields", TEXT_FIELDS);
      case 4 -> createObject("term", createObject(field, values.generateWord()));
      default -> generateMatch();
    };
  }

  private Object generateValueQuery() {
    String field = values.pick(VALUE_FIELDS);
    String termField = values.pick(random.nextBoolean() ? TEXT_FIELDS : KEYWORD_FIELDS);
    String word = values.generateWord();
    return switch (random.nextInt(14)) {
      case 0, 1, 2 -> createObject("term", createObject(field, values.generateValue(field)));
      case 3 -> createQuery("terms", field, generateList(0, 12, () -> values.generateValue(field)));
      case 4 -> createQuery("exists", "field", random.nextBoolean() ? field : termField);
      case 5 ->
          createQuery("ids", "values", generateList(0, 300, () -> "id-" + random.nextInt(idCount)));
      case 6 ->
          createObject("prefix", createObject(termField, word.substring(0, random.nextInt(1, 4))));
      case 7 -> {
        String pattern =
            pick("*", "", "?") + word.substring(1, 3) + pick("*", "?", "*a", "?*B", "");
        yield createObject(
            "wildcard",
            createObject(
                termField,
                createObject("value", pattern, "case_insensitive", random.nextBoolean())));
      }
      case 8 -> pick(createQuery("match_all"), createObject("term", createObject("unmapped", 1)));
      default -> {
        String rangeField = random.nextBoolean() ? "price" : field;
        Map<String, Object> bounds =
            createObject(pick("gt", "gte"), values.generateValue(rangeField));
        if (random.nextBoolean()) {
          bounds.put(pick("lt", "lte"), values.generateValue(rangeField));
        }
        yield createObject("range", createObject(rangeField, bounds));
      }
    };
  }

  private Object generateSortKey() {
    Map<String, Object> options = createObject("order", pick("asc", "desc"));
    if (random.nextInt(4) == 0) {
      return createObject(pick("_score", "_score", "_id", "_doc"), options);
    }
    if (random.nextInt(6) == 0) {
      options.putAll(Map.of("type", "number", "script", generateScript()));
      return createObject("_script", options);
    }
    String field = random.nextInt(3) == 0 ? "price" : values.pick(VALUE_FIELDS);
    putSometimes(options, "mode", () -> pick("min", "max"));
    putSometimes(
        options, "missing", () -> random.nextBoolean() ? "_first" : values.generateValue(field));
    return createObject(field, options);
  }

  private Object generateAggregations(int depth, boolean hasFixedParents) {
    Map<String, Object> aggregations = createObject();
    for (int i = random.nextInt(2); i >= 0; i--) {
      aggregations.put(
          "agg" + i,
          depth == 0 || random.nextInt(4) == 0
              ? generateMetric()
              : generateBuckets(depth, hasFixedParents));
    }
    return aggregations;
  }

  private Object generateMetric() {
    String type = pick("min", "max", "sum", "avg", "stats", "value_count");
    return createObject(
        type,
        generateSource(values.pick(type.equals("value_count") ? VALUE_FIELDS : NUMBER_FIELDS)));
  }

  private Object generateBuckets(int depth, boolean hasFixedParents) {
    String type = pick("terms", "terms", "histogram", "range", "filter");
    String field = values.pick(type.equals("terms") ? VALUE_FIELDS : NUMBER_FIELDS);
    Map<String, Object> body = generateSource(field);
    Map<String, Object> aggregation =
        createObject(type, type.equals("filter") ? generateQuery(1, false) : body);
    boolean hasFixedBuckets = type.equals("range") || type.equals("filter");
    if (random.nextInt(3) == 0) {
      aggregation.put("aggs", generateAggregations(depth - 1, hasFixedParents && hasFixedBuckets));
    }
    switch (type) {
      case "terms" -> {
        body.put("size", pick(1, 5, 10, 40));
        putSometimes(body, "min_doc_count", () -> random.nextInt(hasFixedParents ? 0 : 1, 3));
        putSometimes(
            body, "order", () -> createObject(pick("_key", "_count"), pick("asc", "desc")));
        putSometimes(body, "exclude", () -> generateList(1, 3, () -> values.generateValue(field)));
        if (random.nextInt(8) == 0) {
          aggregation.put(
              "aggs", createObject("best", createObject("max", generateSource("rating"))));
          body.put("order", createObject("best", pick("asc", "desc")));
        }
      }
      case "histogram" -> {
        body.put("interval", pick(2.5, 5, 16));
        putSometimes(body, "offset", () -> 1);
        putSometimes(body, "min_doc_count", () -> random.nextInt(3));
        putSometimes(body, "extended_bounds", () -> createObject("min", -20, "max", 30));
      }
      default -> body.put("ranges", generateList(1, 4, this::generateInterval));
    }
    return aggregation;
  }

  private Object generateInterval() {
    int from = random.nextInt(20);
    return pick(
        createObject("to", from),
        createObject("from", from),
        createObject("from", from, "to", from + 7.5));
  }

  private Map<String, Object> generateSource(String field) {
    Map<String, Object> source = createObject("field", field);
    putSometimes(source, "missing", () -> values.generateValue(field));
    return source;
  }

  private List<Object> generateList(int minSize, int maxSize, Supplier<Object> elements) {
    return Stream.generate(elements).limit(random.nextInt(minSize, maxSize + 1)).toList();
  }

  private void putSometimes(Map<String, Object> object, String name, Supplier<Object> value) {
    if (random.nextInt(4) == 0) {
      object.put(name, value.get());
    }
  }

  private Object createQuery(String type, Object... namesAndValues) {
    Map<String, Object> body = createObject(namesAndValues);
    putSometimes(body, "boost", () -> pick(0.5, 3));
    return createObject(type, body);
  }

  @SafeVarargs
  private <T> T pick(T... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private static Map<String, Object> createObject(Object... namesAndValues) {
    Map<String, Object> object = new LinkedHashMap<>();
    for (int i = 0; i < namesAndValues.length; i += 2) {
      object.put((String) namesAndValues[i], namesAndValues[i + 1]);
    }
    return object;
  }
}
