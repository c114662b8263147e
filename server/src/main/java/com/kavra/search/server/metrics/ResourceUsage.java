package com.kavra.search.server.metrics;

/** What a node can run out of, besides memory and disk. Only {@code /metrics} reports it. */
record ResourceUsage(
    long httpConnectionCount, long openFileCount, long maxFileCount, SecurityStatus security) {}
