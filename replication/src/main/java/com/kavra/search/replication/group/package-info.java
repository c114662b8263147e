/** The protocol that runs on top of a replicated log. Free of clocks, threads and sockets. */
@NullMarked
package com.kavra.search.replication.group;

import org.jspecify.annotations.NullMarked;
