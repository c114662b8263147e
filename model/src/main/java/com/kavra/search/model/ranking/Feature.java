package com.kavra.search.model.ranking;

import static com.kavra.search.model.codec.JsonCursor.createError;
import static com.kavra.search.model.codec.JsonCursor.rejectField;
import static com.kavra.search.model.codec.JsonCursor.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.cluster.StoredRankingFile;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.query.QueryParser;
import com.kavra.search.model.search.SearchRequestParser;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A query template whose score is one input of a model.
 *
 * @param parts literal JSON at even indexes, and between those the tags
 * @param json the definition, as the client wrote it
 */
public record Feature(String name, List<String> params, List<String> parts, String json) {
  private static final String TO_JSON_PREFIX = "#";
  private static final Pattern TAG =
      Pattern.compile("\\{\\{#toJson}} *([\\w.-]+) *\\{\\{/toJson}}|\\{\\{ *([\\w.-]+) *}}");

  static Feature read(JsonCursor cursor) {
    int startOffset = cursor.getTokenOffset();
    String name = null;
    List<String> params = List.of();
    String template = null;
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (key) {
        case "name" -> name = StoredRankingFile.checkName(cursor.readString());
        case "params" -> params = cursor.readList(cursor::readString);
        case "template_language" -> cursor.readConstant("mustache");
        case "template" ->
            template =
                cursor.isObject() ? new String(cursor.readRawObject(), UTF_8) : cursor.readString();
        default -> throw rejectField("feature", key);
      }
    }
    Feature feature =
        new Feature(
            require(name, "feature", "name"),
            params,
            splitTemplate(require(template, "feature", "template")),
            new String(cursor.copyBytesFrom(startOffset), UTF_8));
    feature.checkTemplate();
    return feature;
  }

  /**
   * Returns the query for the parameter {@code values}, or throws a 400. It has at most {@code
   * maxLength} characters.
   */
  String renderQuery(ObjectNode values, int maxLength) {
    for (String param : params) {
      if (!values.has(param)) {
        throw ErrorType.ILLEGAL_ARGUMENT.createException(
            "Missing required param(s): [%s] of feature [%s]", param, name);
      }
    }
    StringBuilder query = new StringBuilder();
    for (int i = 0; i < parts.size(); i++) {
      query.append(i % 2 == 0 ? parts.get(i) : renderTag(parts.get(i), values));
      if (query.length() > maxLength) {
        throw ErrorType.TOO_LARGE.createException(
            "with feature [%s], the search exceeds %d bytes",
            name, SearchRequestParser.MAX_BODY_BYTES);
      }
    }
    if (parts.size() > 1) {
      // No parameter may end the query and continue in the search around it.
      parseQuery(query.toString(), JsonCursor::readRawObject);
    }
    return query.toString();
  }

  private String renderTag(String tag, ObjectNode values) {
    if (tag.startsWith(TO_JSON_PREFIX)) {
      return Json.MAPPER.writeValueAsString(values.get(tag.substring(1)));
    }
    JsonNode value = values.get(tag);
    if (value.isContainer() || value.isNull()) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "param [%s] of feature [%s] must be a string, a number or a boolean, unless the template uses [toJson]",
          tag, name);
    }
    String literal = Json.MAPPER.writeValueAsString(value);
    return value.isString() ? literal.substring(1, literal.length() - 1) : literal;
  }

  private static List<String> splitTemplate(String template) {
    List<String> parts = new ArrayList<>();
    Matcher tag = TAG.matcher(template);
    int literalStart = 0;
    while (tag.find()) {
      parts.add(template.substring(literalStart, tag.start()));
      parts.add(tag.group(1) != null ? TO_JSON_PREFIX + tag.group(1) : tag.group(2));
      literalStart = tag.end();
    }
    parts.add(template.substring(literalStart));
    return parts;
  }

  private void checkTemplate() {
    for (int i = 0; i < parts.size(); i++) {
      String part = parts.get(i);
      if (i % 2 == 0 && part.contains("{{")) {
        throw createError(
            "the [template] of feature [%s] supports only the tags {{name}} and {{#toJson}}name{{/toJson}}",
            name);
      }
      if (i % 2 == 1 && !params.contains(part.replace(TO_JSON_PREFIX, ""))) {
        throw createError(
            "the [template] of feature [%s] uses [%s], which is not in its [params]",
            name, part.replace(TO_JSON_PREFIX, ""));
      }
    }
    if (parts.size() == 1) {
      parseQuery(parts.getFirst(), cursor -> new QueryParser(cursor).readQuery());
    }
  }

  private void parseQuery(String query, Function<JsonCursor, Object> reader) {
    try {
      var _ = JsonCursor.parse(query.getBytes(UTF_8), reader);
    } catch (KavraException e) {
      throw e.getType()
          .createException(
              "the [template] of feature [%s] is no valid query: %s", name, e.getMessage());
    }
  }
}
