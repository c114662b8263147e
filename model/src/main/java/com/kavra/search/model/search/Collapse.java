package com.kavra.search.model.search;

import static com.kavra.search.model.codec.JsonCursor.rejectField;
import static com.kavra.search.model.codec.JsonCursor.require;

import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.codec.RequestTrees;
import com.kavra.search.model.query.QueryParser;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.node.ObjectNode;

/**
 * Keeps only the first hit for each value of {@code field}. Documents without a value are one
 * group.
 *
 * @param innerHits by name, the options of a {@code top_hits} aggregation over each group
 * @param scoresInnerHits whether any of {@code innerHits} may need scores
 */
public record Collapse(String field, Map<String, ObjectNode> innerHits, boolean scoresInnerHits) {

  static Collapse read(JsonCursor cursor, QueryParser queryParser) {
    String field = null;
    List<byte[]> definitions = List.of();
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (key) {
        case "field" -> field = cursor.readString();
        case "inner_hits" -> definitions = cursor.readList(queryParser::readInnerHitsOptions);
        case "max_concurrent_group_searches" -> cursor.skipValue();
        default -> throw rejectField("collapse", key);
      }
    }
    field = require(field, "collapse", "field");
    Map<String, ObjectNode> innerHits = new LinkedHashMap<>();
    boolean scoresInnerHits = false;
    for (byte[] definition : definitions) {
      ObjectNode options = RequestTrees.parseObject(definition);
      String name = InnerHitsRequest.removeName(options, field, innerHits.keySet());
      SearchRequest parsed = InnerHitsRequest.parseOptions(options, List.of());
      scoresInnerHits |= parsed.mayNeedScores();
      innerHits.put(name, options);
    }
    return new Collapse(field, innerHits, scoresInnerHits);
  }
}
