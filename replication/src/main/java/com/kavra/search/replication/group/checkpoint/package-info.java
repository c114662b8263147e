/** Writes checkpoints, and copies them between the replicas of a group. */
@NullMarked
package com.kavra.search.replication.group.checkpoint;

import org.jspecify.annotations.NullMarked;
