package com.kavra.search.cli.importer;

import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.Set;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.StringNode;

/** The mapping of the target index as JSON, or a missing node if the index does not exist. */
record IndexMapping(RestClient client, String indexPath, JsonNode json) {
  /** Far more than an index maps. It bounds the memory for inputs whose keys are data. */
  static final int MAX_OBSERVED_PATH_COUNT = 100_000;

  /** What dynamic mapping chooses for a string that is not a date. */
  private static final String TEXT_FIELD =
      """
      {"type":"text","fields":{"keyword":{"type":"keyword","ignore_above":256}}}""";

  private static final Set<String> INTEGER_TYPES = Set.of("long", "integer", "short", "byte");

  static IndexMapping fetchMapping(RestClient client, String index) {
    String indexPath = "/" + RestClient.escapePathSegment(index);
    RestResponse response = client.get(indexPath + "/_mapping");
    return new IndexMapping(
        client,
        indexPath,
        response.status() == 404
            ? MissingNode.getInstance()
            : response.requireSuccess().findPath("mappings"));
  }

  /** Maps the dotted {@code path} as text, and creates the index if that is missing. */
  void addTextField(String path) {
    if (client.get(indexPath + "/_mapping").status() == 404) {
      client.send("PUT", indexPath, BodyPublishers.noBody()).requireSuccess();
    }
    String body = "{\"properties\":{%s:%s}}".formatted(StringNode.valueOf(path), TEXT_FIELD);
    client.send("PUT", indexPath + "/_mapping", BodyPublishers.ofString(body)).requireSuccess();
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
