/** HTTP clients: an event-loop pool for timed requests and a blocking client for the rest. */
@NullMarked
package com.kavra.search.benchmark.http;

import org.jspecify.annotations.NullMarked;
