/** Combines the write batches of many coordinators into few messages for each leader. */
@NullMarked
package com.kavra.search.cluster.shard.aggregation;

import org.jspecify.annotations.NullMarked;
