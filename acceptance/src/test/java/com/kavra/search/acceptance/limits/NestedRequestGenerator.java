package com.kavra.search.acceptance.limits;

import static com.kavra.search.acceptance.limits.Bodies.formatJson;
import static com.kavra.search.acceptance.limits.Bodies.joinCopies;
import static com.kavra.search.acceptance.limits.Bodies.joinLinePairs;

import java.util.random.RandomGenerator;

/** Covers nested fields, query strings, regular expressions and suggesters. */
final class NestedRequestGenerator extends RequestGenerator {
  private static final int MAX_ELEMENT_COUNT = 10_000;
  private static final int ACTION_BYTES = 80;

  NestedRequestGenerator(RandomGenerator random) {
    super(random);
  }

  @Override
  String generateIndexDefinition() {
    return formatJson(
        """
        {'mappings': {'properties': {'v': {'type': 'nested', 'include_in_root': true, 'properties': {
          'text': {'type': 'text'}, 'tag': {'type': 'keyword'}, 'number': {'type': 'long'},
          'w': {'type': 'nested', 'properties': {'number': {'type': 'long'}}}}}}}}""");
  }

  @Override
  Request generateWrite() {
    int innerCount = drawCount(100);
    int outerCount = drawCount(MAX_ELEMENT_COUNT / (innerCount + 1));
    String source =
        "{'v': [%s]}"
            .formatted(
                joinCopies(
                    outerCount,
                    ",",
                    "{'text': 'the word#', 'tag': 't#', 'number': #, 'w': ["
                        + joinCopies(innerCount, ",", "{'number': #}")
                        + "]}"));
    return new Request(
        "/data/_bulk?timeout=2s",
        joinLinePairs(
            drawCount(MAX_BULK_BYTES / (source.length() + ACTION_BYTES)),
            "{'index': {'_id': '#'}}",
            source));
  }

  @Override
  Request generateRead() {
    return switch (random.nextInt(6)) {
      case 0 -> new Request("/data/_search", generateSuggestions());
      case 1 -> new Request("/data/_search?scroll=1m", generateSearch());
      case 2 -> new Request("/data/_msearch", repeatSearch(generateSearch()));
      default -> new Request("/data/_search", generateSearch());
    };
  }

  private String generateSuggestions() {
    String suggester =
        choose(
            "'term': {'suggest_mode': 'always'",
            "'phrase': {'max_errors': 10, 'confidence': 0, 'direct_generator': [{'size': 100, 'suggest_mode': 'always'}]");
    return formatJson(
        "{'timeout': '1s', 'suggest': {'text': '%s', %s}}",
        joinCopies(drawCount(120), " ", "word1#"),
        joinCopies(
            drawCount(16), ",", "'s#': {" + suggester + ", 'field': 'v.text', 'size': 100}}"));
  }

  private String generateSearch() {
    int queryCount = drawCount(16);
    String innerHits =
        "'inner_hits': {'name': 'i#', 'size': %d, 'highlight': {'fields': {'*': {}}}},"
            .formatted(drawCount(100));
    String query =
        "{'nested': {'path': 'v', %s 'query': %s}}"
            .formatted(
                choose("", innerHits), generateElementQuery(MAX_CLAUSE_COUNT / 2 / queryCount));
    return formatJson(
        "{'timeout': '1s', 'size': %d, 'query': {'bool': {'should': [%s]}}%s%s}",
        drawCount(10_000),
        joinCopies(queryCount, ",", query),
        choose("", ", 'sort': {'v.w.number': {'mode': 'median', 'nested': {'path': 'v.w'}}}"),
        choose("", ", 'aggs': " + generateAggregations(drawCount(2))));
  }

  private String generateElementQuery(int maxClauseCount) {
    int count = drawCount(maxClauseCount);
    return choose(
        "{'match_all': {}}",
        "{'query_string': {'default_field': 'v.text', 'query': '%s'}}"
            .formatted(
                joinCopies(count, " ", choose("word#~", "*d#*", "/.*#.{5}/", "v.number:>#"))),
        "{'bool': {'should': [%s]}}"
            .formatted(
                joinCopies(
                    count,
                    ",",
                    choose(
                        "{'match_phrase_prefix': {'v.text': 'word#'}}",
                        "{'regexp': {'v.tag': '.*#.{0,6}'}}",
                        "{'nested': {'path': 'v.w', 'query': {'term': {'v.w.number': #}}}}"))));
  }

  /** Each of {@code joinCount} joins visits all elements of a document again for each bucket. */
  private String generateAggregations(int joinCount) {
    String children =
        joinCount > 1
            ? "{'r': {'reverse_nested': {}, 'aggs': " + generateAggregations(joinCount - 1) + "}}"
            : "{"
                + joinCopies(
                    drawCount(200),
                    ",",
                    choose(
                        "'a#': {'extended_stats': {'field': 'v.number'}}",
                        "'a#': {'top_hits': {'size': 100}}",
                        "'a#': {'reverse_nested': {}}",
                        "'a#': {'nested': {'path': 'v.w'}}"))
                + "}";
    return "{'n': {'nested': {'path': 'v'}, 'aggs': {'t': {'terms': {'field': 'v.tag', 'size': %d}, 'aggs': %s}}}}"
        .formatted(drawCount(10_000), children);
  }
}
