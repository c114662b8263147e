package com.kavra.search.server.node;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * How a node authenticates its peers and clients.
 *
 * @param directory holds {@code ca.crt}, {@code node.crt}, {@code node.key} and {@code
 *     api-keys.json}; null to run without authentication
 * @param https whether the REST API uses the node's certificate
 * @param trustedNetwork the operator's consent to listen beyond loopback without authentication
 */
public record SecurityConfig(@Nullable Path directory, boolean https, boolean trustedNetwork) {
  public SecurityConfig {
    checkArgument(
        !https || directory != null,
        "security.https needs security.directory, which holds the certificate");
  }
}
