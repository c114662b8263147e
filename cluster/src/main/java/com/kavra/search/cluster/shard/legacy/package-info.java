/** The rules by which a shard replays the log entries of releases 0.1.0 and 0.2.0. */
@NullMarked
package com.kavra.search.cluster.shard.legacy;

import org.jspecify.annotations.NullMarked;
