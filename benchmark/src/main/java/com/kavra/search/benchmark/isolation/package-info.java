/**
 * Scenarios that check simple-search latency under expensive searches, indexing lag and overload.
 */
@NullMarked
package com.kavra.search.benchmark.isolation;

import org.jspecify.annotations.NullMarked;
