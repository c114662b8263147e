package com.kavra.search.server.rest.search;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.kavra.search.model.codec.Json;
import com.kavra.search.scheduler.CurrentTask;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A query as the client wrote it, split into clauses that can each run alone.
 *
 * @param path where the clause is in the request, such as {@code query.bool.filter[1]}
 */
record ClauseTree(String path, Occurrence occurrence, JsonNode query, List<ClauseTree> children) {
  private static final int MAX_DESCRIPTION_LENGTH = 300;

  /**
   * All clauses together have at most this many JSON values, so that one search can hold them
   * beside the query.
   */
  private static final int MAX_TOTAL_VALUE_COUNT = 100_000;

  /** The members of each compound query that hold clauses. */
  private static final Map<String, List<String>> CLAUSE_KEYS =
      Map.of(
          "bool", List.of("must", "filter", "should", "must_not"),
          "constant_score", List.of("filter"),
          "dis_max", List.of("queries"),
          "hybrid", List.of("queries"),
          "function_score", List.of("query"),
          "script_score", List.of("query"),
          "boosting", List.of("positive"));

  /** What a clause's parent needs of it. */
  enum Occurrence {
    REQUIRED,
    FILTER,
    OPTIONAL,
    EXCLUDED
  }

  /**
   * Splits a valid {@code query}, the outer levels first, into at most {@code maxClauseCount}
   * clauses. A clause has all its children, or none.
   *
   * @param splitsText whether each word of a {@code match} or {@code multi_match} is a clause
   */
  static ClauseTree splitQuery(JsonNode query, int maxClauseCount, boolean splitsText) {
    ClauseTree root = new ClauseTree("query", Occurrence.REQUIRED, query, new ArrayList<>());
    Deque<ClauseTree> pending = new ArrayDeque<>(List.of(root));
    int clauseCount = 1;
    long valueCount = 0;
    while (!pending.isEmpty()) {
      CurrentTask.pollPreemption();
      ClauseTree parent = pending.removeFirst();
      List<ClauseTree> children =
          listChildren(parent.path, parent.query, splitsText, maxClauseCount);
      long addedValueCount = children.stream().mapToLong(child -> countValues(child.query)).sum();
      if (clauseCount + children.size() <= maxClauseCount
          && valueCount + addedValueCount <= MAX_TOTAL_VALUE_COUNT) {
        clauseCount += children.size();
        valueCount += addedValueCount;
        parent.children.addAll(children);
        pending.addAll(children);
      }
    }
    return root;
  }

  /** Returns this clause and all below it, parents first. */
  Stream<ClauseTree> listClauses() {
    return Stream.concat(Stream.of(this), children.stream().flatMap(ClauseTree::listClauses));
  }

  String getType() {
    return query.propertyNames().iterator().next();
  }

  /** Returns the path, and the start of the JSON unless the children show it. */
  String describeClause() {
    return children.isEmpty() || !CLAUSE_KEYS.containsKey(getType())
        ? path + ": " + formatJson(query)
        : path + ": " + getType();
  }

  static String formatJson(JsonNode node) {
    String json = Json.MAPPER.writeValueAsString(node);
    return json.codePointCount(0, json.length()) <= MAX_DESCRIPTION_LENGTH
        ? json
        : json.substring(0, json.offsetByCodePoints(0, MAX_DESCRIPTION_LENGTH)) + "...";
  }

  private static List<ClauseTree> listChildren(
      String path, JsonNode query, boolean splitsText, int maxCount) {
    String type = query.propertyNames().iterator().next();
    JsonNode body = query.get(type);
    String prefix = path + "." + type + ".";
    if (type.equals("nested")) {
      return listChildren(prefix + "query", body.get("query"), splitsText, maxCount).stream()
          .map(
              child ->
                  new ClauseTree(
                      child.path,
                      child.occurrence,
                      wrapInNested(body, child.query),
                      child.children))
          .toList();
    }
    if (splitsText && (type.equals("match") || type.equals("multi_match"))) {
      return listWords(prefix, type, body, maxCount);
    }
    List<ClauseTree> children = new ArrayList<>();
    for (String key : CLAUSE_KEYS.getOrDefault(type, List.of())) {
      Occurrence occurrence =
          switch (key) {
            case "filter" -> Occurrence.FILTER;
            case "should", "queries" -> Occurrence.OPTIONAL;
            case "must_not" -> Occurrence.EXCLUDED;
            default -> Occurrence.REQUIRED;
          };
      JsonNode value = body.path(key);
      if (value.isObject()) {
        children.add(new ClauseTree(prefix + key, occurrence, value, new ArrayList<>()));
      }
      for (int i = 0; value.isArray() && i < value.size(); i++) {
        children.add(
            new ClauseTree(
                prefix + key + "[" + i + "]", occurrence, value.get(i), new ArrayList<>()));
      }
    }
    return children;
  }

  private static JsonNode wrapInNested(JsonNode nestedBody, JsonNode inner) {
    ObjectNode wrapped = Json.MAPPER.createObjectNode();
    ObjectNode body =
        wrapped.putObject("nested").set("path", nestedBody.get("path")).set("query", inner);
    nestedBody.optional("ignore_unmapped").ifPresent(value -> body.set("ignore_unmapped", value));
    return wrapped;
  }

  /** A stop word matches every document, so it is never named. */
  private static List<ClauseTree> listWords(
      String prefix, String type, JsonNode body, int maxCount) {
    String field = type.equals("match") ? body.propertyNames().iterator().next() : null;
    JsonNode options = field == null ? body : body.get(field);
    JsonNode text = options.isObject() ? options.path("query") : options;
    List<String> words =
        Splitter.on(CharMatcher.whitespace())
            .omitEmptyStrings()
            .limit(maxCount + 1)
            .splitToList(text.isString() ? text.asString() : "");
    List<ClauseTree> children = new ArrayList<>();
    for (int i = 0; words.size() > 1 && i < words.size(); i++) {
      ObjectNode wordOptions = Json.MAPPER.createObjectNode();
      if (options instanceof ObjectNode object) {
        wordOptions.setAll(object);
      }
      wordOptions.put("query", words.get(i)).put("zero_terms_query", "all");
      ObjectNode query =
          Json.MAPPER
              .createObjectNode()
              .set(
                  type,
                  field == null
                      ? wordOptions
                      : Json.MAPPER.createObjectNode().set(field, wordOptions));
      children.add(
          new ClauseTree(
              prefix + "word[" + i + "]", Occurrence.OPTIONAL, query, new ArrayList<>()));
    }
    return children;
  }

  /** Returns a copy of the query without {@code inner_hits}, whose names would repeat. */
  JsonNode copyWithoutInnerHits() {
    JsonNode copy = query.deepCopy();
    removeInnerHits(copy);
    return copy;
  }

  private static void removeInnerHits(JsonNode node) {
    if (node.get("nested") instanceof ObjectNode nested && nested.has("path")) {
      nested.remove("inner_hits");
    }
    node.forEach(ClauseTree::removeInnerHits);
  }

  private static long countValues(JsonNode node) {
    CurrentTask.pollPreemption();
    return 1
        + (node.isString()
            ? node.asString().length() / 16
            : node.valueStream().mapToLong(ClauseTree::countValues).sum());
  }
}
