package com.kavra.search.acceptance.limits;

import static com.kavra.search.acceptance.limits.Bodies.joinCopies;
import static com.kavra.search.acceptance.limits.Bodies.joinLinePairs;
import static com.kavra.search.acceptance.limits.LimitRequest.createRead;
import static com.kavra.search.acceptance.limits.LimitRequest.createSearch;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Puts each type of query, aggregation, sort and suggester, with its own limits at their maximum,
 * into each context that multiplies its cost. In a sample, {@code #} is the number of a copy.
 */
final class SearchRequests {
  static final String INDEX_DEFINITION =
      """
      {'settings': {'max_result_window': 250000}, 'mappings': {'properties': {
        'text': {'type': 'text'}, 'tag': {'type': 'keyword'}, 'number': {'type': 'long'},
        'date': {'type': 'date'}, 'point': {'type': 'geo_point'}, 'rank': {'type': 'rank_feature'},
        'vector': {'type': 'knn_vector', 'dimension': 2}, 'long_vector': {'type': 'knn_vector', 'dimension': 2048},
        'wide': {'type': 'text', 'fields': {%s}},
        'parts': {'type': 'nested', 'properties': {'tag': {'type': 'keyword'},
          'number': {'type': 'long'}, 'text': {'type': 'text'},
        'vector': {'type': 'knn_vector', 'dimension': 2}}}}}}"""
          .formatted(joinCopies(30, ",", "'s#': {'type': 'text'}"));

  private static final int CLAUSE_COUNT = 1000;
  private static final int QUERY_DEPTH = 28;
  private static final String MATCH = "{'match': {'text': 'the w1'}}";
  private static final String FORMAT = "yyyy-MM-dd ".repeat(22);
  private static final String HIGHLIGHT =
      "'highlight': {'number_of_fragments': 999, 'fragment_size': 1, 'require_field_match': false,"
          + " 'pre_tags': ['%s'], 'post_tags': ['%<s'], 'fields': [%s]}"
              .formatted("t".repeat(256), joinCopies(100, ",", "{'*': {}}"));
  private static final String SCRIPT =
      "{'source': '%s', 'params': {'n': 'number', 'l': [%s]}}"
          .formatted(
              "(params.l.contains(doc[params.n].size()) ? # : 1) + ".repeat(40) + "1",
              "1000001, ".repeat(99) + "1");

  private SearchRequests() {}

  /** Ordinary documents, and one at a limit for each type of field. */
  static List<String> listBulkBodies() {
    return List.of(
        joinLinePairs(
            3000,
            "{'index': {'_id': '#'}}",
            "{'text': 'the w# the w1 lamp#', 'wide': 'the w#', 'tag': 't#', 'number': #,"
                + " 'date': 1#0000000, 'point': [1.#, 2], 'rank': 1#, 'vector': [#, 1],"
                + " 'parts': [{'tag': 'p#', 'number': #, 'text': 'the w#'}]}"),
        createDocument("text", "'" + joinCopies(50_000, " ", "the w#.") + "'"),
        createDocument("long_vector", "[" + joinCopies(2048, ",", "#") + "]"),
        createDocument("tag", "[" + joinCopies(50_000, ",", "'t#'") + "]"),
        createDocument("number", "[" + joinCopies(50_000, ",", "#") + "]"),
        createDocument("date", "[" + joinCopies(20_000, ",", "1#000000") + "]"),
        createDocument("point", "[" + joinCopies(20_000, ",", "[1.#, 3]") + "]"),
        createDocument(
            "parts",
            "["
                + joinCopies(
                    9999, ",", "{'tag': 'p#', 'number': #, 'text': 'the', 'vector': [#, 1]}")
                + "]"));
  }

  /** Has a fixed choice of contexts for each type, unless {@code isLongRun}. */
  static List<LimitRequest> generateRequests(boolean isLongRun) {
    List<LimitRequest> requests = new ArrayList<>();
    listQueries().forEach((name, query) -> addQuery(requests, name, query, isLongRun));
    addVectorQueries(requests);
    addHybridQueries(requests);
    addRankingQueries(requests);
    listCompoundQueries()
        .forEach((name, template) -> addCompoundQuery(requests, name, template, isLongRun));
    listAggregations().forEach((name, json) -> addAggregation(requests, name, json, isLongRun));
    listSorts().forEach((name, json) -> addSort(requests, name, json, isLongRun));
    String text = "'text': '" + joinCopies(150, " ", "w#1") + "', ";
    String options = "'field': 'text', 'size': 100, 'min_word_length': 1, 'prefix_length': 0";
    Map.of(
            "term", "'term': {'suggest_mode': 'always', " + options + "}",
            "phrase",
                "'phrase': {'field': 'text', 'size': 100, 'gram_size': 3, 'max_errors': 10,"
                    + " 'direct_generator': [{'suggest_mode': 'always', "
                    + options
                    + "}]}")
        .forEach(
            (type, suggester) ->
                requests.add(
                    createSearch(
                        "suggester " + type,
                        "16 entries",
                        "'suggest': {"
                            + joinCopies(16, ",", "'s#': {" + text + suggester + "}")
                            + "}")));
    Stream.of("term", "phrase")
        .forEach(
            type ->
                requests.add(
                    createSearch(
                        "suggester " + type,
                        LimitRequest.PLAIN_CONTEXT,
                        "'suggest': {'s': {'text': 'lamp', '" + type + "': {'field': 'text'}}}")));
    return requests;
  }

  /** Each function takes the number of clauses that its query may use. */
  private static Map<String, IntFunction<String>> listQueries() {
    Map<String, IntFunction<String>> queries = new LinkedHashMap<>();
    for (String type : List.of("match", "match_bool_prefix")) {
      queries.put(
          type,
          count -> "{'text': {'query': '%s', 'fuzziness': 2}}".formatted(joinWords(count, "w%d#")));
    }
    for (String type : List.of("match_phrase", "match_phrase_prefix")) {
      queries.put(
          type,
          count -> "{'text': {'query': '%sw', 'slop': 9999}}".formatted("the ".repeat(count - 1)));
    }
    queries.put(
        "fuzzy", _ -> "{'text': {'value': 'w#%s', 'fuzziness': 2}}".formatted("1".repeat(245)));
    queries.put(
        "multi_match",
        count ->
            "{'query': '%s', 'type': 'cross_fields', 'fields': [%s]}"
                .formatted(
                    joinWords(Math.ceilDiv(count, 32), "w%d#"),
                    count < 32 ? "'text'" : "'*w*i*d*e*', ".repeat(999) + "'text'"));
    for (String type : List.of("simple_query_string", "query_string")) {
      queries.put(
          type,
          count -> "{'fields': ['text'], 'query': '%s'}".formatted(joinWords(count, "w%d#*")));
    }
    queries.put(
        "term",
        _ -> "{'tag': {'value': 'T#%s', 'case_insensitive': true}}".formatted("1".repeat(990)));
    queries.put("prefix", _ -> "{'tag': {'value': 'T', 'boost': 1.#, 'case_insensitive': true}}");
    queries.put("wildcard", _ -> "{'tag': '%s#*'}".formatted("*?".repeat(490)));
    queries.put("regexp", _ -> "{'tag': '.*[0-9]?.{8}#%s'}".formatted("1?".repeat(100)));
    queries.put(
        "terms", count -> "{'tag': [%s]}".formatted(joinWords(65 * count, "'t%d#',") + "'t'"));
    queries.put(
        "ids", count -> "{'values': [%s]}".formatted(joinWords(65 * count, "'%d#',") + "'t'"));
    queries.put(
        "range",
        _ -> "{'date': {'gte': '1#', 'format': 'epoch_millis||%s'}}".formatted(FORMAT.repeat(4)));
    queries.put("geo_distance", _ -> "{'distance': '1#km', 'point': [1, 2]}");
    queries.put(
        "geo_bounding_box", _ -> "{'point': {'top_left': [1.#, 4], 'bottom_right': [2, 1]}}");
    queries.put("exists", count -> count < 40 ? "{'field': 'tag'}" : "{'field': '*'}");
    queries.put(
        "knn",
        count ->
            "{'vector': {'vector': [1, 1.#], 'k': 10000, 'filter': {'terms': {'tag': [%s]}}}}"
                .formatted(joinWords(65 * count, "'t%d#',") + "'t'"));
    queries.put("match_all", _ -> "{'boost': 1.#}");
    queries.put("match_none", _ -> "{}");
    queries.put("rank_feature", _ -> "{'field': 'rank', 'saturation': {'pivot': 1#}}");
    queries.put(
        "more_like_this",
        count ->
            "{'fields': ['text'], 'like': [%s], 'min_term_freq': 1, 'min_doc_freq': 1, 'max_query_terms': %d}"
                .formatted("{'_id': 'text'}, ".repeat(99) + "'the w#'", count));
    queries.put(
        "wrapper",
        count ->
            "{'query': '%s'}"
                .formatted(
                    Base64.getEncoder()
                        .encodeToString(
                            "{\"terms\": {\"number\": [%s]}}"
                                .formatted(joinCopies(65 * count, ",", "#"))
                                .getBytes(UTF_8))));
    queries.put(
        "nested",
        count ->
            "{'path': 'parts', 'query': {'match': {'parts.text': '%s'}}%s}"
                .formatted(
                    joinWords(count, "w%d#") + " the",
                    count < 50
                        ? ""
                        : ", 'inner_hits': {'name': 'n#', 'size': 100, " + HIGHLIGHT + "}"));
    return queries;
  }

  private static void addVectorQueries(List<LimitRequest> requests) {
    Map<String, String> queries = new LinkedHashMap<>();
    queries.put("most neighbors", "{'knn': {'vector': {'vector': [1, #], 'min_score': 1e-30}}}");
    queries.put(
        "most dimensions",
        "{'knn': {'long_vector': {'vector': [%s], 'k': 10000}}}"
            .formatted(joinCopies(2048, ",", "0.#1")));
    queries.put(
        "most elements",
        "{'nested': {'path': 'parts', 'inner_hits': {'name': 'n#', 'size': 100}, 'query': {'knn': {'parts.vector': {'vector': [1, #], 'k': 10000, 'expand_nested_docs': true, 'filter': {'wildcard': {'parts.tag': '*p*'}}}}}}}");
    queries.forEach(
        (context, query) ->
            requests.add(
                createSearch(
                    "query knn",
                    context,
                    "'size': 10000, 'query': {'bool': {'should': ["
                        + joinCopies(16, ",", query)
                        + "]}}")));
  }

  /**
   * Returns the requests that store the model {@code large} and the feature set {@code largest}.
   */
  static List<String> listRankingDefinitions() {
    String set =
        "{'features': [%s]}"
            .formatted(
                joinCopies(
                    500,
                    ",",
                    "{'name': 'f#', 'params': 'q', 'template': {'match': {'text': '{{q}}'}}}"));
    return List.of(
        "POST /_ltr/_featureset/largest {'featureset': %s}".formatted(set),
        "POST /_ltr/_featureset/largest/_createmodel {'model': {'name': 'large', 'model': {'type': 'model/xgboost+json', 'definition': [%s]}}}"
            .formatted(
                joinCopies(
                    10_000,
                    ",",
                    "{'nodeid': 0, 'split': 'f1', 'split_condition': 0.#, 'yes': 1, 'no': 2, 'children': [{'nodeid': 1, 'leaf': 1}, {'nodeid': 2, 'leaf': 2}]}")));
  }

  private static void addRankingQueries(List<LimitRequest> requests) {
    String rescore =
        "{'window_size': 10000, 'query': {'rescore_query': {'sltr': {'model': 'large', 'params': {'q': '%s'}}}}}";
    String logs =
        "'ext': {'ltr_log': {'log_specs': ["
            + joinCopies(16, ",", "{'name': 'l#', 'rescore_index': 0}")
            + "]}}";
    new TreeMap<>(
            Map.of(
                LimitRequest.PLAIN_CONTEXT,
                "'query': {'sltr': {'featureset': 'largest', 'params': {'q': 'the'}}}",
                "widest windows",
                "'rescore': [" + joinCopies(2, ",", rescore.formatted("the")) + "]",
                "longest parameter",
                "'rescore': [" + joinCopies(16, ",", rescore.formatted("w".repeat(200_000))) + "]",
                "logged and explained",
                "'size': 10000, 'explain': true, 'rescore': "
                    + rescore.formatted("the")
                    + ", "
                    + logs))
        .forEach((context, body) -> requests.add(createSearch("query sltr", context, body)));
  }

  private static void addHybridQueries(List<LimitRequest> requests) {
    String knn = "{'knn': {'vector': {'vector': [1, #], 'k': 10000}}}";
    String deepest =
        "'size': 10000, 'query': {'hybrid': {'pagination_depth': 10000, 'queries': [%s, {'match_all': {}}, {'match': {'text': '%s the'}}], 'filter': {'bool': {'must_not': {'terms': {'tag': [%s]}}}}}}"
            .formatted(
                joinCopies(3, ",", knn),
                joinCopies(900, " ", "w#"),
                joinCopies(10_000, ",", "'x#'"));
    new TreeMap<>(
            Map.of(
                LimitRequest.PLAIN_CONTEXT,
                "'query': {'hybrid': {'queries': [" + MATCH + ", {'match_all': {}}]}}",
                "deepest rankings",
                deepest,
                "collapsed",
                deepest + ", 'collapse': {'field': 'tag'}",
                "explained and highlighted",
                deepest + ", 'explain': true, " + HIGHLIGHT))
        .forEach((context, body) -> requests.add(createSearch("query hybrid", context, body)));
  }

  /** Each template has {@code %s} for a query. */
  private static Map<String, String> listCompoundQueries() {
    Map<String, String> queries = new LinkedHashMap<>();
    queries.put(
        "bool", "{'should': [%s, " + MATCH + ", " + MATCH + "], 'minimum_should_match': 2}");
    queries.put("constant_score", "{'filter': %s}");
    queries.put("dis_max", "{'queries': [%s, " + MATCH + "], 'tie_breaker': 0.5}");
    queries.put("boosting", "{'positive': %s, 'negative': " + MATCH + ", 'negative_boost': 0.5}");
    queries.put("script_score", "{'query': %s, 'min_score': 0, 'script': " + SCRIPT + "}");
    queries.put("function_score", "{'query': %s, 'min_score': 0, 'weight': 1}");
    Map.of(
            "random_score", "{'seed': #, 'field': 'number'}",
            "field_value_factor", "{'field': 'number', 'missing': 1.#}",
            "script_score", "{'script': 'doc.number.size() + #'}",
            "gauss", "{'point': {'origin': [1, 2], 'scale': '1#km'}}",
            "exp", "{'date': {'origin': 'now', 'scale': '1#d'}}",
            "linear", "{'number': {'origin': 0, 'scale': 1#}}")
        .entrySet()
        .stream()
        .sorted(Map.Entry.comparingByKey())
        .forEach(
            function ->
                queries.put(
                    "function_score with " + function.getKey(),
                    "{'query': %s, 'score_mode': 'max', 'boost_mode': 'replace', 'functions': ["
                        + joinCopies(
                            128, ",", "{'" + function.getKey() + "': " + function.getValue() + "}")
                        + "]}"));
    return queries;
  }

  private static void addQuery(
      List<LimitRequest> requests, String name, IntFunction<String> sample, boolean isLongRun) {
    String subject = "query " + name;
    IntFunction<String> query = count -> "{'" + name + "': " + sample.apply(count) + "}";
    int copyCount =
        name.equals("more_like_this") || name.equals("knn")
            ? 16
            : name.equals("nested") ? 500 : CLAUSE_COUNT;
    String copies = joinCopies(copyCount, ",", query.apply(1));
    String large = query.apply(CLAUSE_COUNT - 40).replace("#", "1");
    String union = "{'bool': {'should': [" + copies + "]}}";
    requests.add(
        createSearch(
            subject, LimitRequest.PLAIN_CONTEXT, "'query': " + query.apply(1).replace("#", "1")));
    requests.add(
        createSearch(
            subject, "most clauses", "'size': 250000, '_source': false, 'query': " + union));
    requests.add(
        createSearch(
            subject,
            "explained and highlighted",
            "'size': 10000, 'explain': true, 'query': " + large + ", " + HIGHLIGHT));
    if (!isLongRun) {
      return;
    }
    requests.add(
        createSearch(
            subject, "explained clauses", "'size': 10000, 'explain': true, 'query': " + union));
    requests.add(
        createSearch(
            subject, "highlighted clauses", "'size': 10000, 'query': " + union + ", " + HIGHLIGHT));
    requests.add(
        createSearch(subject, "required clauses", "'query': {'bool': {'must': [" + copies + "]}}"));
    requests.add(
        createSearch(
            subject,
            "named clauses",
            "'size': 10000, 'query': {'bool': {'should': [%s]}}"
                .formatted(
                    joinCopies(
                        copyCount / 2,
                        ",",
                        "{'constant_score': {'_name': 'n#', 'filter': " + query.apply(1) + "}}"))));
    requests.add(
        createSearch(
            subject,
            "filters below terms",
            "'aggs': {'t': {'terms': {'field': 'number', 'size': 60}, 'aggs': {'f': {'filters': {'filters': ["
                + copies
                + "]}}}}}"));
    requests.add(
        createSearch(
            subject,
            "16 rescorers",
            "'rescore': [%s]"
                .formatted(
                    joinCopies(
                        16,
                        ",",
                        "{'window_size': 10000, 'query': {'rescore_query': "
                            + query.apply(60)
                            + "}}"))));
    requests.add(
        createRead(
            subject,
            "512 searches",
            "/data/_msearch",
            joinLinePairs(512, "{}", "{'size': 1000, 'query': " + query.apply(4) + "}")));
    requests.add(
        createRead(
            subject,
            "explanation of a large document",
            "/data/_explain/text",
            "{'query': " + union + "}"));
  }

  private static void addCompoundQuery(
      List<LimitRequest> requests, String name, String sample, boolean isLongRun) {
    String type = name.split(" ", 2)[0];
    String subject = "query " + type;
    String template = "{'" + type + "': " + sample.replace("#", "1") + "}";
    requests.add(
        createSearch(
            subject, LimitRequest.PLAIN_CONTEXT, "'query': " + template.replace("%s", MATCH)));
    String nested = MATCH;
    String named = "{'terms': {'tag': [" + joinCopies(65_000, ",", "'t#'") + "]}}";
    for (int level = 0; level < QUERY_DEPTH; level++) {
      nested = template.replace("%s", nested);
      named = template.replaceFirst(": \\{", ": {'_name': 'n" + level + "', ").replace("%s", named);
    }
    String context = name.substring(type.length()) + " in " + QUERY_DEPTH + " levels";
    requests.add(createSearch(subject, "nested" + context, "'query': " + nested));
    if (isLongRun) {
      requests.add(
          createSearch(
              subject,
              "explained" + context,
              "'size': 10000, 'explain': true, 'query': " + nested));
      requests.add(createSearch(subject, "named" + context, "'size': 10000, 'query': " + named));
      requests.add(
          createSearch(
              subject,
              "copies" + context,
              "'query': {'bool': {'should': [%s]}}"
                  .formatted(
                      joinCopies(
                          Math.min(160, 1_000_000 / template.length()),
                          ",",
                          template.replace("%s", MATCH)))));
    }
  }

  private static Map<String, String> listAggregations() {
    Map<String, String> aggregations = new LinkedHashMap<>();
    aggregations.put("terms", "{'field': 'tag', 'size': 65535, 'include': '.*[0-9].{0,9}'}");
    aggregations.put(
        "range",
        "{'field': 'number', 'ranges': [%s]}".formatted(joinCopies(1024, ",", "{'from': #}")));
    aggregations.put(
        "date_range",
        "{'field': 'date', 'format': '%s||epoch_millis', 'ranges': [%s]}"
            .formatted(FORMAT, joinCopies(1024, ",", "{'from': '#'}")));
    aggregations.put(
        "geo_distance",
        "{'field': 'point', 'origin': [1, 2], 'ranges': [%s]}"
            .formatted(joinCopies(1024, ",", "{'from': #}")));
    aggregations.put(
        "composite",
        "{'size': 65535, 'sources': [%s]}"
            .formatted(
                joinCopies(
                    16,
                    ",",
                    "{'s#': {'date_histogram': {'field': 'date', 'fixed_interval': '1#m', 'format': '"
                        + FORMAT
                        + "'}}}")));
    aggregations.put(
        "percentiles",
        "{'field': 'number', 'percents': [%s]}".formatted(joinCopies(1024, ",", "1.#1")));
    aggregations.put(
        "histogram",
        "{'field': 'number', 'interval': 1, 'extended_bounds': {'min': 0, 'max': 60000}}");
    aggregations.put(
        "date_histogram",
        "{'field': 'date', 'calendar_interval': 'hour', 'time_zone': 'Europe/Berlin', 'format': '"
            + FORMAT
            + "'}");
    aggregations.put("filter", "{'terms': {'number': [%s]}}".formatted(joinCopies(1000, ",", "#")));
    aggregations.put(
        "filters",
        "{'other_bucket': true, 'filters': [%s]}"
            .formatted(joinCopies(1000, ",", "{'range': {'number': {'gte': #}}}")));
    aggregations.put("global", "{}");
    aggregations.put("nested", "{'path': 'parts'}");
    aggregations.put("reverse_nested", "{}");
    aggregations.put("top_hits", "{'size': 100, 'sort': 'tag', " + HIGHLIGHT + "}");
    aggregations.put("cardinality", "{'field': 'tag', 'precision_threshold': 40000}");
    for (String type :
        List.of("min", "max", "sum", "avg", "stats", "extended_stats", "value_count")) {
      aggregations.put(type, "{'field': 'date'}");
    }
    return aggregations;
  }

  private static void addAggregation(
      List<LimitRequest> requests, String type, String options, boolean isLongRun) {
    String definition = "'" + type + "': " + options;
    String single = "{'a': {" + definition + "}}";
    Map<String, String> contexts = new LinkedHashMap<>();
    contexts.put(
        "below empty buckets",
        nestAggregations(
            "'histogram': {'field': 'number', 'interval': 100000, 'extended_bounds': {'min': 0, 'max': 3000000000}}",
            single));
    contexts.put(
        "siblings",
        "{"
            + joinCopies(
                Math.min(type.equals("filters") ? 1 : 255, 50_000 / (1 + options.length() / 50)),
                ",",
                "'a#': {" + definition + "}")
            + "}");
    if (isLongRun) {
      contexts.put("alone", single);
      contexts.put(
          "below the values of one document",
          nestAggregations("'terms': {'field': 'number', 'size': 30000}", single));
      contexts.put(
          "below ranges", nestAggregations("'range': " + listAggregations().get("range"), single));
      String nested = single;
      for (int level = 1; level < 7; level++) {
        nested = nestAggregations(definition, nested);
      }
      contexts.put("7 levels", nested);
    }
    contexts.put(LimitRequest.PLAIN_CONTEXT, single);
    contexts.forEach(
        (context, aggregations) ->
            requests.add(
                createSearch(
                    "aggregation " + type,
                    context,
                    "'size': 0, 'query': "
                        + selectQuery(type, context)
                        + ", 'aggs': "
                        + (type.equals("reverse_nested")
                            ? nestAggregations("'nested': {'path': 'parts'}", aggregations)
                            : aggregations))));
  }

  private static String selectQuery(String aggregationType, String context) {
    if (context.equals(LimitRequest.PLAIN_CONTEXT)) {
      return "{'ids': {'values': ['1']}}";
    }
    return aggregationType.equals("top_hits") ? MATCH : "{'match_all': {}}";
  }

  /** By the name of the class of their {@code SortKey}. */
  private static Map<String, String> listSorts() {
    Map<String, String> sorts = new LinkedHashMap<>();
    sorts.put("Score", "'_score'");
    sorts.put("Doc", "'_doc'");
    sorts.put("ShardDoc", "'_shard_doc'");
    sorts.put("Script", "{'_script': {'type': 'number', 'script': " + SCRIPT + "}}");
    sorts.put(
        "Script of strings",
        "{'_script': {'type': 'string', 'script': {'source': 'params.s + _score + #', 'params': {'s': '%s'}}}}"
            .formatted("s".repeat(30_000)));
    sorts.put(
        "Field of keywords",
        "{'tag': {'order': 'desc', 'missing': '%s#'}}".formatted("m".repeat(30_000)));
    sorts.put("Field of ids", "'_id'");
    sorts.put("Field of numbers", "{'number': {'mode': 'median', 'missing': #}}");
    sorts.put(
        "Field of elements",
        "{'parts.number': {'mode': 'median', 'nested': {'path': 'parts', 'filter': {'wildcard': {'parts.tag': '*#*'}}}}}");
    sorts.put(
        "Distance",
        "{'_geo_distance': {'mode': 'median', 'point': [%s[1.#, 2]]}}"
            .formatted("[1, 2], ".repeat(63)));
    return sorts;
  }

  private static void addSort(
      List<LimitRequest> requests, String name, String key, boolean isLongRun) {
    String subject = "sort " + name.split(" ", 2)[0];
    String sort = "'sort': [" + joinCopies(name.equals("ShardDoc") ? 1 : 16, ",", key) + "]";
    if (name.equals("ShardDoc")) {
      requests.add(
          createRead(
              subject,
              LimitRequest.PLAIN_CONTEXT,
              "/_search",
              "{'pit': {'id': '$pit'}, " + sort + "}"));
      requests.add(
          createRead(
              subject,
              "largest page",
              "/_search",
              "{'size': 250000, 'pit': {'id': '$pit'}, " + sort + "}"));
      return;
    }
    requests.add(
        createSearch(
            subject, name + " in the largest page", "'size': 250000, '_source': false, " + sort));
    requests.add(
        createSearch(
            subject, name + " in 10,000 hits", "'size': 10000, '_source': false, " + sort));
    requests.add(
        createSearch(subject, LimitRequest.PLAIN_CONTEXT, "'sort': " + key.replace("#", "1")));
    if (isLongRun) {
      String hits = "'size': 100, '_source': false, " + sort;
      requests.add(
          createSearch(
              subject,
              name + " in top hits",
              "'aggs': "
                  + nestAggregations(
                      "'terms': {'field': 'number', 'size': 30000}",
                      "{'h': {'top_hits': {" + hits + "}}}")));
      requests.add(
          createSearch(
              subject,
              name + " in collapsed hits",
              "'size': 10000, 'query': {'match': {'wide': 'the'}}, 'collapse': {'field': 'tag', 'inner_hits': {'name': 'n', "
                  + hits
                  + "}}, "
                  + sort));
      requests.add(
          createRead(
              subject,
              name + " in a scroll",
              "/data/_search?scroll=1m",
              "{'size': 10, 'sort': [" + joinCopies(15, ",", key) + "]}"));
    }
  }

  private static String nestAggregations(String parentDefinition, String children) {
    return "{'p': {" + parentDefinition + ", 'aggs': " + children + "}}";
  }

  /** Joins {@code count} copies of {@code format}, each formatted with its index. */
  private static String joinWords(int count, String format) {
    return IntStream.range(0, count).mapToObj(format::formatted).collect(joining(" "));
  }

  private static String createDocument(String field, String value) {
    return "{'index': {'_id': '%s'}}\n{'%1$s': %s}\n".formatted(field, value);
  }
}
