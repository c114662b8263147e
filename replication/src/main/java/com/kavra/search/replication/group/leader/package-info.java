/** Appends, acknowledgements and voter changes on the leader of a group. */
@NullMarked
package com.kavra.search.replication.group.leader;

import org.jspecify.annotations.NullMarked;
