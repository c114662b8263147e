/** A node's shard replicas, and the client that sends commands to any shard's leader. */
@NullMarked
package com.kavra.search.cluster.shard;

import org.jspecify.annotations.NullMarked;
