/** The log records of a shard, and the messages that carry them to its leader. */
@NullMarked
package com.kavra.search.cluster.shard.protocol;

import org.jspecify.annotations.NullMarked;
