package com.kavra.search.server.http;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * What all connections of a server share.
 *
 * @param largeMessageExecutor parses and renders the bodies that would stall an event loop; its
 *     queue is bounded by {@code budget}
 * @param isDraining once true, each connection closes after its last response
 */
record ServerContext(
    HttpServerConfig config,
    Router router,
    MemoryBudget budget,
    Executor largeMessageExecutor,
    AtomicBoolean isDraining) {}
