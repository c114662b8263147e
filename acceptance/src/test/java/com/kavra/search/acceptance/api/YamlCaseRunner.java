package com.kavra.search.acceptance.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import com.google.common.base.Splitter;
import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import com.kavra.search.model.codec.Json;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.BooleanNode;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.StringNode;

/** Runs the steps of one YAML case, and throws {@link AssertionError} at the first that fails. */
final class YamlCaseRunner {
  private static final Set<String> DO_OPTIONS =
      Set.of("catch", "headers", "warnings", "allowed_warnings", "node_selector");
  private static final Map<String, Integer> STATUS_BY_CATCH =
      Map.of("bad_request", 400, "missing", 404, "request_timeout", 408, "conflict", 409);
  private static final Splitter PATH_SPLITTER =
      Splitter.onPattern("(?<!\\\\)\\.").omitEmptyStrings();

  /** YAML does not tell 1 from 1.0, so numbers compare by value. */
  private static final Comparator<JsonNode> LEAF_COMPARATOR =
      (left, right) -> {
        if (left.isIntegralNumber() && right.isIntegralNumber()) {
          return left.bigIntegerValue().compareTo(right.bigIntegerValue());
        }
        return left.isNumber() && right.isNumber()
            ? Double.compare(left.asDouble(), right.asDouble())
            : left.equals(right) ? 0 : 1;
      };

  private final Map<String, JsonNode> apis;
  private final RestClient client;
  private final Map<String, JsonNode> variables = new HashMap<>();
  private JsonNode lastBody = MissingNode.getInstance();

  YamlCaseRunner(Map<String, JsonNode> apis, RestClient client) {
    this.apis = apis;
    this.client = client;
  }

  void run(YamlSuite.Case testCase) {
    for (JsonNode step : testCase.steps()) {
      step.forEachEntry(this::runStep);
    }
  }

  private void runStep(String kind, JsonNode step) {
    switch (kind) {
      case "skip" -> {}
      case "do" -> call(substituteVariables(step));
      case "set" ->
          step.forEachEntry((path, name) -> variables.put("$" + name.asString(), select(path)));
      case "is_true", "is_false" ->
          assertThat(isTrue(select(step.asString())))
              .as("%s %s in %s", kind, step, lastBody)
              .isEqualTo(kind.equals("is_true"));
      default ->
          substituteVariables(step)
              .forEachEntry(
                  (path, expected) ->
                      assertThat(compare(kind, select(path), expected))
                          .as("%s %s: expected %s, got %s", kind, path, expected, select(path))
                          .isTrue());
    }
  }

  private void call(JsonNode step) {
    String apiName =
        step.propertyNames().stream().filter(name -> !DO_OPTIONS.contains(name)).findFirst().get();
    YamlApiCall call = new YamlApiCall(apis.get(apiName), step.get(apiName));
    String expectedError = step.path("catch").asString("");
    if (expectedError.equals("param")) {
      assertThat(!call.hasPath() || !call.send(client).isSuccess()).as("%s fails", step).isTrue();
      return;
    }
    RestResponse response = call.send(client);
    boolean isHead = call.getMethod().equals("HEAD");
    if (isHead) {
      lastBody = BooleanNode.valueOf(response.isSuccess());
    } else {
      lastBody =
          response.body().startsWith("{")
              ? response.parseJson()
              : StringNode.valueOf(response.body());
    }
    boolean isIgnored =
        (isHead && response.status() == 404)
            || step.get(apiName).path("ignore").toString().contains("" + response.status());
    if (expectedError.isEmpty()
        ? !response.isSuccess() && !isIgnored
        : !isCaught(expectedError, response)) {
      fail(
          "%s: expected %s, got %d %s",
          apiName,
          expectedError.isEmpty() ? "success" : expectedError,
          response.status(),
          lastBody.at("/error/reason").asString(response.body()));
    }
  }

  private boolean isCaught(String expectedError, RestResponse response) {
    if (expectedError.startsWith("/")) {
      return !response.isSuccess()
          && compilePattern(expectedError, 0).matcher(flatten(lastBody.path("error"))).find();
    }
    return expectedError.equals("request")
        ? !response.isSuccess() && !STATUS_BY_CATCH.containsValue(response.status())
        : STATUS_BY_CATCH.getOrDefault(expectedError, 0) == response.status();
  }

  /** Formats an error as OpenSearch's runner does before it applies a pattern. */
  private static String flatten(JsonNode error) {
    return String.valueOf(Json.MAPPER.convertValue(error, Object.class));
  }

  private static boolean compare(String kind, JsonNode actual, JsonNode expected) {
    int order = actual.isNumber() ? LEAF_COMPARATOR.compare(actual, expected) : 0;
    return switch (kind) {
      case "match" -> matches(actual, expected);
      case "length" ->
          !actual.isMissingNode()
              && expected.asInt()
                  == (actual.isString() ? actual.asString().length() : actual.size());
      case "gt" -> actual.isNumber() && order > 0;
      case "gte" -> actual.isNumber() && order >= 0;
      case "lt" -> actual.isNumber() && order < 0;
      case "lte" -> actual.isNumber() && order <= 0;
      default -> throw new IllegalArgumentException("unknown step " + kind);
    };
  }

  private static boolean matches(JsonNode actual, JsonNode expected) {
    if (expected.isString() && expected.asString().strip().matches("(?s)/.+/")) {
      return compilePattern(expected.asString().strip(), Pattern.COMMENTS)
          .matcher(actual.asString(""))
          .find();
    }
    return actual.isMissingNode() ? expected.isNull() : actual.equals(LEAF_COMPARATOR, expected);
  }

  private static Pattern compilePattern(String slashed, int flags) {
    return Pattern.compile(slashed.substring(1, slashed.length() - 1), flags);
  }

  private static boolean isTrue(JsonNode value) {
    return value.isContainer()
        || !Set.of("", "0", "false").contains(value.isNull() ? "" : value.asString(""));
  }

  private JsonNode select(String path) {
    JsonNode node = lastBody;
    for (String escapedName : PATH_SPLITTER.split(path.equals("$body") ? "" : path)) {
      String name =
          substituteVariables(StringNode.valueOf(escapedName.replace("\\.", "."))).asString();
      node =
          node.isArray() && name.matches("\\d+")
              ? node.path(Integer.parseInt(name))
              : node.path(name);
    }
    return node;
  }

  private JsonNode substituteVariables(JsonNode node) {
    if (node.isObject()) {
      ObjectNode copy = Json.MAPPER.createObjectNode();
      node.forEachEntry((name, value) -> copy.set(name, substituteVariables(value)));
      return copy;
    }
    if (node.isArray()) {
      return Json.MAPPER
          .createArrayNode()
          .addAll(node.valueStream().map(this::substituteVariables).toList());
    }
    return node.isString() ? variables.getOrDefault(node.asString(), node) : node;
  }
}
