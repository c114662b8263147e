package com.kavra.search.server.http.connection;

import com.kavra.search.scheduler.Scheduler;
import com.kavra.search.scheduler.memory.MemoryBudget;
import com.kavra.search.server.http.HttpServerConfig;
import com.kavra.search.server.http.ResponseCounts;
import com.kavra.search.server.http.Router;
import com.kavra.search.server.http.admission.RequestAdmission;
import com.kavra.search.server.http.admission.WriteExecutors;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * What all connections of a server share.
 *
 * @param monitoringExecutor runs the long steps of monitoring requests, which the search workers
 *     could delay or refuse
 * @param isDraining once true, each connection closes after its last response
 */
record ServerContext(
    HttpServerConfig config,
    Router router,
    MemoryBudget budget,
    Scheduler scheduler,
    WriteExecutors writeExecutors,
    Executor monitoringExecutor,
    Executor adminExecutor,
    RequestAdmission admission,
    AtomicBoolean isDraining,
    ResponseCounts responseCounts) {}
