/** Drives partition moves between shards: copy, catch up, fence, activate, drop. */
@NullMarked
package com.kavra.search.cluster.move;

import org.jspecify.annotations.NullMarked;
