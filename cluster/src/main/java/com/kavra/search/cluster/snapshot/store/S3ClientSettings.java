package com.kavra.search.cluster.snapshot.store;

import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;

/**
 * How a node reaches one S3 service. These are node settings, so that no request can direct a
 * node's credentials to another host.
 *
 * @param credentialsFile properties named {@code access_key}, {@code secret_key} and optionally
 *     {@code session_token}
 * @param readTimeout how long a connection or a response may make no progress before a retry
 */
public record S3ClientSettings(
    URI endpoint,
    String region,
    boolean pathStyleAccess,
    Path credentialsFile,
    Duration readTimeout) {}
