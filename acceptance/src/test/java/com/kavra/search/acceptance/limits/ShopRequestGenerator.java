package com.kavra.search.acceptance.limits;

import static com.kavra.search.acceptance.limits.Bodies.formatJson;
import static com.kavra.search.acceptance.limits.Bodies.joinCopies;
import static com.kavra.search.acceptance.limits.Bodies.joinLinePairs;

import java.util.random.RandomGenerator;

/** Covers custom analysis, scoring functions, filter and date facets, and the other endpoints. */
final class ShopRequestGenerator extends RequestGenerator {
  ShopRequestGenerator(RandomGenerator random) {
    super(random);
  }

  @Override
  String generateIndexDefinition() {
    return formatJson(
        """
        {'settings': {'max_result_window': 250000, 'analysis': {
          'char_filter': {'expand': {'type': 'mapping', 'mappings': ['w => %s']},
            'copy': {'type': 'pattern_replace', 'pattern': 't\\\\w+', 'replacement': '%s'}},
          'tokenizer': {'grams': {'type': 'ngram', 'max_gram': %d},
            'split': {'type': 'pattern', 'pattern': '%s'}},
          'filter': {'grams': {'type': 'ngram', 'max_gram': %3$d},
            'copy': {'type': 'pattern_replace', 'pattern': 't.+', 'replacement': '%2$s'},
            'shingles': {'type': 'shingle', 'max_shingle_size': 16},
            'aliases': {'type': 'synonym_graph', 'synonyms': ['the, %5$s']}},
          'analyzer': {'a0': %6$s, 'a1': %7$s, 'a2': %8$s,
            'aliases': {'tokenizer': 'standard', 'filter': 'aliases'}}}},
         'mappings': {'properties': {'text': {'type': 'text', 'search_analyzer': 'aliases'},
          'a0': {'type': 'text', 'analyzer': 'a0'}, 'a1': {'type': 'text', 'analyzer': 'a1'},
          'a2': {'type': 'text', 'analyzer': 'a2'}, 'date': {'type': 'date'},
          'tag': {'type': 'keyword', 'normalizer': 'lowercase', 'copy_to': ['text', 'a0']},
          'rank': {'type': 'rank_feature'}}}}""",
        "w".repeat(drawCount(100)),
        "$0".repeat(drawCount(32)),
        drawCount(1000),
        choose("\\\\W", " .*z| "),
        joinCopies(drawCount(100), ", ", choose("w#", "w# the")),
        generateAnalyzer(),
        generateAnalyzer(),
        generateAnalyzer());
  }

  @Override
  Request generateWrite() {
    if (random.nextInt(8) == 0) {
      return new Request(
          "/data/_delete_by_query?conflicts=proceed&timeout=2s&max_docs=%d&scroll_size=%1$d"
              .formatted(drawCount(10_000)),
          formatJson("{'query': %s}", generateQuery(MAX_CLAUSE_COUNT)));
    }
    int count = drawCount(100_000);
    int byteCount = drawCount(Math.min(MAX_DOCUMENT_BYTES, MAX_BULK_BYTES / count - 100));
    int valueCount = Math.clamp(byteCount / 16, 1, 140_000);
    String field =
        switch (random.nextInt(4)) {
          case 0 -> "'date': [" + joinCopies(valueCount, ",", "1#0000000") + "]";
          case 1 -> "'tag': [" + joinCopies(valueCount, ",", "'T#'") + "]";
          default -> "'%s': '%s'".formatted(chooseTextField(), generateText(byteCount));
        };
    String source = "{'rank': 1#, " + field + "}";
    return new Request(
        "/data/_bulk?timeout=2s",
        joinLinePairs(count, "{'index': {'_id': '" + choose("#", "0", "x#") + "'}}", source));
  }

  @Override
  Request generateRead() {
    return switch (random.nextInt(8)) {
      case 0 ->
          new Request(
              "/data/_analyze",
              formatJson(
                  "{'text': '%s', %s",
                  generateText(drawCount(60_000)), generateAnalyzer().substring(1)));
      case 1 ->
          new Request(
              choose("/data/_explain/0", "/data/_count"),
              formatJson("{'query': %s}", generateQuery(MAX_CLAUSE_COUNT)));
      case 2 -> new Request("/data/_search?scroll=1m", generateSearch());
      case 3 -> new Request(choose("/data", "/d*") + "/_msearch", repeatSearch(generateSearch()));
      default -> new Request(choose("/data", "/d*") + "/_search", generateSearch());
    };
  }

  private String generateAnalyzer() {
    return "{'char_filter': [%s], 'tokenizer': '%s', 'filter': [%s, %s]}"
        .formatted(
            joinCopies(drawCount(4) - 1, ",", choose("'expand'", "'copy'", "'html_strip'")),
            choose("standard", "standard", "keyword", "grams", "split", "path_hierarchy"),
            joinCopies(
                drawCount(4),
                ",",
                choose(
                    "'grams'",
                    "'copy'",
                    "'shingles'",
                    "'keyword_repeat'",
                    "'word_delimiter_graph'")),
            choose("'unique'", "'fingerprint'", "'flatten_graph'", "'truncate'", "'lowercase'"));
  }

  private String generateSearch() {
    StringBuilder search = new StringBuilder("{'timeout': '1s', 'size': " + drawCount(250_000));
    search.append(", 'query': ").append(generateQuery(MAX_CLAUSE_COUNT / 2));
    search.append(choose("", "", ", 'explain': true", ", 'sort': 'date', 'track_scores': true"));
    if (random.nextInt(2) == 0) {
      String aggregations = generateAggregations(256, drawCount(7));
      search
          .append(", 'aggs': ")
          .append(choose(aggregations, "{'g': {'global': {}, 'aggs': " + aggregations + "}}"));
    }
    if (random.nextInt(3) == 0) {
      search.append(", 'highlight': ").append(generateHighlight());
    }
    if (random.nextInt(4) == 0) {
      search.append(", 'post_filter': ").append(generateQuery(100));
    }
    return formatJson("%s}", search);
  }

  private String generateQuery(int maxClauseCount) {
    int count = drawCount(maxClauseCount);
    return switch (random.nextInt(9)) {
      case 0 ->
          "{'dis_max': {'tie_breaker': 0.1, 'queries': [%s]}}"
              .formatted(joinCopies(count, ",", generateQuery(maxClauseCount / count)));
      case 1 ->
          "{'boosting': {'negative_boost': 0.5, 'positive': %s, 'negative': %s}}"
              .formatted(generateQuery(count), generateQuery(count));
      case 2 ->
          "{'function_score': {'query': %s, 'functions': [%s]}}"
              .formatted(
                  generateQuery(count),
                  joinCopies(
                      Math.min(count, 128),
                      ",",
                      "{'gauss': {'date': {'origin': 'now', 'scale': '1#d'}}}"));
      case 3 -> "{'rank_feature': {'field': 'rank'}}";
      case 4, 5 ->
          "{'%s': {'%s': '%s'}}"
              .formatted(
                  choose("match", "match_phrase", "match_phrase_prefix", "match_bool_prefix"),
                  chooseTextField(),
                  generateText(4 * drawCount(count)));
      case 6 ->
          "{'multi_match': {'query': '%s', 'type': '%s', 'lenient': true}}"
              .formatted(
                  generateText(4 * drawCount(count)),
                  choose("cross_fields", "phrase", "bool_prefix"));
      case 7 ->
          "{'prefix': {'%s': {'value': 'W#', 'case_insensitive': true}}}"
              .formatted(chooseTextField());
      default -> "{'match_all': {}}";
    };
  }

  private String generateAggregations(int maxCount, int depth) {
    int siblingCount = depth == 1 ? drawCount(maxCount) : 1;
    String definition =
        switch (random.nextInt(depth == 1 ? 5 : 3)) {
          case 0 ->
              "'date_histogram': {'field': 'date', 'calendar_interval': '%s', 'time_zone': 'Europe/Berlin', 'format': '%s'}"
                  .formatted(
                      choose("hour", "day", "month", "year"), "yyyy-MM-dd ".repeat(drawCount(23)));
          case 1 ->
              "'filters': {'other_bucket': true, 'filters': [%s]}"
                  .formatted(joinCopies(drawCount(256 / siblingCount), ",", generateQuery(1)));
          case 2 ->
              "'terms': {'field': 'tag', 'min_doc_count': 0, 'size': %d}"
                  .formatted(drawCount(65_535));
          case 3 ->
              "'top_hits': {'size': %d, 'highlight': %s}"
                  .formatted(drawCount(100), generateHighlight());
          default -> "'cardinality': {'field': 'date'}";
        };
    if (depth > 1) {
      definition += ", 'aggs': " + generateAggregations(maxCount - 2, depth - 1);
    }
    return "{" + joinCopies(siblingCount, ",", "'a#': {" + definition + "}") + "}";
  }

  private String generateHighlight() {
    return "{'fragment_size': %d, 'require_field_match': false, 'fields': {'*': {}}}"
        .formatted(drawCount(1000));
  }

  private String generateText(int byteCount) {
    String unit = choose("the ", "the/", "t-w-", "w# ");
    return joinCopies(Math.max(1, byteCount / (unit.contains("#") ? 9 : 4)), "", unit);
  }

  private String chooseTextField() {
    return choose("text", "text", "a0", "a1", "a2");
  }
}
