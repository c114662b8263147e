package com.kavra.search.benchmark.load;

import java.time.Duration;
import java.util.OptionalInt;

/**
 * The settings that all runs of one command share.
 *
 * @param connectionCount the most connections for each {@link RequestClass}, over all threads
 * @param bulkSize the updates in a bulk request
 * @param updateRate replaces the two updates a search in variants that have both
 * @param expensiveShare the share of expensive searches in variants that mix them with simple ones
 * @param leadIn how long traffic runs unmeasured before each run, while connections open
 * @param window the length of the intervals for which latency is reported separately
 */
public record LoadSettings(
    String index,
    Freshness freshness,
    int threadCount,
    int connectionCount,
    int bulkSize,
    OptionalInt updateRate,
    double expensiveShare,
    Duration leadIn,
    Duration window,
    Duration requestTimeout) {}
