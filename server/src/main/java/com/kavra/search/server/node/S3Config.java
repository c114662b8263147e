package com.kavra.search.server.node;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Maps;
import com.kavra.search.cluster.snapshot.store.S3ClientSettings;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.regex.Pattern;

/** Reads the node settings {@code s3.client.NAME.*}. */
final class S3Config {
  private static final String PREFIX = "s3.client.";
  private static final Pattern ENDPOINT_SYNTAX =
      Pattern.compile("https?://([A-Za-z0-9.-]+|\\[[0-9A-Fa-f:]+])(:\\d{1,5})?/?");

  /**
   * Two timeouts in a row fit into the 20 s after which a repository operation counts as stalled.
   */
  private static final Duration DEFAULT_READ_TIMEOUT = Duration.ofSeconds(8);

  private S3Config() {}

  static Map<String, S3ClientSettings> readClients(PropertyReader reader) {
    return Maps.toMap(
        reader.listGroupNames(PREFIX), name -> readClient(reader, PREFIX + name + "."));
  }

  /** No message quotes a value, which may hold credentials by mistake. */
  private static S3ClientSettings readClient(PropertyReader reader, String prefix) {
    String endpoint = reader.getRequiredString(prefix + "endpoint");
    checkArgument(
        ENDPOINT_SYNTAX.matcher(endpoint).matches(),
        "%sendpoint must have the form https://HOST[:PORT] or http://HOST[:PORT]",
        prefix);
    Path credentialsFile = Path.of(reader.getRequiredString(prefix + "credentials_file"));
    checkArgument(
        Files.isReadable(credentialsFile), "%scredentials_file must name a readable file", prefix);
    return new S3ClientSettings(
        URI.create(endpoint),
        reader.getRequiredString(prefix + "region"),
        reader.getBoolean(prefix + "path_style_access"),
        credentialsFile,
        reader.getDuration(prefix + "read_timeout", DEFAULT_READ_TIMEOUT));
  }
}
