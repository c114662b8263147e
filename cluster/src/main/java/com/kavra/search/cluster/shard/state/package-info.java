/** The deterministic state machine that applies a shard's log to its engine. */
@NullMarked
package com.kavra.search.cluster.shard.state;

import org.jspecify.annotations.NullMarked;
