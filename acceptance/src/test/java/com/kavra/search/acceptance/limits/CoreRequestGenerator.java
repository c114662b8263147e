package com.kavra.search.acceptance.limits;

import static com.kavra.search.acceptance.limits.Bodies.formatJson;
import static com.kavra.search.acceptance.limits.Bodies.joinCopies;
import static com.kavra.search.acceptance.limits.Bodies.joinLinePairs;

import java.util.random.RandomGenerator;

/** Covers large documents, text and term queries, facets, highlighting and response formats. */
final class CoreRequestGenerator extends RequestGenerator {
  CoreRequestGenerator(RandomGenerator random) {
    super(random);
  }

  @Override
  String generateIndexDefinition() {
    return formatJson(
        """
        {'mappings': {'properties': {'text': {'type': 'text'}, 'tag': {'type': 'keyword'},
          'number': {'type': 'long'}, 'wide': {'type': 'text', 'fields': {%s}}}}}""",
        joinCopies(30, ",", "'s#': {'type': 'text'}"));
  }

  @Override
  Request generateWrite() {
    int count = drawCount(100_000);
    String source = generateSource(Math.min(MAX_DOCUMENT_BYTES, MAX_BULK_BYTES / count - 100));
    String target = "{'_id': '" + choose("#", "0", "x#") + "'}";
    String body =
        random.nextBoolean()
            ? joinLinePairs(count, "{'index': " + target + "}", source)
            : joinLinePairs(count, "{'update': " + target + "}", "{'doc': " + source + "}");
    return new Request("/data/_bulk?timeout=2s" + generateFormat(), body);
  }

  @Override
  Request generateRead() {
    return switch (random.nextInt(6)) {
      case 0 -> {
        String body = repeatSearch(generateSearch());
        yield new Request("/data/_msearch?typed_keys" + generateFormat(), body);
      }
      case 1 ->
          new Request(
              "/data/_mget?_source_excludes="
                  + joinCopies(drawCount(1000), ",", "*#*")
                  + generateFormat(),
              formatJson(
                  "{'ids': [%s]}", joinCopies(drawCount(10_000), ",", choose("'#'", "'0'"))));
      default -> new Request("/data/_search?typed_keys" + generateFormat(), generateSearch());
    };
  }

  private String generateSource(int maxBytes) {
    int byteCount = drawCount(maxBytes);
    int valueCount = Math.clamp(byteCount / 10, 1, 140_000);
    return switch (random.nextInt(9)) {
      case 0 -> "{'text': '" + "the ".repeat(byteCount / 4) + "'}";
      case 1 -> "{'text': '" + joinCopies(byteCount / 14, " ", "the w#.") + "'}";
      case 2 -> "{'wide': '" + joinCopies(byteCount / 9, " ", "w#") + "'}";
      case 3 -> "{'number': [" + joinCopies(valueCount, ",", "#") + "]}";
      case 4 -> "{'tag': [" + joinCopies(valueCount, ",", "'t#'") + "]}";
      case 5 -> "{'tag': '#" + "a".repeat(Math.min(byteCount, 32_000)) + "'}";
      case 6 -> "{'number': '" + "x".repeat(byteCount) + "'}";
      case 7 ->
          "{'text': "
              + "[".repeat(90)
              + joinCopies(valueCount, ",", "'the'")
              + "]".repeat(90)
              + "}";
      default ->
          "{'"
              + "n".repeat(Math.min(byteCount, 900))
              + "': {"
              + joinCopies(valueCount / 2, ",", "'k#': 1")
              + "}}";
    };
  }

  private String generateSearch() {
    StringBuilder search = new StringBuilder("{'timeout': '1s', 'size': " + drawCount(10_000));
    search.append(", 'query': ").append(generateQuery(MAX_CLAUSE_COUNT));
    if (random.nextInt(3) == 0) {
      search.append(", 'aggs': ").append(generateAggregations(256, drawCount(8)));
    }
    if (random.nextInt(3) == 0) {
      search.append(", 'highlight': ").append(generateHighlight());
    }
    if (random.nextInt(4) == 0) {
      search
          .append(", 'sort': [")
          .append(joinCopies(drawCount(16), ",", choose("'tag'", "'number'", "'_id'")))
          .append(']');
    }
    if (random.nextInt(4) == 0) {
      search
          .append(", '_source': [")
          .append(joinCopies(drawCount(1024), ",", "'*n*#*'"))
          .append(']');
    }
    if (random.nextInt(5) == 0) {
      search.append(
          ", 'collapse': {'field': '%s', 'inner_hits': {'name': 'n', %s}}"
              .formatted(choose("tag", "number"), generateHitOptions()));
    } else if (random.nextInt(5) == 0) {
      search.append(
          ", 'rescore': {'window_size': %d, 'query': {'rescore_query': %s}}"
              .formatted(drawCount(10_000), generateQuery(20)));
    }
    return formatJson("%s}", search);
  }

  private String generateQuery(int maxClauseCount) {
    int count = drawCount(maxClauseCount);
    return switch (random.nextInt(10)) {
      case 0 ->
          "{'bool': {'should': [%s]}}"
              .formatted(joinCopies(count, ",", generateQuery(maxClauseCount / count)));
      case 1 ->
          "{'%s': {'text': {'query': '%s', 'slop': %d}}}"
              .formatted(
                  choose("match_phrase", "match_phrase_prefix"),
                  "the ".repeat(count) + choose("", "w"),
                  drawCount(10_000) - 1);
      case 2 ->
          "{'match': {'text': {'query': '%s', 'fuzziness': 2}}}"
              .formatted(joinCopies(count, " ", "w#" + "abcdefghij".repeat(drawCount(25) - 1)));
      case 3 ->
          "{'wildcard': {'%s': '*%s#*'}}"
              .formatted(choose("tag", "text"), "a".repeat(drawCount(990) - 1));
      case 4 ->
          "{'terms': {'%s': [%s]}}"
              .formatted(choose("tag", "number", "_id"), joinCopies(65 * count, ",", "'#'"));
      case 5 ->
          "{'multi_match': {'query': '%s', 'lenient': true, 'fields': [%s]}}"
              .formatted(joinCopies(1 + count / 32, " ", "w#"), joinCopies(count, ",", "'w*#*'"));
      case 6 ->
          "{'function_score': {'functions': [%s]}}"
              .formatted(
                  joinCopies(
                      Math.min(count, 128),
                      ",",
                      "{'filter': {'range': {'number': {'gte': #}}}, 'weight': 1.5}"));
      case 7 -> "{'match': {'text': 'the'}}";
      case 8 ->
          "{'simple_query_string': {'fields': ['text'], 'query': '%s'}}"
              .formatted(choose("(the ", "-", "w* | ", "the~2 ").repeat(count));
      default -> "{'match_all': {}}";
    };
  }

  private String generateAggregations(int maxCount, int depth) {
    int siblingCount = depth == 1 || random.nextInt(4) == 0 ? drawCount(maxCount) : 1;
    int childLimit = maxCount / siblingCount - 1;
    int kind = random.nextInt(depth == 1 ? 8 : 3);
    String definition =
        switch (kind) {
          case 0 ->
              "'terms': {'field': '%s', 'size': %d}"
                  .formatted(choose("tag", "number"), drawCount(65_535));
          case 1 ->
              "'histogram': {'field': 'number', 'interval': 4, 'extended_bounds': {'min': 0, 'max': %d}}"
                  .formatted(4 * drawCount(65_000));
          case 2 ->
              "'range': {'field': 'number', 'ranges': [%s]}"
                  .formatted(
                      joinCopies(
                          drawCount(Math.min(1024, 50_000 / siblingCount)), ",", "{'from': #}"));
          case 3 -> "'top_hits': {%s}".formatted(generateHitOptions());
          case 4 ->
              "'cardinality': {'field': '%s', 'precision_threshold': %d}"
                  .formatted(choose("tag", "number"), drawCount(40_000));
          case 5 -> "'terms': {'field': 'tag', 'include': '.*a.{%d}'}".formatted(drawCount(12));
          default -> "'stats': {'field': 'number'}";
        };
    if (kind < 3 && depth > 1 && childLimit > 0) {
      definition += ", 'aggs': " + generateAggregations(childLimit, depth - 1);
    }
    String name = "n".repeat(drawCount(2000));
    return "{"
        + joinCopies(
            siblingCount, ",", "'%s#': {'meta': {'m': '%1$s'}, %s}".formatted(name, definition))
        + "}";
  }

  private String generateHitOptions() {
    return "'size': " + drawCount(100) + choose("", ", 'sort': 'tag'", ", '_source': false");
  }

  private String generateHighlight() {
    return ("{'pre_tags': ['%s'], 'post_tags': ['%1$s'], 'number_of_fragments': %d, 'fragment_size': %d,"
            + " 'no_match_size': %d, 'require_field_match': false, 'fields': [%s]}")
        .formatted(
            "t".repeat(drawCount(256)),
            drawCount(1000) - 1,
            drawCount(100_000),
            drawCount(100_000),
            joinCopies(drawCount(100), ",", "{'*': {}}"));
  }

  private String generateFormat() {
    return choose("", "", "&pretty", "&filter_path=" + joinCopies(drawCount(800), ",", "-**.*#*"));
  }
}
