package com.kavra.search.cli.importer;

import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import java.util.Set;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** The mapping of the target index as JSON, or a missing node if the index does not exist. */
record IndexMapping(JsonNode json) {
  private static final Set<String> INTEGER_TYPES = Set.of("long", "integer", "short", "byte");

  static IndexMapping fetchMapping(RestClient client, String index) {
    RestResponse response = client.get("/" + RestClient.escapePathSegment(index) + "/_mapping");
    return new IndexMapping(
        response.status() == 404
            ? MissingNode.getInstance()
            : response.requireSuccess().findPath("mappings"));
  }

  /** Returns the type of the field at the dotted {@code path}, or "" if it is not mapped. */
  String getType(String path) {
    JsonNode field = json;
    for (String name : path.split("\\.", -1)) {
      field = field.path("properties").path(name);
    }
    return field.path("type").asString("");
  }

  /** Returns whether the first value that arrives for {@code path} will decide its type. */
  boolean isMappedDynamically(String path) {
    return getType(path).isEmpty() && json.path("dynamic").asString("true").equals("true");
  }

  /** Tells the user if the field at {@code path}, which receives fractions, holds only integers. */
  void checkAcceptsFractions(String inputName, String path, RowSink sink) {
    if (INTEGER_TYPES.contains(getType(path))) {
      sink.printNote(
          "%s: [%s] has fractions, but is mapped as %s, so searches and sorts ignore them; map it as double in a new index"
              .formatted(inputName, path, getType(path)));
    }
  }
}
