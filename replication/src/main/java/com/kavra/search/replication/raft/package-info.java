/** An event-driven Raft log with no threads of its own. Free of clocks and sockets. */
@NullMarked
package com.kavra.search.replication.raft;

import org.jspecify.annotations.NullMarked;
