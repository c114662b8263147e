package com.kavra.search.server.metrics;

import java.time.Instant;
import java.util.Map;

/**
 * The state of a node's API keys and certificates.
 *
 * @param certificateExpiries of the certificates in use, by file name; empty without TLS
 * @param hasReloadFailed whether the files differ from those in use, and cannot be applied
 */
public record SecurityStatus(Map<String, Instant> certificateExpiries, boolean hasReloadFailed) {}
