package com.kavra.search.server.metrics;

import java.time.Instant;
import java.util.Map;

/**
 * What a node can run out of, besides memory and disk. Only {@code /metrics} reports it.
 *
 * @param certificateExpiries by file name; empty without TLS
 */
record ResourceUsage(
    long httpConnectionCount,
    long openFileCount,
    long maxFileCount,
    Map<String, Instant> certificateExpiries) {}
