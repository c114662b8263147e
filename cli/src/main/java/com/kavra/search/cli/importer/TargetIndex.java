package com.kavra.search.cli.importer;

import static com.kavra.search.cli.importer.Retries.sendWithRetries;

import com.kavra.search.cli.error.CommandException;
import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import com.kavra.search.model.NamePatterns;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The index that stores the rows which are written to a name.
 *
 * @param path the URL path that addresses this index alone
 * @param mappings null if the index is missing and no template matches it
 */
record TargetIndex(String path, @Nullable JsonNode mappings) {
  /**
   * Creates a missing index that a template may match, so that the cluster composes its mapping.
   */
  static TargetIndex fetchTarget(RestClient client, String name) {
    String path = formatPath(name);
    RestResponse response = sendWithRetries(() -> client.get(path + "/_mapping"));
    if (response.status() == 404 && mayMatchTemplate(client, name)) {
      // An update of a missing document stores nothing, and creates the index with a write key too.
      sendWithRetries(() -> client.post(path + "/_update/" + UUID.randomUUID(), "{\"doc\":{}}"));
      response = sendWithRetries(() -> client.get(path + "/_mapping"));
    }
    if (response.status() == 404) {
      return new TargetIndex(path, null);
    }
    JsonNode indices = response.requireSuccess();
    if (indices.size() == 1) {
      return new TargetIndex(path, indices.iterator().next().required("mappings"));
    }
    String writeIndex = fetchWriteIndex(client, name);
    return new TargetIndex(
        formatPath(writeIndex), indices.required(writeIndex).required("mappings"));
  }

  /** Returns true also if the key may not list the templates. */
  private static boolean mayMatchTemplate(RestClient client, String name) {
    for (String path : List.of("/_index_template", "/_template")) {
      RestResponse response = sendWithRetries(() -> client.get(path));
      if (response.isSuccess()
          ? response.requireSuccess().findValues("index_patterns").stream()
              .flatMap(JsonNode::valueStream)
              .anyMatch(pattern -> NamePatterns.matches(pattern.asString(""), name))
          : response.status() != 404) {
        return true;
      }
    }
    return false;
  }

  private static String fetchWriteIndex(RestClient client, String alias) {
    RestResponse response = sendWithRetries(() -> client.get("/_alias" + formatPath(alias)));
    if (response.isSuccess()) {
      for (var index : response.requireSuccess().properties()) {
        if (index.getValue().path("aliases").path(alias).path("is_write_index").asBoolean(false)) {
          return index.getKey();
        }
      }
    }
    throw new CommandException(
        "--index [%s] must name one index, or an alias whose write index this key may look up"
            .formatted(alias));
  }

  private static String formatPath(String name) {
    return "/" + RestClient.escapePathSegment(name);
  }
}
