package com.kavra.search.server.http;

import com.kavra.search.scheduler.MemoryBudget;
import com.kavra.search.scheduler.Scheduler;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * What all connections of a server share.
 *
 * @param isDraining once true, each connection closes after its last response
 */
record ServerContext(
    HttpServerConfig config,
    Router router,
    MemoryBudget budget,
    Scheduler scheduler,
    Executor largeWriteExecutor,
    RequestAdmission admission,
    AtomicBoolean isDraining,
    ResponseCounts responseCounts) {}
