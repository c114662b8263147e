/** Replicated state machines with quorum-applied acknowledgement and a leaderless read barrier. */
@NullMarked
package com.kavra.search.replication;

import org.jspecify.annotations.NullMarked;
