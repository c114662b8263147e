/** Copies checkpoints of shards to a repository, and fills new indices from them. */
@NullMarked
package com.kavra.search.cluster.snapshot;

import org.jspecify.annotations.NullMarked;
