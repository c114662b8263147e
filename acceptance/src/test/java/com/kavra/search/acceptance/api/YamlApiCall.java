package com.kavra.search.acceptance.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import java.net.URLEncoder;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import tools.jackson.databind.JsonNode;

/** Turns the arguments of a {@code do} step into an HTTP request, by the API's definition. */
record YamlApiCall(JsonNode api, JsonNode arguments) {
  /** Arguments for the test runner or the body, which never go into the URL. */
  private static final Set<String> NON_URL_ARGUMENTS = Set.of("body", "ignore");

  /** Returns whether the arguments fit a path; if not, a client would refuse the call itself. */
  boolean hasPath() {
    return api.at("/url/paths").valueStream().anyMatch(this::isUsable);
  }

  String getMethod() {
    List<String> methods =
        selectPath().get("methods").valueStream().map(JsonNode::asString).toList();
    return arguments.has("body") && methods.contains("POST") ? "POST" : methods.getFirst();
  }

  RestResponse send(RestClient client) {
    JsonNode path = selectPath();
    String uri = path.get("path").asString();
    StringJoiner query = new StringJoiner("&", "?", "").setEmptyValue("");
    for (var argument : arguments.properties()) {
      String name = argument.getKey();
      if (NON_URL_ARGUMENTS.contains(name)) {
        continue;
      }
      String value =
          URLEncoder.encode(formatArgument(argument.getValue()), UTF_8).replace("+", "%20");
      if (path.path("parts").has(name)) {
        uri = uri.replace("{" + name + "}", value);
      } else if (!name.equals("index") || !value.isEmpty()) {
        query.add(name + "=" + value);
      }
    }
    return client.send(getMethod(), uri + query, BodyPublishers.ofString(formatBody()));
  }

  private JsonNode selectPath() {
    return api.at("/url/paths")
        .valueStream()
        .filter(this::isUsable)
        .max(Comparator.comparingInt(path -> path.path("parts").size()))
        .orElseThrow();
  }

  private boolean isUsable(JsonNode path) {
    return path.path("parts").propertyNames().stream()
        .allMatch(part -> arguments.has(part) && !formatArgument(arguments.get(part)).isEmpty());
  }

  private String formatBody() {
    JsonNode body = arguments.path("body");
    if (body.isMissingNode() || body.isNull()) {
      return "";
    }
    if (!api.at("/body/serialize").asString("").equals("bulk")) {
      return formatJson(body);
    }
    return body.isArray()
        ? body.valueStream().map(line -> formatJson(line) + "\n").collect(joining())
        : formatJson(body).strip() + "\n";
  }

  private static String formatJson(JsonNode value) {
    return value.isString() ? value.asString() : value.toString();
  }

  private static String formatArgument(JsonNode value) {
    return value.isArray()
        ? value.valueStream().map(JsonNode::asString).collect(joining(","))
        : value.asString("");
  }
}
