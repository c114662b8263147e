/** Compares the replicas of each shard, and quarantines those that differ from the majority. */
@NullMarked
package com.kavra.search.cluster.comparison;

import org.jspecify.annotations.NullMarked;
