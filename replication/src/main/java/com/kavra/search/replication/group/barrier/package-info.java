/** Read barriers, which make a replica wait for every acknowledged write. */
@NullMarked
package com.kavra.search.replication.group.barrier;

import org.jspecify.annotations.NullMarked;
