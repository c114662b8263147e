/** Which partitions a shard owns, as decided by its log (I1). Immutable values only. */
@NullMarked
package com.kavra.search.cluster.shard.ownership;

import org.jspecify.annotations.NullMarked;
