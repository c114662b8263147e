/** The monitoring endpoints: node statistics as JSON and in the Prometheus text format. */
@NullMarked
package com.kavra.search.server.metrics;

import org.jspecify.annotations.NullMarked;
