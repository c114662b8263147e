package com.kavra.search.cli.importer;

import static com.kavra.search.cli.importer.Retries.sendWithRetries;

import com.kavra.search.cli.error.CommandException;
import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import com.kavra.search.model.mapping.IndexSettings;
import com.kavra.search.model.mapping.TimeValues;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** Detects an export that is older than the deletes whose versions an index still has. */
final class ExportAgeCheck {
  /** The default {@code shard.tombstone_retention}, which applies below feature version 6. */
  private static final String UNFINALIZED_RETENTION = "10m";

  private ExportAgeCheck() {}

  /**
   * Throws if an index of {@code name} can have forgotten a delete that is later than the last
   * modification of one of {@code files}.
   */
  static void checkFiles(RestClient client, String name, List<Path> files) throws IOException {
    String path =
        "/%s/_settings?flat_settings=true&include_defaults=true"
            .formatted(RestClient.escapePathSegment(name));
    RestResponse response = sendWithRetries(() -> client.get(path));
    if (response.status() == 404) {
      return;
    }
    for (JsonNode index : response.requireSuccess()) {
      String key = IndexSettings.DELETE_RETENTION_KEY;
      JsonNode settings = index.path("settings");
      String retention =
          settings
              .path(key)
              .asString(index.path("defaults").path(key).asString(UNFINALIZED_RETENTION));
      Instant retainedSince = Instant.now().minus(TimeValues.parse(key, retention));
      if (settings.path("index.creation_date").asLong(Long.MAX_VALUE)
          >= retainedSince.toEpochMilli()) {
        continue;
      }
      for (Path file : files) {
        if (Files.getLastModifiedTime(file).toInstant().isBefore(retainedSince)) {
          throw new CommandException(
              "%s is older than the %s for which [%s] keeps the version of a delete (%s), so --version-field cannot prevent its rows from restoring deleted documents. Import a new export."
                  .formatted(file, retention, name, key));
        }
      }
    }
  }
}
